#include "worker/forecast_runner.h"

#include <algorithm>
#include <cmath>
#include <ctime>

#include <boost/asio/post.hpp>

#include "engine/propagation.h"
#include "engine/work_forecaster.h"
#include "job/job_result.h"
#include "job/metered_compiler.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMaxPilotBytes = uint64_t{256} << 20;
// All pilots together fit in the part of the worker's memory that the leader does not plan with.
constexpr uint64_t kMemoryDivisor = 16;
// A run whose pilot exceeded its memory limit has at least this many times the pilot's processor time as work.
constexpr double kExceededWorkFactor = 10;
constexpr double kCutoffExponent = 1.5;  // Work is proportional to the cutoff to a power between -1 and -2.

double read_thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

// Returns the mean work of the job's runs over that of a run with `min_cutoff`.
double compute_mean_work_ratio(const Job& job, double min_cutoff) {
  double sum = 0;
  for (const Truncation& truncation : job.truncations) {
    sum += truncation.cutoff > min_cutoff ? std::pow(min_cutoff / truncation.cutoff, kCutoffExponent) : 1;
  }
  return sum / static_cast<double>(job.truncations.size());
}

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
  const RunSelection& selection = *std::ranges::min_element(
      parsed->runs, {}, [&](const RunSelection& run) { return job.truncations[run.truncation].cutoff; });
  MemoryBudget budget(kMaxPilotBytes, &budget_);
  const auto program = compile_within_budget(job, selection, budget);
  EngineOptions options;
  options.cancelled = &is_stopping_;
  Propagation propagation(program, options, budget);
  ForecastReport report{.order = order, .step_count = propagation.get_progress().step_count};
  const double start_seconds = read_thread_seconds();
  try {
    propagation.load_observable();
    while (!propagation.is_finished() && (report.completed_work < kMinForecastWork ||
                                          propagation.get_progress().step_index < kMinForecastStepCount)) {
      propagation.advance_step();
      report.completed_work += propagation.get_progress().step_work;
      report.processor_seconds = read_thread_seconds() - start_seconds;
      report.max_run_work = report.completed_work + propagation.get_progress().remaining_work;
    }
  } catch (const CapacityExceeded&) {
    report.max_run_work = std::max(report.max_run_work, kExceededWorkFactor * (read_thread_seconds() - start_seconds));
  }
  report.mean_run_work = report.max_run_work * compute_mean_work_ratio(job, program->truncation.cutoff);
  return report;
}

}  // namespace paulimesh
