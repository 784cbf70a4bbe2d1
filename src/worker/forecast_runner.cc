#include "worker/forecast_runner.h"

#include <algorithm>

#include <boost/asio/post.hpp>

#include "engine/support/heap_meter.h"
#include "forecast/job_forecaster.h"
#include "worker/crash_record.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMaxPilotBytes = uint64_t{512} << 20;
// All pilots together fit in the part of the worker's memory that the leader does not plan with.
constexpr uint64_t kMemoryDivisor = 16;
// Their parsed jobs are outside that budget. One may take as much again, and the others together that over this
// divisor.
constexpr uint64_t kSmallJobDivisor = 4;

}  // namespace

ForecastRunner::ForecastRunner(WorkerContext& context, JobCache& jobs)
    : context_(context), jobs_(jobs), budget_(context.settings.memory_bytes / kMemoryDivisor, &context.memory) {}

ForecastRunner::~ForecastRunner() { is_stopping_ = true; }

void ForecastRunner::set_orders(const std::vector<ForecastOrder>& orders) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(reports_, [&](const auto& entry) { return std::ranges::count(orders, entry.first) == 0; });
  for (const ForecastOrder& order : orders) {
    if (!reports_.try_emplace(order).second) continue;
    if (!pool_) pool_.emplace(context_.settings.thread_count);
    boost::asio::post(*pool_, [this, order] { run_pilot(order); });
  }
}

std::vector<ForecastReport> ForecastRunner::list_reports() const {
  const std::scoped_lock lock(mutex_);
  std::vector<ForecastReport> reports;
  for (const auto& [order, report] : reports_) {
    if (report) reports.push_back(*report);
  }
  return reports;
}

void ForecastRunner::run_pilot(const ForecastOrder& order) {
  if (const std::scoped_lock lock(mutex_); !reports_.contains(order)) return;
  const JobThreadScope thread_scope(order.job_id, true);
  ForecastReport report;
  try {
    report = make_report(order);
  } catch (const std::exception&) {
    report = {.order = order};  // The job's attempt reports the error, if it has it too.
  }
  if (const std::scoped_lock lock(mutex_); reports_.contains(order)) reports_[order] = report;
  context_.leader.request_heartbeat();
}

ForecastReport ForecastRunner::make_report(const ForecastOrder& order) {
  const uint64_t max_bytes = budget_.get_limit_bytes();
  std::unique_lock large_job_lock(large_job_mutex_, std::defer_lock);
  std::shared_ptr<const CachedJob> parsed;
  try {
    parsed =
        jobs_.load_job(order.job_id, order.job_revision, max_bytes / kSmallJobDivisor / context_.settings.thread_count);
  } catch (const HeapLimitExceeded&) {
    large_job_lock.lock();
    if (const std::scoped_lock lock(mutex_); !reports_.contains(order)) throw;
    parsed = jobs_.load_job(order.job_id, order.job_revision, max_bytes);
  }
  MemoryBudget budget(kMaxPilotBytes, &budget_);
  ForecastReport report{order, forecast_job(parsed->job, context_.settings.machine_speed, budget, is_stopping_)};
  for (TruncationForecast& truncation : report.forecast.truncations)
    truncation.largest_run.table_bytes += static_cast<double>(parsed->heap_bytes);
  return report;
}

}  // namespace paulimesh
