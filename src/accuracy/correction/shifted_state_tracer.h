#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "accuracy/correction/path_tracer.h"
#include "circuit/states/parametric_preparation.h"
#include "engine/kernels/evaluator.h"

namespace paulimesh::correction {

// Finds the derivatives of a truncated string's value by the angles of the preparation. They follow from its paths'
// values in Program::shifted_states, which can be large although it has no value in any initial state.
class ShiftedStateTracer {
 public:
  // Receives the parameter terms of one rotation, and the 1-norm of the paths' derivatives by its angle.
  using DerivativeVisitor = std::function<void(std::span<const ParameterTerm>, double)>;

  // `program` has shifted states, and must outlive the object. `cancelled` may be null.
  ShiftedStateTracer(const Program& program, const std::atomic<bool>* cancelled, MemoryBudget& budget);
  ShiftedStateTracer(const ShiftedStateTracer&) = delete;
  ShiftedStateTracer& operator=(const ShiftedStateTracer&) = delete;

  [[nodiscard]] size_t get_class_count() const { return state_classes_.size(); }

  // Calls `visit_derivative` for each rotation with a nonzero 1-norm, which is the largest over the initial states.
  // The paths of `tracer` must end with the program. Thread-safe.
  void trace_derivatives(const PathTracer& tracer, const PathTracer::Source& source,
                         const DerivativeVisitor& visit_derivative) const;

 private:
  // Returns the index of the shifted state with the same rotation and initial state, and the opposite shift.
  [[nodiscard]] size_t get_opposite_state(size_t shifted_state) const;

  const ShiftedStates& shifted_;
  const std::atomic<bool>* cancelled_;
  size_t initial_state_count_;
  Program shifted_program_;  // Has only the states.
  std::shared_ptr<const Evaluator> evaluator_;
  std::vector<StateClass> state_classes_;  // None has both states of an opposite pair.
};

}  // namespace paulimesh::correction
