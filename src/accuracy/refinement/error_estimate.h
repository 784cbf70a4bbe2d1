#pragma once

// Error bars from runs that differ only in their cutoff; see docs/accuracy.md. Only correctly rounded operations are
// used, so the bits are equal on all machines.

#include <cstddef>
#include <span>
#include <vector>

#include "circuit/model/job.h"
#include "engine/state/run_result.h"

namespace paulimesh {

struct ComparedRun {
  double cutoff = 0;
  const RunResult* result = nullptr;
};

// The first arithmetic version whose estimates weight the correction, instead of selecting it or not.
inline constexpr uint32_t kWeightedEstimateVersion = 8;

struct ErrorModel {
  double identity_coefficient = 0;
  double l1_norm = 0;  // Of the observable's other coefficients.
  bool has_weight_limit = false;
  uint32_t arithmetic_version = kArithmeticVersion;  // Of the runs. A stored result keeps its bars.
};

// Returns the estimates for the repetitions that `runs[0]` completed. `runs` is sorted by ascending cutoff.
ErrorEstimates estimate_errors(std::span<const ComparedRun> runs, const ErrorModel& model);

// Returns the estimates for `runs[index]`, whose errors follow from the finer runs as far as those reach.
ErrorEstimates estimate_run_errors(std::span<const ComparedRun> runs, size_t index, const ErrorModel& model);

// Returns the number of leading `errors` that are at most `tolerance`.
size_t count_trusted_repetitions(std::span<const double> errors, double tolerance);
// The least of that number over the states; 0 without any.
size_t count_trusted_repetitions(const ErrorEstimates& estimates, double tolerance);

// Whether the errors of all derivatives are at most `tolerance`. True without any.
bool are_gradients_trusted(const ErrorEstimates& estimates, double tolerance);

}  // namespace paulimesh
