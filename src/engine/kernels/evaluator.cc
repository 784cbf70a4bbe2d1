#include "engine/kernels/evaluator.h"

#include <algorithm>
#include <numeric>
#include <string_view>

#include "base/arithmetic.h"
#include "engine/kernels/diagonal_states.h"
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
    : basis_(basis),
      multiplier_(basis),
      orbits_(orbits),
      prepared_states_(program.prepared_states),
      diagonal_states_(DiagonalStates::collect_states(program, basis.get_qubit_count())) {
  const bool has_images = orbits != nullptr && orbits->get_order() > 1;
  for (const auto& state : prepared_states_) {
    std::vector<uint64_t> odd_checks(basis.modes.size());
    for (size_t mode = 0; mode < odd_checks.size(); ++mode) odd_checks[mode] = state->get_parities(basis.modes[mode]);
    std::ranges::move(
        list_image_checks(odd_checks, has_images ? list_passing_strings(odd_checks) : std::vector<ModeList>()),
        std::back_inserter(checks_by_mode_));
    std::vector<uint64_t>& dominant_checks =
        dominant_checks_by_mode_.emplace_back(state->has_small_values() ? odd_checks.size() : 0);
    for (size_t mode = 0; mode < dominant_checks.size(); ++mode)
      dominant_checks[mode] = state->get_dominant_parities(basis.modes[mode]);
  }
  if (prepared_states_.empty()) {
    dominant_checks_by_mode_.resize(program.initial_states.size());
    std::vector<std::vector<uint64_t>> state_checks;
    for (const std::string& symbols : program.initial_states) {
      const PauliString& stabilizers = states_.emplace_back(symbols).stabilizers;
      if (states_.size() == 1 || stabilizers != states_[states_.size() - 2].stabilizers)
        state_checks = list_stabilizer_checks(stabilizers);
      checks_by_mode_.insert(checks_by_mode_.end(), state_checks.begin(), state_checks.end());
    }
  }
  // The checks of a basis state pass all strings that have a value in any diagonal state.
  shared_checks_ = diagonal_states_
                       ? list_stabilizer_checks(State(std::string(basis.get_qubit_count(), '0')).stabilizers)
                       : checks_by_mode_;
  std::ranges::sort(shared_checks_);
  shared_checks_.erase(std::ranges::unique(shared_checks_).begin(), shared_checks_.end());
  shared_checks_.shrink_to_fit();
  for (const std::vector<uint64_t>& checks : shared_checks_) {
    std::vector<ModeList> lists;
    append_transposed_words(checks, lists);
    checks_.emplace_back(lists);
  }
  create_orbit_evaluators();
}

void Evaluator::create_orbit_evaluators() {
  const SymmetryGroup trivial_group;
  const SymmetryGroup& group = orbits_ != nullptr ? orbits_->get_group() : trivial_group;
  for (size_t state = 0; state < get_state_count(); ++state) {
    const bool is_prepared = !prepared_states_.empty() && !diagonal_states_;
    if (auto evaluator = is_prepared ? prepared_states_[state]->make_orbit_evaluator(basis_, group) : nullptr) {
      orbit_evaluators_.emplace_back(state, std::move(evaluator));
    } else {
      string_states_.push_back(state);
    }
  }
}

std::vector<std::vector<uint64_t>> Evaluator::list_stabilizer_checks(const PauliString& stabilizers) const {
  const bool has_images = orbits_ != nullptr && orbits_->get_order() > 1;
  return list_image_checks(compute_odd_checks(basis_, stabilizers),
                           has_images ? encode_stabilizers(basis_, stabilizers) : std::vector<ModeList>());
}

Evaluator::State::State(std::string_view symbols)
    : stabilizers(static_cast<uint32_t>(symbols.size())), negative_qubits(stabilizers.x.size()) {
  for (uint32_t qubit = 0; qubit < symbols.size(); ++qubit) {
    const size_t symbol = std::string_view("+-01rl").find(symbols[qubit]);
    stabilizers.set_pauli(qubit, static_cast<Pauli>(symbol / 2 + 1));
    negative_qubits[qubit / 64] |= (symbol % 2) << (qubit % 64);
  }
}

std::vector<std::vector<uint64_t>> Evaluator::list_image_checks(const std::vector<uint64_t>& odd_checks,
                                                                std::span<const ModeList> generators) const {
  std::vector<std::vector<uint64_t>> check_sets;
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
    if (std::ranges::none_of(check_sets, covers_element)) check_sets.push_back(std::move(image_checks));
  }
  return check_sets;
}

bool Evaluator::may_have_value(std::span<const Mode> modes) const {
  return std::ranges::any_of(shared_checks_, [&](const std::vector<uint64_t>& checks) {
    uint64_t parities = 0;
    for (const Mode mode : modes) parities ^= checks[mode];
    return parities == 0;
  });
}

void Evaluator::add_expectations(const PauliString& string, std::span<double> sums) const {
  if (diagonal_states_) return diagonal_states_->add_expectations(string, sums);
  for (size_t state = 0; state < sums.size(); ++state) sums[state] += get_expectation(string, state);
}

void Evaluator::add_image_expectations(std::span<const Mode> modes, PauliString& product,
                                       std::span<double> sums) const {
  for (const auto& [state, evaluator] : orbit_evaluators_) sums[state] += evaluator->sum_image_expectations(modes);
  if (string_states_.empty()) return;
  const auto add_product = [&] {
    if (diagonal_states_) return diagonal_states_->add_expectations(product, sums);
    for (const size_t state : string_states_) sums[state] += get_expectation(product, state);
  };
  if (orbits_ == nullptr) {
    multiplier_.multiply_modes(modes, nullptr, product);
    return add_product();
  }
  for (uint32_t index = 0; index < orbits_->get_order(); ++index) {
    const auto element = static_cast<ElementIndex>(index);
    multiplier_.multiply_modes(modes, orbits_->get_signed_images(element), product);
    product.phase ^= orbits_->negates_observable(element) ? 2 : 0;
    add_product();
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
