#pragma once

#include <atomic>
#include <span>
#include <vector>

#include "accuracy/correction/basis_segment.h"
#include "engine/kernels/evaluator.h"

namespace paulimesh::correction {

// Estimates from above by how much the amplitude damping of a whole program changes the value of a string. It uses no
// reference state, since that has the damping branches only to first order, and only within its blocks.
class DampingBound {
 public:
  // `cancelled` may be null.
  DampingBound(const Program& program, const std::atomic<bool>* cancelled);

  // Whether damping may act on a string that the growth step `step` truncates.
  [[nodiscard]] bool affects_step(size_t step) const { return step < end_step_; }
  // `evaluator` has the basis of `segment`, and must stay valid until the next call.
  void select_segment(const BasisSegment& segment, const Evaluator& evaluator);

  // Returns the largest change over the states, at most 1, for a string of the selected segment. Thread-safe.
  [[nodiscard]] double bound_value_change(std::span<const Mode> modes) const;
  // The same for any string on `qubit_count` qubits.
  [[nodiscard]] double bound_value_change(size_t qubit_count) const;
  // Returns the change from one decay, times a bound on the probability that a term decays within the step `step`.
  [[nodiscard]] double bound_unlisted_change(size_t step) const;

 private:
  const Program& program_;
  const std::atomic<bool>* cancelled_;
  size_t end_step_ = 0;
  std::vector<bool> is_damped_;   // By qubit, here a pair of modes.
  double decay_probability_ = 0;  // The largest sum of gamma on one qubit, at most 1.
  const Evaluator* evaluator_ = nullptr;
  std::vector<int> checks_per_decay_;  // By state: the most parity checks that one damping branch changes, at least 1.
};

}  // namespace paulimesh::correction
