#include "engine/evaluator.h"

#include <algorithm>
#include <numeric>
#include <string_view>

#include "engine/support/arithmetic.h"

namespace paulimesh {
namespace {

uint64_t get_anticommuting_qubits(const PauliString& left, const PauliString& right, size_t word) {
  return (left.x[word] & right.z[word]) ^ (left.z[word] & right.x[word]);
}

// Returns the factor of `stabilizers` on each qubit as a list of modes. It follows from the modes that it anticommutes
// with.
std::vector<ModeList> encode_stabilizers(const Basis& basis, const PauliString& stabilizers) {
  std::vector<ModeList> lists(basis.get_qubit_count());
  for (size_t mode = 0; mode < basis.modes.size(); ++mode) {
    for (size_t word = 0; word < stabilizers.x.size(); ++word) {
      for (uint64_t bits = get_anticommuting_qubits(basis.modes[mode], stabilizers, word); bits != 0; bits &= bits - 1)
        lists[word * 64 + std::countr_zero(bits)].push_back(
            static_cast<Mode>(basis.algebra == Algebra::kPauli ? mode ^ 1 : mode));
    }
  }
  ModeList all_modes(basis.modes.size());
  std::iota(all_modes.begin(), all_modes.end(), 0);
  for (ModeList& modes : lists) {
    // An odd product of Majorana operators anticommutes with those that it lacks.
    if (basis.algebra == Algebra::kPauli || modes.size() % 2 == 0) continue;
    ModeList complement;
    std::ranges::set_difference(all_modes, modes, std::back_inserter(complement));
    modes = std::move(complement);
  }
  return lists;
}

}  // namespace

Evaluator::Evaluator(const Basis& basis, std::span<const std::string> states, const OrbitMap* orbits)
    : basis_(basis), orbits_(orbits) {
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
  for (const State& state : states_) add_checks(state);
}

void Evaluator::add_checks(const State& state) {
  // Each of 64 checks is the parity of one qubit in each word. Words are rotated so that nearby qubits rarely share
  // one.
  std::vector<uint64_t> odd_checks(basis_.modes.size());
  for (size_t mode = 0; mode < odd_checks.size(); ++mode) {
    for (size_t word = 0; word < state.stabilizers.x.size(); ++word) {
      odd_checks[mode] ^= std::rotl(get_anticommuting_qubits(basis_.modes[mode], state.stabilizers, word),
                                    static_cast<int>(mix_bits(word) % 64));
    }
  }
  const uint32_t element_count = orbits_ != nullptr ? orbits_->get_order() : 1;
  const std::vector<ModeList> stabilizers =
      element_count > 1 ? encode_stabilizers(basis_, state.stabilizers) : std::vector<ModeList>();
  std::vector<std::vector<uint64_t>> added_checks;
  ModeList preimages(odd_checks.size());
  for (uint32_t element = 0; element < element_count; ++element) {
    std::vector<uint64_t> image_checks = odd_checks;
    for (size_t mode = 0; element != 0 && mode < odd_checks.size(); ++mode) {
      const Mode image = orbits_->get_group().elements[element].images[mode];
      image_checks[mode] = odd_checks[image];
      preimages[image] = static_cast<Mode>(mode);
    }
    // Checks that pass the preimages of all stabilizers pass every string whose image has a nonzero value.
    const auto covers_element = [&](const std::vector<uint64_t>& checks) {
      return std::ranges::all_of(stabilizers, [&](const ModeList& stabilizer) {
        uint64_t parities = 0;
        for (const Mode mode : stabilizer) parities ^= checks[preimages[mode]];
        return parities == 0;
      });
    };
    if (std::ranges::any_of(added_checks, covers_element)) continue;
    std::vector<ModeList> checks(std::min(basis_.get_qubit_count(), 64U));
    for (size_t mode = 0; mode < image_checks.size(); ++mode) {
      for (uint64_t bits = image_checks[mode]; bits != 0; bits &= bits - 1)
        checks[std::countr_zero(bits)].push_back(static_cast<Mode>(mode));
    }
    checks_.emplace_back(checks);
    added_checks.push_back(std::move(image_checks));
  }
}

void Evaluator::add_image_expectations(std::span<const Mode> modes, PauliString& product, std::span<int> sums) const {
  for (uint32_t element = 0; element < orbits_->get_order(); ++element) {
    const uint16_t* images = orbits_->get_signed_images(static_cast<ElementIndex>(element));
    basis_.multiply_modes({}, product);
    uint32_t sign = orbits_->negates_observable(static_cast<ElementIndex>(element)) ? 1 : 0;
    for (const Mode mode : modes) {
      product *= basis_.modes[images[mode] / 2];
      sign ^= images[mode];
    }
    product.phase = (product.phase + (has_imaginary_phase(basis_.algebra, modes) ? 1 : 0) + 2 * sign) % 4;
    for (size_t state = 0; state < states_.size(); ++state) sums[state] += get_expectation(product, state);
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
