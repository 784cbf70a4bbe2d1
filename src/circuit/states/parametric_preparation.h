#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "circuit/states/initial_state.h"
#include "pauli/pauli_string.h"

namespace paulimesh {

using PreparedStates = std::vector<std::shared_ptr<const PreparedState>>;

// The forms in which a job's states are tried.
inline constexpr std::array kStateForms = {StateForm::kTables, StateForm::kCompact};

// The derivative of a value by the angle of a rotation is half the difference of its values with that angle shifted by
// pi/2 and by -pi/2. The derivative of the state and its negative (commutator_state.h) can replace those two states.
struct ShiftedStates {
  // Returns false only if `string` has equal values in the two shifted states of `rotation`.
  [[nodiscard]] bool may_have_derivative(const PauliString& string, size_t rotation) const;
  // Returns the entries of `states` for `rotation`, and prepares them if they are null. If the rotation has a
  // commutator, it returns only the first half, whose values are the derivatives.
  [[nodiscard]] PreparedStates load_states(size_t rotation) const;

  std::vector<std::vector<ParameterTerm>> parameter_terms;  // Of each rotation that has any.
  // For each of those: the union of the X bits and of the Z bits of all strings into which the later rotations can
  // turn its generator.
  std::vector<PauliString> light_cones;
  // [rotation][0 for pi/2, 1 for -pi/2][initial state]. With ShiftedStateStorage::kOnDemand, only those of commutators
  // are not null.
  PreparedStates states;
  std::vector<bool> has_commutator;      // [rotation]
  std::vector<size_t> rotation_indices;  // [rotation]: its index in `bound_rotations`.
  std::vector<Rotation> bound_rotations;
  std::vector<InitialState> initial_states;
  uint32_t qubit_count = 0;
};

enum class ShiftedStateStorage : uint8_t {
  kResident,  // Error bars evaluate the states in every step.
  kOnDemand,
};

// A unitary `prepare` whose parameters vary. Its gates are also the first layers of Job::circuit, for the points whose
// states have no efficient form.
struct ParametricPreparation {
  std::vector<InitialState> states;
  std::vector<Rotation> rotations;
  size_t layer_count = 0;
  bool circuit_has_layers = true;  // Circuit::has_layers without the preparation.
};

// Returns the rotations of `circuit`, or nothing if it has noise.
std::optional<std::vector<Rotation>> list_rotations(const Circuit& circuit);

// Returns `rotations` with constant angles, or nothing if `parameter_values` is empty although one has parameters, or
// if an angle exceeds kMaxAngleMagnitude.
std::optional<std::vector<Rotation>> bind_parameters(std::span<const Rotation> rotations,
                                                     std::span<const double> parameter_values);

// Returns each of `states` after the constant `rotations`, in the first of `forms` that all have within the limits on
// their bytes and operations. It is empty if there is no such form.
PreparedStates prepare_states(std::span<const InitialState> states, std::span<const Rotation> rotations,
                              std::span<const StateForm> forms, uint32_t qubit_count);

// Returns null if some rotation has neither a commutator nor shifted states within the limits on bytes and operations.
// `bound_rotations` are those of `preparation` at one parameter point, and `point_states` are the states after them.
std::shared_ptr<const ShiftedStates> prepare_shifted_states(const ParametricPreparation& preparation,
                                                            std::vector<Rotation> bound_rotations,
                                                            const PreparedStates& point_states,
                                                            ShiftedStateStorage storage, uint32_t qubit_count);

}  // namespace paulimesh
