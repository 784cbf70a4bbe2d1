#pragma once

#include <span>

#include "engine/state/run_result.h"

// The size of a truncation is the sum over the observable's terms of the 2-norm that each has lost, since the errors of
// different terms can have one sign. A run measures only the root sum of squares, `truncated_norm` below.
namespace paulimesh {

double compute_l1_norm(std::span<const MagnitudeClass> magnitudes);

// Returns the most that one term loses if the size is as large as `truncated_norm` allows: each term then loses that
// much, or all of its magnitude.
double solve_term_loss(std::span<const MagnitudeClass> magnitudes, double truncated_norm);

// Returns the largest size that `truncated_norm` allows. A large term does not lower it.
double bound_truncated_size(std::span<const MagnitudeClass> magnitudes, double truncated_norm);

}  // namespace paulimesh
