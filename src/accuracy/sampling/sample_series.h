#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "accuracy/sampling/stochastic_operator.h"
#include "engine/state/run_result.h"

namespace paulimesh::sampling {

// The rounding error of a sampled value is below this share of the observable's 1-norm.
inline constexpr double kSampleRoundingError = 1e-10;

// Unbiased estimates of the exact values of a program, from one StochasticOperator. They are a function of the sample
// size and of the program up to their repetition, and ignore its truncation.
class SampleSeries {
 public:
  // The operator has at most about `sample_size` terms. `program` and `budget` must outlive the object.
  SampleSeries(const Program& program, uint64_t sample_size, MemoryBudget& budget, const std::atomic<bool>* cancelled);
  SampleSeries(const SampleSeries&) = delete;
  SampleSeries& operator=(const SampleSeries&) = delete;
  ~SampleSeries() { budget_.set_evictor(nullptr); }

  // Returns the estimate for each state, and first computes it if necessary. The result is valid until the next call.
  // It is empty from the repetition on at which the noise nears the observable's 1-norm, or the work reaches its limit.
  // Between calls the operator is a cache: after its eviction or an exception, the series starts again.
  std::span<const SampledValue> compute_values(size_t repetition);

 private:
  void advance_step();
  // Returns false if the noise or the work has become too large.
  bool apply_step(const GrowthStep& step, StochasticOperator& terms);
  void append_values(const Basis& basis, StochasticOperator& terms);

  const Program& program_;
  double sample_size_;
  MemoryBudget budget_;
  const std::atomic<bool>* cancelled_;
  double l1_norm_ = 0;  // Of Program::observable. It is the unit of `terms_`.
  bool has_ended_ = false;
  size_t step_count_ = 0;
  std::unique_ptr<StochasticOperator> terms_;  // After `step_count_` steps.
  std::shared_ptr<const Evaluator> evaluator_;
  Buffer<SampledValue> values_;  // [repetition x state count + state]
};

}  // namespace paulimesh::sampling
