#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "job/local_runner.h"

namespace paulimesh {

struct PilotedTermLimit {
  uint64_t term_limit = 0;
  double seconds = 0;
  // For LocalOptions, so that the job repeats no level of a pilot; may be empty.
  std::vector<std::string> series_states{};
};

// Finds the accuracy.max_terms for the accuracy.max_seconds of `job`, by running it with rising limits on this machine.
// If the job can reuse the levels of these pilots, its limit is that of the last one that finished in time. Otherwise
// it is extrapolated to the remaining time. Throws InvalidInput.
PilotedTermLimit run_time_limit_pilots(Job job, const LocalOptions& options);

// Both return the largest term limit up to `max_limit` that is expected to take at most `time_ratio` times as long as
// the last level of a pilot with `pilot_limit`, or `pilot_limit` if no limit gains enough. In place of a much larger
// limit they return that of a pilot in between: a budget that the larger limit includes, or four times `pilot_limit`.
uint64_t select_next_budget_limit(uint64_t pilot_limit, double time_ratio, uint64_t max_limit);
uint64_t select_next_cutoff_limit(uint64_t pilot_limit, double time_ratio, uint64_t max_limit);

}  // namespace paulimesh
