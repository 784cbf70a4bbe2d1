#pragma once

#include <optional>

#include "forecast/estimator.h"

namespace paulimesh {

// Predicts the cost of `job`, which has a term budget, by linear extrapolation from runs of the whole job with smaller
// budgets. There are no pilots if the first exceeds a limit. Throws InvalidInput.
Estimate estimate_budget_job(Job job, const LocalOptions& options, const PilotLimits& limits);

// Does the same for the term budgets of `job`, which has `accuracy`, by runs with smaller term limits. Returns nothing
// unless those use term budgets.
std::optional<Estimate> estimate_budget_series(Job job, const LocalOptions& options, const PilotLimits& limits);

}  // namespace paulimesh
