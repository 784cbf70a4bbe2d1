#include "circuit/states/parametric_preparation.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numbers>
#include <stdexcept>
#include <utility>

#include "circuit/model/angle_limit.h"
#include "circuit/model/input_limits.h"
#include "circuit/states/commutator_state.h"

namespace paulimesh {
namespace {

// A string anticommutes with about half of a generator's terms, and most of those products are rejected by parities.
// So with few terms, a commutator is evaluated about as fast as two shifted states. Large states take longer to prepare
// than to evaluate, so they allow a term for each kStateBytesPerGeneratorTerm.
constexpr size_t kMinPreferredGeneratorTermCount = 8;
constexpr size_t kMaxPreferredGeneratorTermCount = 256;
constexpr size_t kStateBytesPerGeneratorTerm = 8 << 10;
// The limit for a rotation without shifted states.
constexpr size_t kMaxGeneratorTermCount = 1 << 16;
// The limit for all states of ShiftedStateStorage::kOnDemand, which are prepared in a step that can be cancelled.
constexpr double kMaxOnDemandOperationCount = 50 * kMaxPreparationOperationCount;

// Collects states within the limits on their total bytes and operations.
struct StateCollector {
  // Returns false if a state has no efficient form or exceeds a limit.
  bool append_states(std::span<const InitialState> initial_states, std::span<const Rotation> rotations) {
    for (const InitialState& state : initial_states) {
      auto prepared = prepare_state(state.recipe ? *state.recipe : StateRecipe{list_bloch_vectors(state.symbols)},
                                    rotations, qubit_count, form, operation_count);
      if (prepared == nullptr) return false;
      byte_count += prepared->get_byte_count();
      if (byte_count > kMaxPreparedStateBytes) return false;
      states.push_back(std::move(prepared));
    }
    return true;
  }

  uint32_t qubit_count = 0;
  StateForm form = StateForm::kTables;
  double operation_count = 0;
  uint64_t byte_count = 0;
  PreparedStates states{};
};

// Returns ShiftedStates::light_cones for the first of `rotations`.
PauliString compute_light_cone(std::span<const Rotation> rotations, uint32_t qubit_count) {
  PauliString cone(qubit_count, rotations.front().generator);
  const auto may_anticommute = [&](const PauliFactor& factor) {
    const Pauli components = cone.get_pauli(factor.qubit);
    return components != Pauli::kI && (components != factor.pauli || components == Pauli::kY);
  };
  for (const Rotation& rotation : rotations.subspan(1)) {
    if (std::ranges::none_of(rotation.generator, may_anticommute)) continue;
    for (const auto& [qubit, pauli] : rotation.generator) {
      const int components = static_cast<int>(cone.get_pauli(qubit)) | static_cast<int>(pauli);
      cone.set_pauli(qubit, static_cast<Pauli>(components));
    }
  }
  return cone;
}

// Returns the states of ShiftedStates::states for `rotation`, or an empty list if one has no efficient form.
PreparedStates prepare_opposite_states(const ShiftedStates& shifted, size_t rotation, double& operation_count) {
  std::vector<Rotation> rotations = shifted.bound_rotations;
  const size_t index = shifted.rotation_indices[rotation];
  PreparedStates states;
  for (const double shift : {std::numbers::pi / 2, -std::numbers::pi / 2}) {
    rotations[index].constant = shifted.bound_rotations[index].constant + shift;
    StateCollector collector{shifted.qubit_count, StateForm::kVectors};
    const bool has_states = collector.append_states(shifted.initial_states, rotations);
    operation_count += collector.operation_count;
    if (!has_states) return {};
    std::ranges::move(collector.states, std::back_inserter(states));
  }
  return states;
}

// Appends to ShiftedStates::states for the last of ShiftedStates::rotation_indices. A method returns false, and appends
// nothing, if it would exceed a limit.
class ShiftedStateBuilder {
 public:
  ShiftedStateBuilder(ShiftedStates& shifted, const PreparedStates& point_states, ShiftedStateStorage storage)
      : shifted_(shifted), point_states_(point_states), storage_(storage) {}

