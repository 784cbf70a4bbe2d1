#pragma once

#include <memory>
#include <span>

#include "circuit/states/state_preparation.h"

namespace paulimesh {

// Returns the Gaussian state of fermions that has the correlations or the occupations of `recipe`, after `rotations`.
// With open shells it is a mixture of such states. The recipe's own rotations are ignored. Returns null if a Bloch
// vector is not along Z, a generator is not a product of two Majorana operators, or the state or `operation_count`
// would exceed its limit.
std::shared_ptr<const PreparedState> make_gaussian_state(const StateRecipe& recipe, std::span<const Rotation> rotations,
                                                         uint32_t qubit_count, double& operation_count);

}  // namespace paulimesh
