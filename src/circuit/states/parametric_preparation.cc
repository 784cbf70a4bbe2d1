#include "circuit/states/parametric_preparation.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <utility>

#include "circuit/model/angle_limit.h"
#include "circuit/model/input_limits.h"

namespace paulimesh {
namespace {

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

}  // namespace

bool ShiftedStates::may_have_derivative(const PauliString& string, size_t rotation) const {
  const PauliString& cone = light_cones[rotation];
  for (size_t word = 0; word < cone.x.size(); ++word) {
    if (((string.x[word] & cone.z[word]) | (string.z[word] & cone.x[word])) != 0) return true;
  }
  return false;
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
                                                            uint32_t qubit_count) {
  auto shifted = std::make_shared<ShiftedStates>();
  StateCollector collector{qubit_count, StateForm::kVectors};
  for (size_t index = 0; index < bound_rotations.size(); ++index) {
    if (preparation.rotations[index].parameter_terms.empty()) continue;
    shifted->parameter_terms.push_back(preparation.rotations[index].parameter_terms);
    shifted->light_cones.push_back(compute_light_cone(std::span(bound_rotations).subspan(index), qubit_count));
    const double angle = bound_rotations[index].constant;
    for (const double shift : {std::numbers::pi / 2, -std::numbers::pi / 2}) {
      bound_rotations[index].constant = angle + shift;
      if (!collector.append_states(preparation.states, bound_rotations)) return nullptr;
    }
    bound_rotations[index].constant = angle;
  }
  shifted->states = std::move(collector.states);
  return shifted;
}

}  // namespace paulimesh
