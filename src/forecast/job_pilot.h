#pragma once

#include <optional>
#include <vector>

#include "forecast/estimator.h"

namespace paulimesh {

// A run of a whole job with a smaller term budget or term limit.
struct JobPilot {
  JobCost cost;
  bool is_limited_by_terms = false;  // A run has the stop_reason "max_terms".
  bool reports_term_budget = false;  // A run with `accuracy` does.
  // With `accuracy`, the time of the budget that equals its limit. With a tolerance it includes the budget before,
  // which a pilot with a quarter of that limit ends early.
  double last_budget_seconds = 0;
  std::vector<double> errors{};  // [repetition]: the largest error bar of any point.
};

// Returns nothing if a run is refused, or the pilot is still running when read_wall_seconds reaches `deadline`.
std::optional<JobPilot> run_job_pilot(const Job& job, const LocalOptions& options, double deadline);

}  // namespace paulimesh
