#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "accuracy/refinement/value_estimator.h"

namespace paulimesh {

// Returns the RunResult::sampled_values entry of `runs` with the least margin, if any has one.
std::optional<SampledValue> find_sampled_value(std::span<const ComparedRun> runs, size_t state, size_t repetition);

// Tests the modelled error bars of one state against its sampled values, repetition by repetition; see
// docs/accuracy.md. It changes no bar that the sample is consistent with.
class SampleCheck {
 public:
  // `estimate` is that of a coarser cutoff. Call it before check_error for the same repetition.
  void check_coarser_estimate(const ValueEstimate& estimate, const std::optional<SampledValue>& sample);
  // Returns the error bar of the finest cutoff's `estimate`. It is infinite if only a rigorous bound is left.
  double check_error(const ValueEstimate& estimate, const std::optional<SampledValue>& sample);

 private:
  // By how much the model has understated an error so far. It is infinite once that was the finest cutoff's.
  double miss_factor_ = 1;
};

}  // namespace paulimesh
