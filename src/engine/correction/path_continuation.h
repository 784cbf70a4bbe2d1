#pragma once

#include <memory>
#include <vector>

#include "engine/correction/remaining_gates.h"
#include "engine/kernels/evaluator.h"

namespace paulimesh::correction {

// Returns the indices of the states, grouped by their parity checks.
std::vector<std::vector<size_t>> group_states_by_checks(const Evaluator& evaluator);

// The rotations and the states for paths that continue beyond their segment, to the end of the step `last_step`.
struct PathContinuation {
  // The parameters are those of RemainingGates.
  PathContinuation(const Program& program, size_t first_step, size_t last_step,
                   std::span<const double> parameter_scales, const std::atomic<bool>* cancelled, MemoryBudget& budget);

  size_t end_step;  // Exclusive.
  std::shared_ptr<const Evaluator> evaluator;
  std::vector<std::vector<size_t>> state_classes;
  RemainingGates remaining_gates;
};

}  // namespace paulimesh::correction