  bool append_commutator(size_t max_term_count) {
    const auto generator =
        propagate_generator(std::span(shifted_.bound_rotations).subspan(shifted_.rotation_indices.back()),
                            shifted_.qubit_count, max_term_count, generator_operation_count_);
    if (generator == nullptr) return false;
    PreparedStates states;
    for (const double sign : {1, -1}) {
      for (const auto& state : point_states_) states.push_back(make_commutator_state(state, generator, sign));
    }
    return append_commutator_states(states, generator->size());
  }

  bool append_factorized_commutator() {
    const auto is_product = [](const InitialState& state) { return !state.recipe || state.recipe->is_product(); };
    if (!std::ranges::all_of(shifted_.initial_states, is_product)) return false;
    const std::vector<GeneratorFactor> factors =
        propagate_generator_factors(shifted_.bound_rotations, shifted_.rotation_indices.back(), shifted_.qubit_count,
                                    kMaxGeneratorTermCount, generator_operation_count_);
    if (factors.empty()) return false;
    PreparedStates states;
    for (const double sign : {1, -1}) {
      for (const auto& state : point_states_) states.push_back(make_factorized_commutator_state(state, factors, sign));
    }
    size_t term_count = 0;
    for (const GeneratorFactor& factor : factors) term_count += factor.terms->size();
    return append_commutator_states(states, term_count);
  }

  bool append_shifted_states() {
    return storage_ == ShiftedStateStorage::kResident ? append_resident_states() : append_null_states();
  }

 private:
  static uint64_t count_state_bytes(const PreparedStates& states) {
    uint64_t byte_count = 0;
    for (const auto& state : states) byte_count += state->get_byte_count();
    return byte_count;
  }

  bool append_commutator_states(const PreparedStates& states, size_t term_count) {
    generator_byte_count_ +=
        count_state_bytes(states) + term_count * (sizeof(GeneratorTerm) + 64 + shifted_.qubit_count / 4);
    if (generator_byte_count_ > kMaxPreparedStateBytes) return false;
    append_states(states, true);
    return true;
  }

  bool append_resident_states() {
    if (state_byte_count_ > kMaxPreparedStateBytes || state_operation_count_ > kMaxPreparationOperationCount)
      return false;
    const PreparedStates states =
        prepare_opposite_states(shifted_, shifted_.rotation_indices.size() - 1, state_operation_count_);
    state_byte_count_ += count_state_bytes(states);
    if (states.empty() || state_byte_count_ > kMaxPreparedStateBytes) return false;
    append_states(states, false);
    return true;
  }

  // Only the shift of a Clifford angle changes the clusters or the Gaussian form. Other states are prepared once, to
  // measure their work.
  bool append_null_states() {
    const double angle = shifted_.bound_rotations[shifted_.rotation_indices.back()].constant;
    if (pair_operation_count_ == 0 || std::abs(std::remainder(angle, std::numbers::pi / 2)) < 1e-9) {
      if (state_operation_count_ > kMaxPreparationOperationCount) return false;
      const double previous_count = state_operation_count_;
      if (prepare_opposite_states(shifted_, shifted_.rotation_indices.size() - 1, state_operation_count_).empty())
        return false;
      pair_operation_count_ = state_operation_count_ - previous_count;
    }
    on_demand_operation_count_ += pair_operation_count_;
    if (on_demand_operation_count_ > kMaxOnDemandOperationCount) return false;
    append_states(PreparedStates(2 * point_states_.size()), false);
    return true;
  }

  void append_states(const PreparedStates& states, bool is_commutator) {
    shifted_.states.insert(shifted_.states.end(), states.begin(), states.end());
    shifted_.has_commutator.push_back(is_commutator);
  }

