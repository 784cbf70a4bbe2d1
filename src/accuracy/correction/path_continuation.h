#pragma once

#include <memory>
#include <vector>

#include "accuracy/correction/path_tracer.h"
#include "accuracy/correction/remaining_gates.h"
#include "engine/kernels/evaluator.h"

namespace paulimesh::correction {

// The classes refer to the checks of `evaluator`.
std::vector<StateClass> group_states_by_checks(const Evaluator& evaluator);

// The rotations and the states for paths that continue beyond their segment, to the end of the step `last_step`.
struct PathContinuation {
  // The parameters are those of RemainingGates.
  PathContinuation(const Program& program, size_t first_step, size_t last_step,
                   std::span<const double> parameter_scales, const std::atomic<bool>* cancelled, MemoryBudget& budget);

  size_t end_step;  // Exclusive.
  std::shared_ptr<const Evaluator> evaluator;
  std::vector<StateClass> state_classes;
  RemainingGates remaining_gates;
};

}  // namespace paulimesh::correction
