#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "circuit/model/job.h"
#include "job/extrapolation.h"
#include "job/local_runner.h"

namespace paulimesh {

struct PilotLimits {
  uint64_t term_count = UINT64_MAX;  // Of one pilot, approximately.
  double seconds = 60;               // Of all pilots.
};

enum class EstimateMethod : uint8_t {
  kMeasured,      // The last pilot reached the job's own cutoff.
  kExtrapolated,  // From coarser cutoffs, within about 2x.
  kUncertain,     // Extrapolated from pilots that the limits kept too small for that accuracy.
  kLowerBound,    // The last pilot's cost: the job's cutoff is 0, or too few pilots fit the limits.
};

struct Estimate {
  EstimateMethod method = EstimateMethod::kLowerBound;
  JobCost cost;
  std::vector<JobCost> pilots;  // Of a sample of the job's observables and parameter points.
  // For a job with a tolerance, whose `cost` is that of meeting it at all repetitions: those that its term limit
  // allows.
  std::optional<uint64_t> trusted_repetition_count;
};

// Predicts the cost of `job` under `options` from pilots at descending cutoffs. Throws InvalidInput.
Estimate estimate_job(Job job, const LocalOptions& options, const PilotLimits& limits);

}  // namespace paulimesh
