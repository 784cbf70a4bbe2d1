#include "forecast/budget_estimator.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "accuracy/refinement/budget_refiner.h"
#include "accuracy/refinement/error_estimate.h"
#include "forecast/job_pilot.h"
#include "forecast/pilot.h"

namespace paulimesh {
namespace {

constexpr uint64_t kPilotBudgetRatio = 4;
constexpr uint64_t kMinPilotBudget = 1000;
constexpr uint64_t kMaxBudgetExtrapolationFactor = 16;

JobCost extrapolate_budget_cost(const JobCost& previous, const JobCost& last, uint64_t max_term_count) {
  const double distance = static_cast<double>(max_term_count - last.max_term_count.value()) /
                          static_cast<double>(last.max_term_count.value() - previous.max_term_count.value());
  JobCost cost = last;
  for (const auto field : {&JobCost::stored_term_count, &JobCost::term_count, &JobCost::required_bytes,
                           &JobCost::memory_bytes, &JobCost::seconds})
    cost.*field += distance * std::max(last.*field - previous.*field, 0.0);
  cost.stored_term_count = std::min(cost.stored_term_count, static_cast<double>(max_term_count));
  return cost;
}

}  // namespace

Estimate estimate_budget_job(Job job, const LocalOptions& options, const PilotLimits& limits) {
  const uint64_t max_term_count = job.truncations[0].max_term_count.value();
  const double deadline = read_wall_seconds() + limits.seconds;
  uint64_t divisor = 1;
  while (max_term_count / divisor >= kPilotBudgetRatio * kMinPilotBudget) divisor *= kPilotBudgetRatio;

  Estimate estimate;
  std::vector<JobCost>& pilots = estimate.pilots;
  for (; divisor > 0 && estimate.method != EstimateMethod::kExtrapolated; divisor /= kPilotBudgetRatio) {
    if (!pilots.empty() && kPilotBudgetRatio * pilots.back().term_count > static_cast<double>(limits.term_count)) break;
    job.truncations[0].max_term_count = max_term_count / divisor;
    const std::optional<JobPilot> job_pilot = run_job_pilot(job, options, deadline);
    if (!job_pilot) break;
    estimate.cost = pilots.emplace_back(job_pilot->cost);
    const JobCost* pilot = &pilots.back();
    const JobCost* previous = pilots.size() > 1 ? pilot - 1 : nullptr;
    // An operator that a larger budget does not enlarge is complete.
    if (divisor == 1 || (previous != nullptr && pilot->term_count == previous->term_count)) {
      estimate.method = EstimateMethod::kMeasured;
      break;
    }
    if (previous == nullptr) continue;
    estimate.cost = extrapolate_budget_cost(*previous, *pilot, max_term_count);
    // Until the time has doubled, fixed costs hide its slope. An operator that leaves its budget unused may stop
    // growing.
    const bool is_reliable = divisor <= kMaxBudgetExtrapolationFactor && pilot->seconds >= 2 * previous->seconds &&
                             pilot->stored_term_count >= 2 * previous->stored_term_count;
    estimate.method = is_reliable ? EstimateMethod::kExtrapolated : EstimateMethod::kUncertain;
  }
  estimate.cost.max_term_count = max_term_count;
  return estimate;
}

std::optional<Estimate> estimate_budget_series(Job job, const LocalOptions& options, const PilotLimits& limits) {
  constexpr uint64_t kFirstLimit = 10'000;
  constexpr uint64_t kLastLimit = 160'000;
  constexpr double kMaxExtrapolatedBudget = 1e15;
  constexpr double kLateErrorExponent = 0.3;  // The bars of late repetitions fall like this power of the budget.
  constexpr double kTermBytes = 230;
  const AccuracyTarget target = job.accuracy.value();
  const uint64_t max_budget = get_max_budget(target);
  const double deadline = read_wall_seconds() + limits.seconds;
  // Without a tolerance, each budget completes all repetitions.
  job.accuracy->tolerance = 0;
  Estimate estimate{.method = EstimateMethod::kUncertain, .cost = {}, .pilots = {}, .trusted_repetition_count = {}};
  std::vector<JobCost>& pilots = estimate.pilots;
  std::vector<double> errors;
  for (uint64_t limit = kFirstLimit; limit <= std::min(kLastLimit, max_budget); limit *= kPilotBudgetRatio) {
    if (pilots.size() >= 2 && kPilotBudgetRatio * pilots.back().term_count > static_cast<double>(limits.term_count))
      break;
    set_term_limit(*job.accuracy, limit);
    std::optional<JobPilot> pilot = run_job_pilot(job, options, deadline);
    if (!pilot || !pilot->reports_term_budget) break;
    pilots.emplace_back(pilot->cost).max_term_count = limit;
    errors = std::move(pilot->errors);
  }
  if (pilots.size() < 2) return std::nullopt;
  const auto pilot_budget = static_cast<double>(pilots.back().max_term_count.value());
  auto budget = static_cast<double>(max_budget);
  if (target.tolerance > 0) {
    estimate.trusted_repetition_count =
        count_trusted_repetitions(errors, target.tolerance * std::pow(budget / pilot_budget, kLateErrorExponent));
    budget =
        pilot_budget * std::pow(std::max(std::ranges::max(errors) / target.tolerance, 1.0), 1 / kLateErrorExponent);
  }
  const auto term_budget = static_cast<uint64_t>(std::min(budget, kMaxExtrapolatedBudget));
  estimate.cost = extrapolate_budget_cost(pilots[pilots.size() - 2], pilots.back(), term_budget);
  estimate.cost.max_term_count = term_budget;
  // The tables of the cutoffs can hide the terms in the peak memory of the pilots.
  estimate.cost.memory_bytes = estimate.cost.required_bytes =
      std::max(estimate.cost.memory_bytes, kTermBytes * estimate.cost.stored_term_count);
  return estimate;
}

}  // namespace paulimesh
