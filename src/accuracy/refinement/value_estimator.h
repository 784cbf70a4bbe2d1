#pragma once

#include <cstddef>
#include <memory>

#include "accuracy/refinement/error_evidence.h"

namespace paulimesh {

struct ValueEstimate {
  double value = 0;
  double error = 0;
  double plain_error = 0;  // The error bar of the uncorrected value.
};

// The estimates of one state of a run. `result` and `model` must outlive it.
class ValueEstimator {
 public:
  virtual ~ValueEstimator() = default;

  // `evidence` is that of each repetition in turn.
  virtual ValueEstimate estimate_value(const RepetitionEvidence& evidence) = 0;
  // Returns the estimate that follows from `finer`, that of a finer run, and from `own_value`, that of estimate_value.
  [[nodiscard]] virtual ValueEstimate apply_finer_estimate(size_t repetition, double own_value,
                                                           const ValueEstimate& finer) const = 0;
};

// Adds a continuously weighted correction to the plain value; see docs/accuracy.md.
std::unique_ptr<ValueEstimator> make_weighted_estimator(const RunResult& result, size_t state, const ErrorModel& model);

// Selects the plain or the corrected value. The bars of a list of cutoffs are computed when its result is read, so this
// reproduces the results of arithmetic versions below kWeightedEstimateVersion, and must not change.
std::unique_ptr<ValueEstimator> make_selecting_estimator(const RunResult& result, size_t state,
                                                         const ErrorModel& model);

}  // namespace paulimesh
