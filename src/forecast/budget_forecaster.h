#pragma once

#include <atomic>
#include <optional>

#include "base/memory_budget.h"
#include "circuit/model/job.h"
#include "forecast/run_forecast.h"

namespace paulimesh {

// Forecasts a job under term budgets from its first run, without growth pilots. Returns nothing for a job with cutoffs.
// Throws InvalidInput, Interrupted, and LimitExceeded or CapacityExceeded if `budget` is too small.
std::optional<JobForecast> forecast_budget_job(const Job& job, MemoryBudget& budget,
                                               const std::atomic<bool>& is_cancelled);

}  // namespace paulimesh
