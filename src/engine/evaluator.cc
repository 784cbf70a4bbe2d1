#include "engine/evaluator.h"

#include <string_view>

#include "engine/support/arithmetic.h"

namespace paulimesh {
namespace {

uint64_t get_anticommuting_qubits(const PauliString& left, const PauliString& right, size_t word) {
  return (left.x[word] & right.z[word]) ^ (left.z[word] & right.x[word]);
}

}  // namespace

Evaluator::Evaluator(const Basis& basis, std::span<const std::string> states) : basis_(basis) {
  const uint32_t qubit_count = basis.get_qubit_count();
  for (const std::string& text : states) {
    State& state =
        states_.emplace_back(State{PauliString(qubit_count), std::vector<uint64_t>((qubit_count + 63) / 64)});
    for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
      const size_t symbol = std::string_view("+-01rl").find(text[qubit]);
      state.stabilizers.set_pauli(qubit, static_cast<Pauli>(symbol / 2 + 1));
      state.negative_qubits[qubit / 64] |= (symbol % 2) << (qubit % 64);
    }
  }

  // Each of 64 checks is the parity of one qubit in each word. Words are rotated so that nearby qubits rarely share
  // one.
  for (const State& state : states_) {
    std::vector<ModeList> checks(std::min(qubit_count, 64U));
    for (size_t mode = 0; mode < basis.modes.size(); ++mode) {
      uint64_t odd_checks = 0;
      for (size_t word = 0; word < state.stabilizers.x.size(); ++word) {
        odd_checks ^= std::rotl(get_anticommuting_qubits(basis.modes[mode], state.stabilizers, word),
                                static_cast<int>(mix_bits(word) % 64));
      }
      for (; odd_checks != 0; odd_checks &= odd_checks - 1)
        checks[std::countr_zero(odd_checks)].push_back(static_cast<Mode>(mode));
    }
    checks_.emplace_back(checks);
  }
}

int Evaluator::get_expectation(const PauliString& string, size_t state_index) const {
  const State& state = states_[state_index];
  uint64_t negative_factors = string.phase / 2;
  for (size_t word = 0; word < string.x.size(); ++word) {
    if (get_anticommuting_qubits(string, state.stabilizers, word) != 0) return 0;
    negative_factors ^= (string.x[word] | string.z[word]) & state.negative_qubits[word];
  }
  return __builtin_parityll(negative_factors) != 0 ? -1 : 1;
}

}  // namespace paulimesh
