#include "engine/kernels/evaluator.h"

#include <algorithm>
#include <numeric>
#include <string_view>

#include "engine/support/arithmetic.h"
#include "pauli/parity_solver.h"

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

// Each of 64 checks is the parity of one qubit in each word. Words are rotated so that nearby qubits rarely share one.
std::vector<uint64_t> compute_odd_checks(const Basis& basis, const PauliString& stabilizers) {
  std::vector<uint64_t> odd_checks(basis.modes.size());
  for (size_t mode = 0; mode < odd_checks.size(); ++mode) {
    for (size_t word = 0; word < stabilizers.x.size(); ++word) {
      odd_checks[mode] ^= std::rotl(get_anticommuting_qubits(basis.modes[mode], stabilizers, word),
                                    static_cast<int>(mix_bits(word) % 64));
    }
  }
  return odd_checks;
}

// Appends, for each of the 64 bits, the modes whose word has that bit.
void append_transposed_words(std::span<const uint64_t> word_of_mode, std::vector<ModeList>& lists) {
  const size_t first_list = lists.size();
  lists.resize(first_list + 64);
  for (size_t mode = 0; mode < word_of_mode.size(); ++mode) {
    for (uint64_t bits = word_of_mode[mode]; bits != 0; bits &= bits - 1)
      lists[first_list + std::countr_zero(bits)].push_back(static_cast<Mode>(mode));
  }
  while (lists.size() > 1 && lists.back().empty()) lists.pop_back();
}

// Returns strings that generate all those whose parities are even.
std::vector<ModeList> list_passing_strings(std::span<const uint64_t> checks_by_mode) {
  std::vector<ModeList> checks;
  append_transposed_words(checks_by_mode, checks);
  ParitySolver solver(checks_by_mode.size());
  for (const ModeList& check : checks) solver.add_equation(check);
  std::vector<ModeList> strings;
  for (size_t word = 0; 64 * word < checks_by_mode.size(); ++word) {
    const auto get_mode_bit = [&](uint64_t mode) { return mode / 64 == word ? uint64_t{1} << mode % 64 : 0; };
    append_transposed_words(solver.solve_homogeneous_system(get_mode_bit), strings);
  }
  return strings;
}

}  // namespace

Evaluator::Evaluator(const Basis& basis, const Program& program, const OrbitMap* orbits)
    : basis_(basis), orbits_(orbits), prepared_states_(program.prepared_states) {
  const bool has_images = orbits != nullptr && orbits->get_order() > 1;
  for (const auto& state : prepared_states_) {
    std::vector<uint64_t> odd_checks(basis.modes.size());
    for (size_t mode = 0; mode < odd_checks.size(); ++mode) odd_checks[mode] = state->get_parities(basis.modes[mode]);
    add_checks(odd_checks, has_images ? list_passing_strings(odd_checks) : std::vector<ModeList>());
    std::vector<uint64_t>& dominant_checks =
        dominant_checks_by_mode_.emplace_back(state->has_small_values() ? odd_checks.size() : 0);
    for (size_t mode = 0; mode < dominant_checks.size(); ++mode)
      dominant_checks[mode] = state->get_dominant_parities(basis.modes[mode]);
  }
  if (!prepared_states_.empty()) return;
  dominant_checks_by_mode_.resize(program.initial_states.size());
  for (const std::string& symbols : program.initial_states) {
    const PauliString& stabilizers = states_.emplace_back(symbols).stabilizers;
    add_checks(compute_odd_checks(basis, stabilizers),
               has_images ? encode_stabilizers(basis, stabilizers) : std::vector<ModeList>());
  }
}

Evaluator::State::State(std::string_view symbols)
    : stabilizers(static_cast<uint32_t>(symbols.size())), negative_qubits(stabilizers.x.size()) {
  for (uint32_t qubit = 0; qubit < symbols.size(); ++qubit) {
    const size_t symbol = std::string_view("+-01rl").find(symbols[qubit]);
    stabilizers.set_pauli(qubit, static_cast<Pauli>(symbol / 2 + 1));
    negative_qubits[qubit / 64] |= (symbol % 2) << (qubit % 64);
  }
}

void Evaluator::add_checks(const std::vector<uint64_t>& odd_checks, std::span<const ModeList> generators) {
  const size_t first_check = checks_.size();
  ModeList preimages(odd_checks.size());
  for (uint32_t element = 0; element < (orbits_ != nullptr ? orbits_->get_order() : 1); ++element) {
    std::vector<uint64_t> image_checks = odd_checks;
    for (size_t mode = 0; element != 0 && mode < odd_checks.size(); ++mode) {
      const Mode image = orbits_->get_group().elements[element].images[mode];
      image_checks[mode] = odd_checks[image];
      preimages[image] = static_cast<Mode>(mode);
    }
    // Checks that pass the preimages of all generators pass every string whose image has a nonzero value.
    const auto covers_element = [&](const std::vector<uint64_t>& checks) {
      return std::ranges::all_of(generators, [&](const ModeList& generator) {
        uint64_t parities = 0;
        for (const Mode mode : generator) parities ^= checks[preimages[mode]];
        return parities == 0;
      });
    };
    if (std::ranges::any_of(std::span(checks_by_mode_).subspan(first_check), covers_element)) continue;
    std::vector<ModeList> lists;
    append_transposed_words(image_checks, lists);
    checks_.emplace_back(lists);
    checks_by_mode_.push_back(std::move(image_checks));
  }
}

void Evaluator::add_image_expectations(std::span<const Mode> modes, PauliString& product,
                                       std::span<double> sums) const {
  for (uint32_t element = 0; element < orbits_->get_order(); ++element) {
    const uint16_t* images = orbits_->get_signed_images(static_cast<ElementIndex>(element));
    basis_.multiply_modes({}, product);
    uint32_t sign = orbits_->negates_observable(static_cast<ElementIndex>(element)) ? 1 : 0;
    for (const Mode mode : modes) {
      product *= basis_.modes[images[mode] / 2];
      sign ^= images[mode];
    }
    product.phase = (product.phase + (has_imaginary_phase(basis_.algebra, modes) ? 1 : 0) + 2 * sign) % 4;
    for (size_t state = 0; state < sums.size(); ++state) sums[state] += get_expectation(product, state);
  }
}

double Evaluator::get_expectation(const PauliString& string, size_t state_index) const {
  if (!prepared_states_.empty()) return prepared_states_[state_index]->get_expectation(string);
  const State& state = states_[state_index];
  uint64_t negative_factors = string.phase / 2;
  for (size_t word = 0; word < string.x.size(); ++word) {
    if (get_anticommuting_qubits(string, state.stabilizers, word) != 0) return 0;
    negative_factors ^= (string.x[word] | string.z[word]) & state.negative_qubits[word];
  }
  return __builtin_parityll(negative_factors) != 0 ? -1 : 1;
}

}  // namespace paulimesh
