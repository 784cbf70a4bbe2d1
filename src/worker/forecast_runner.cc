#include "worker/forecast_runner.h"

#include <algorithm>
#include <system_error>
#include <thread>

#include "base/heap_meter.h"
#include "forecast/job_forecaster.h"
#include "worker/crash_record.h"

// On a cluster, pilots take one thread for about 1.5% of the job's time, at most 4 s and 512 MiB. Without a forecast,
// as at cutoff 0, for a very long result or for a job above 512 KiB compressed, the run's own growth is extrapolated.
// With a weight limit, a forecast can be several times too high.

namespace paulimesh {
namespace {

constexpr uint64_t kMaxPilotBytes = uint64_t{512} << 20;
// All pilots together fit in the part of the worker's memory that the leader does not plan with.
constexpr uint64_t kMemoryDivisor = 16;
// Their parsed jobs are outside that budget. One may take as much again, and the others together that over this
// divisor.
constexpr uint64_t kSmallJobDivisor = 4;
constexpr std::chrono::milliseconds kShortagePollInterval{20};

}  // namespace

ForecastRunner::ForecastRunner(WorkerContext& context, JobCache& jobs)
    : context_(context), jobs_(jobs), budget_(context.settings.memory_bytes / kMemoryDivisor, &context.memory) {}

ForecastRunner::~ForecastRunner() { set_orders({}); }

void ForecastRunner::set_orders(const std::vector<ForecastOrder>& orders) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [order, pilot] : pilots_) {
    if (std::ranges::count(orders, order) > 0) continue;
    pilot->is_cancelled = true;
    pilot->is_interrupted = true;
  }
  std::erase_if(pilots_, [](const auto& entry) { return entry.second->is_cancelled.load(); });
  for (const ForecastOrder& order : orders) {
    if (pilots_.contains(order)) continue;
    const auto pilot = std::make_shared<PilotState>();
    pilots_.emplace(order, pilot);
    try {
      if (!pool_) pool_.emplace(context_.settings.thread_count);
    } catch (const std::system_error&) {
      pilot->report = ForecastReport{.order = order};  // The job runs without a forecast.
      continue;
    }
    pool_->post_task([this, order, pilot] { run_pilot(order, *pilot); });
  }
}

std::vector<ForecastReport> ForecastRunner::list_reports() const {
  const std::scoped_lock lock(mutex_);
  std::vector<ForecastReport> reports;
  for (const auto& [order, pilot] : pilots_) {
    if (const auto& report = pilot->report) reports.push_back(*report);
  }
  return reports;
}

void ForecastRunner::run_pilot(const ForecastOrder& order, PilotState& pilot) {
  ForecastReport report;
  do {
    while (context_.arbiter.waiting_thread_count > 0 && !pilot.is_cancelled)
      std::this_thread::sleep_for(kShortagePollInterval);
    pilot.is_interrupted = false;
    if (pilot.is_cancelled) return;
    const JobThreadScope thread_scope(order.job_id, true);
    try {
      const UnreservedTaskScope task_scope(context_.arbiter, &pilot.is_interrupted);
      report = make_report(order, pilot.is_interrupted);
    } catch (const std::exception&) {
      report = {.order = order};  // The job's attempt reports the error, if it has it too.
    }
  } while (pilot.is_interrupted && !pilot.is_cancelled);
  if (const std::scoped_lock lock(mutex_); !pilot.is_cancelled) pilot.report = report;
  context_.leader.request_heartbeat();
}

ForecastReport ForecastRunner::make_report(const ForecastOrder& order, const std::atomic<bool>& is_cancelled) {
  const uint64_t max_bytes = budget_.get_limit_bytes();
  std::unique_lock large_job_lock(large_job_mutex_, std::defer_lock);
  std::shared_ptr<const CachedJob> parsed;
  try {
    parsed = jobs_.load_job(order.job_id, order.job_revision,
                            max_bytes / kSmallJobDivisor / context_.settings.thread_count, &is_cancelled);
  } catch (const HeapLimitExceeded&) {
    large_job_lock.lock();
    if (is_cancelled) throw;
    parsed = jobs_.load_job(order.job_id, order.job_revision, max_bytes, &is_cancelled);
  }
  MemoryBudget budget(kMaxPilotBytes, &budget_);
  ForecastReport report{order, forecast_job(parsed->job, context_.settings.machine_speed, budget, is_cancelled)};
  for (TruncationForecast& truncation : report.forecast.truncations) {
    for (RunForecast* run : {&truncation.largest_run, &truncation.small_run})
      run->table_bytes += static_cast<double>(parsed->heap_bytes);
  }
  return report;
}

}  // namespace paulimesh
