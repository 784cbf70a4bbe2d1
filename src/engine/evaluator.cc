#include "engine/evaluator.h"

#include <string_view>

#include "engine/support/arithmetic.h"

namespace paulimesh {
namespace {

uint64_t get_anticommuting_qubits(const PauliString& left, const PauliString& right, size_t word) {
  return (left.x[word] & right.z[word]) ^ (left.z[word] & right.x[word]);
}

}  // namespace

Evaluator::Evaluator(const KeyFormat& format, const Basis& basis, std::span<const std::string> states) : basis_(basis) {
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

  for (size_t first = 0; first < states_.size(); first += kStatesPerWord) {
    std::vector<uint64_t> rows(basis.modes.size());
    for (size_t mode = 0; mode < rows.size(); ++mode) {
      for (size_t field = 0; field < kStatesPerWord; ++field) {
        // Spare fields repeat the last state, so that they are not always zero.
        const PauliString& stabilizers = states_[std::min(first + field, states_.size() - 1)].stabilizers;
        uint64_t hash = 0;
        for (size_t word = 0; word < stabilizers.x.size(); ++word) {
          const uint64_t qubits = get_anticommuting_qubits(basis.modes[mode], stabilizers, word);
          if (qubits == 0) continue;
          for (uint64_t bit = 0; bit < 16; ++bit) {
            hash ^= static_cast<uint64_t>(__builtin_parityll(qubits & mix_bits(word * 16 + bit + 1))) << bit;
          }
        }
        rows[mode] |= hash << (16 * field);
      }
    }
    syndromes_.emplace_back(format, rows);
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
