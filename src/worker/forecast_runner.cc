#include "worker/forecast_runner.h"

#include <algorithm>

#include <boost/asio/post.hpp>

#include "job/job_result.h"
#include "job/metered_compiler.h"
#include "worker/pilot_series.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMaxPilotBytes = uint64_t{512} << 20;
// All pilots together fit in the part of the worker's memory that the leader does not plan with.
constexpr uint64_t kMemoryDivisor = 16;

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
  ForecastReport report;
  try {
    report = forecast_job(order);
  } catch (const std::exception&) {
    report = {.order = order};  // The job's attempt reports the error, if it has it too.
  }
  if (const std::scoped_lock lock(mutex_); reports_.contains(order)) reports_[order] = report;
  context_.leader.request_heartbeat();
}

ForecastReport ForecastRunner::forecast_job(const ForecastOrder& order) {
  const auto parsed =
      jobs_.load_job(order.job_id, order.job_revision, order.arithmetic_version, budget_.get_limit_bytes());
  const Job& job = parsed->job;
  // Such a job chooses its cutoffs as it runs.
  if (job.accuracy) return {.order = order};
  const RunSelection& selection = *std::ranges::min_element(
      parsed->runs, {}, [&](const RunSelection& run) { return job.truncations[run.truncation].cutoff; });
  MemoryBudget budget(kMaxPilotBytes, &budget_);
  ForecastReport report = forecast_runs(job, *compile_within_budget(job, selection, budget), budget, is_stopping_);
  report.order = order;
  return report;
}

}  // namespace paulimesh
