#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "forecast/pilot_series.h"
#include "job/local_runner.h"

namespace paulimesh {

enum class EstimateMethod : uint8_t {
  kMeasured,      // The last pilot reached the job's own cutoff.
  kExtrapolated,  // From coarser cutoffs, within about 2x.
  kUncertain,     // Extrapolated from pilots that the limits kept too small for that accuracy.
  kLowerBound,    // The last pilot's cost: the job's cutoff is 0, or too few pilots fit the limits.
};

// Terms and memory are those of the largest run.
struct JobCost {
  double cutoff = 0;
  double stored_term_count = 0;
  double term_count = 0;
  double required_bytes = 0;
  double memory_bytes = 0;  // With the caches that the memory limit has room for.
  double seconds = 0;
  std::optional<uint64_t> max_term_count{};  // The term budget, in place of `cutoff`.
};

struct Estimate {
  EstimateMethod method = EstimateMethod::kLowerBound;
  JobCost cost;
  std::vector<JobCost> pilots;  // Of the largest run.
  // For a job with a tolerance, whose `cost` is that of meeting it at all repetitions: those that its term limit
  // allows.
  std::optional<uint64_t> trusted_repetition_count;
};

// Predicts the cost of `job` under `options` from pilots at descending cutoffs. Throws InvalidInput.
Estimate estimate_job(const Job& job, const LocalOptions& options, const PilotLimits& limits);

}  // namespace paulimesh
