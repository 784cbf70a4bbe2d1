#include "forecast/job_pilot.h"

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/cancellation.h"
#include "forecast/pilot.h"

namespace paulimesh {
namespace {

constexpr double kMaxPilotSeconds = 1e9;  // Keeps the deadline within the range of the clock.

// Returns a thread that cancels the job at `deadline`, unless the thread is destroyed earlier.
std::jthread start_deadline_timer(LocalRunner& runner, double deadline) {
  return std::jthread([&runner, deadline](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    const std::chrono::duration<double> timeout(std::min(deadline - read_wall_seconds(), kMaxPilotSeconds));
    std::condition_variable_any().wait_for(lock, stop_token, timeout, [] { return false; });
    if (!stop_token.stop_requested()) runner.cancel_job();
  });
}

}  // namespace

std::optional<JobPilot> run_job_pilot(const Job& job, const LocalOptions& options, double deadline) {
  JobPilot pilot{.cost = {.max_term_count = job.truncations[0].max_term_count}};
  JobCost& cost = pilot.cost;
  LocalOptions pilot_options = options;
  std::optional<double> last_budget_time;  // Of the previous report, if the next step had such a budget.
  pilot_options.report_progress = [&](const JobProgress& progress) {
    const double now = read_wall_seconds();
    if (now > deadline) throw Interrupted("the pilot has passed its deadline");
    pilot.last_budget_seconds += now - last_budget_time.value_or(now);
    const bool has_last_budget =
        job.accuracy && (job.accuracy->tolerance > 0 ? 4 : 1) * progress.term_budget >= job.accuracy->max_term_count;
    last_budget_time = has_last_budget ? std::optional(now) : std::nullopt;
    if (options.report_progress) options.report_progress(progress);
  };
  pilot_options.store_outcome = [&](size_t run_index, const RunOutcome& outcome) {
    const Refinement& refinement = outcome.result.refinement;
    if (refinement.stop_reason == "max_terms") pilot.is_limited_by_terms = true;
    if (refinement.max_term_count > 0) pilot.reports_term_budget = true;
    for (const std::vector<double>& errors : refinement.error_estimates.errors) {
      if (run_index >= count_points(job)) break;
      pilot.errors.resize(std::max(pilot.errors.size(), errors.size()));
      for (size_t index = 0; index < errors.size(); ++index)
        pilot.errors[index] = std::max(pilot.errors[index], errors[index]);
    }
    const RunStatistics& statistics = outcome.statistics;
    cost.stored_term_count = std::max(cost.stored_term_count, static_cast<double>(statistics.peak_stored_term_count));
    cost.term_count = std::max(cost.term_count, static_cast<double>(statistics.peak_term_count));
    cost.memory_bytes = std::max(cost.memory_bytes, static_cast<double>(statistics.peak_memory_bytes));
  };
  try {
    LocalRunner runner(job, pilot_options);
    const std::jthread timer = start_deadline_timer(runner, deadline);
    const JobOutcome outcome = runner.run_job();
    if (outcome.state != "succeeded") return std::nullopt;
    cost.seconds = outcome.seconds;
  } catch (const Interrupted&) {
    return std::nullopt;
  }
  cost.required_bytes = cost.memory_bytes;
  return pilot;
}

}  // namespace paulimesh