  ShiftedStates& shifted_;
  const PreparedStates& point_states_;
  ShiftedStateStorage storage_;
  uint64_t generator_byte_count_ = 0;
  uint64_t state_byte_count_ = 0;
  double generator_operation_count_ = 0;
  double state_operation_count_ = 0;
  double pair_operation_count_ = 0;
  double on_demand_operation_count_ = 0;
};

}  // namespace

bool ShiftedStates::may_have_derivative(const PauliString& string, size_t rotation) const {
  const PauliString& cone = light_cones[rotation];
  for (size_t word = 0; word < cone.x.size(); ++word) {
    if (((string.x[word] & cone.z[word]) | (string.z[word] & cone.x[word])) != 0) return true;
  }
  return false;
}

PreparedStates ShiftedStates::load_states(size_t rotation) const {
  const auto entries = std::span(states).subspan(2 * rotation * initial_states.size(),
                                                 (has_commutator[rotation] ? 1 : 2) * initial_states.size());
  if (entries.front() != nullptr) return {entries.begin(), entries.end()};
  double operation_count = 0;
  PreparedStates prepared = prepare_opposite_states(*this, rotation, operation_count);
  if (prepared.empty()) throw std::logic_error("a shifted state of a non-Clifford angle has no efficient form");
  return prepared;
}

std::optional<std::vector<Rotation>> list_rotations(const Circuit& circuit) {
  std::vector<Rotation> rotations;
  for (const std::vector<Gate>& layer : circuit.layers) {
    for (const Gate& gate : layer) {
      const auto* unitary = std::get_if<UnitaryGate>(&gate);
      if (unitary == nullptr) return std::nullopt;
      rotations.insert(rotations.end(), unitary->rotations.begin(), unitary->rotations.end());
    }
  }
  return rotations;
}

std::optional<std::vector<Rotation>> bind_parameters(std::span<const Rotation> rotations,
                                                     std::span<const double> parameter_values) {
  std::vector<Rotation> bound_rotations;
  for (const Rotation& rotation : rotations) {
    if (!rotation.parameter_terms.empty() && parameter_values.empty()) return std::nullopt;
    double angle = rotation.constant;
    for (const ParameterTerm& term : rotation.parameter_terms) angle += term.scale * parameter_values[term.parameter];
    if (!(std::abs(angle) <= kMaxAngleMagnitude)) return std::nullopt;
    bound_rotations.push_back({rotation.generator, angle, {}});
  }
  return bound_rotations;
}

PreparedStates prepare_states(std::span<const InitialState> states, std::span<const Rotation> rotations,
                              std::span<const StateForm> forms, uint32_t qubit_count) {
  for (const StateForm form : forms) {
    StateCollector collector{qubit_count, form};
    if (collector.append_states(states, rotations)) return std::move(collector.states);
  }
  return {};
}

std::shared_ptr<const ShiftedStates> prepare_shifted_states(const ParametricPreparation& preparation,
                                                            std::vector<Rotation> bound_rotations,
                                                            const PreparedStates& point_states,
                                                            ShiftedStateStorage storage, uint32_t qubit_count) {
  auto shifted = std::make_shared<ShiftedStates>();
  shifted->bound_rotations = std::move(bound_rotations);
  shifted->initial_states = preparation.states;
  shifted->qubit_count = qubit_count;
  ShiftedStateBuilder builder(*shifted, point_states, storage);
  const size_t preferred_term_count =
      std::clamp<size_t>(point_states.front()->get_byte_count() / kStateBytesPerGeneratorTerm,
                         kMinPreferredGeneratorTermCount, kMaxPreferredGeneratorTermCount);
  for (size_t index = 0; index < preparation.rotations.size(); ++index) {
    if (preparation.rotations[index].parameter_terms.empty()) continue;
    shifted->parameter_terms.push_back(preparation.rotations[index].parameter_terms);
    shifted->light_cones.push_back(compute_light_cone(std::span(shifted->bound_rotations).subspan(index), qubit_count));
    shifted->rotation_indices.push_back(index);
    if (!builder.append_commutator(preferred_term_count) && !builder.append_shifted_states() &&
        !builder.append_factorized_commutator() && !builder.append_commutator(kMaxGeneratorTermCount))
      return nullptr;
  }
  return shifted;
}

}  // namespace paulimesh
