#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "circuit/model/job.h"
#include "circuit/states/prepared_state.h"

// The derivative of a state by the angle of a rotation with the generator G is -i [U G U+, rho] / 2, where U is the
// product of the later rotations. It needs no other state than rho.
namespace paulimesh {

struct GeneratorTerm {
  PauliString string;  // With the phase 0.
  double coefficient = 0;
};

using PropagatedGenerator = std::vector<GeneratorTerm>;

// Returns U G U+ for the first of the constant `rotations`, or null if it exceeds `max_term_count` at some rotation.
// `operation_count` accumulates the work, and the result is also null beyond kMaxPreparationOperationCount.
std::shared_ptr<const PropagatedGenerator> propagate_generator(std::span<const Rotation> rotations,
                                                               uint32_t qubit_count, size_t max_term_count,
                                                               double& operation_count);

// Returns `sign` times the derivative of `state`. It is a traceless operator with the interface of a state.
std::shared_ptr<const PreparedState> make_commutator_state(std::shared_ptr<const PreparedState> state,
                                                           std::shared_ptr<const PropagatedGenerator> generator,
                                                           double sign);

// The part of U G U+ on a set of qubits.
struct GeneratorFactor {
  std::vector<uint64_t> qubit_mask;
  std::shared_ptr<const PropagatedGenerator> terms;
};

// Returns the factors of U G U+ for the rotation with `index` on the sets of qubits that the nonzero angles connect.
// The list is empty if there is only one factor, or if propagate_generator fails for one.
std::vector<GeneratorFactor> propagate_generator_factors(std::span<const Rotation> rotations, size_t index,
                                                         uint32_t qubit_count, size_t max_term_count,
                                                         double& operation_count);

// The same as make_commutator_state, for a `state` that those rotations have prepared from a product state.
std::shared_ptr<const PreparedState> make_factorized_commutator_state(std::shared_ptr<const PreparedState> state,
                                                                      std::vector<GeneratorFactor> factors,
                                                                      double sign);

}  // namespace paulimesh
