#include "engine/distributed/map_planner.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <new>
#include <utility>

#include "base/heap_meter.h"
#include "base/thread_start.h"
#include "partition/planner.h"

namespace paulimesh {
namespace {

constexpr size_t kSampleSizePerWorker = 1000;
constexpr size_t kMinSampleSize = 10000;
constexpr size_t kMaxSampleSize = 400000;
// A bound for the samples, their traffic model and the planner's threads.
constexpr uint64_t kPlanBytesPerSampledTerm = 1280;
// The samples of a pilot, and plans with them, take a small part of the free memory, even with long strings.
constexpr uint64_t kFreeBytesPerSampledTerm = 8192;

size_t choose_sample_size(size_t worker_count, const MemoryBudget& budget) {
  return std::min(std::clamp(kSampleSizePerWorker * worker_count, kMinSampleSize, kMaxSampleSize),
                  (budget.get_free_bytes() + budget.get_cache_bytes()) / kFreeBytesPerSampledTerm + kMinSampleSize / 8);
}

}  // namespace

size_t MapPlanner::reserve_sample(size_t worker_count, Reservation& reservation) const {
  for (size_t size = choose_sample_size(worker_count, budget_); size != 0;) {
    try {
      reservation.set_bytes(size * kPlanBytesPerSampledTerm);
      return size;
    } catch (const LimitExceeded&) {
      size /= 2;
    }
  }
  return 0;
}

TaskRunner MapPlanner::make_task_runner(uint32_t thread_count) const {
  const auto pool = std::make_shared<ThreadPool>();
  pool->set_thread_count(thread_count);
  return [this, pool](size_t task_count, const auto& run_task) {
    if (stop_source_.stop_requested()) throw Interrupted("the run has ended");
    pool->run_tasks(task_count, [&](size_t index, uint32_t) { run_task(index); });
  };
}

const OperatorForecast& MapPlanner::prepare_forecast(size_t worker_count, uint32_t thread_count) {
  const std::scoped_lock lock(forecast_mutex_);
  if (forecast_) return *forecast_;
  EngineOptions options = options_;
  options.thread_count = thread_count;
  try {
    PilotResult pilot =
        run_pilot(program_, options, budget_, choose_sample_size(worker_count, budget_), stop_source_.get_token());
    forecast_reservation_.set_bytes(
        forecast_.emplace(program_, std::move(pilot), make_task_runner(thread_count)).get_byte_count());
    return *forecast_;
  } catch (const LimitExceeded&) {
    return forecast_.emplace(program_, PilotResult(), TaskRunner());
  } catch (const std::bad_alloc&) {
    return forecast_.emplace(program_, PilotResult(), TaskRunner());
  }
}

PlannedMap MapPlanner::plan_map(MapRequest request) {
  PlannedMap fallback{{.term_count = static_cast<uint64_t>(request.sample.term_count)}, request.current_map};
  const std::vector<double> shares = request.shares;
  try {
    return optimize_map(std::move(request));
  } catch (const std::bad_alloc&) {
    adapt_random_map(fallback.map, shares);
    return fallback;
  }
}

PlannedMap MapPlanner::optimize_map(MapRequest request) {
  const OperatorForecast& forecast = prepare_forecast(request.shares.size(), request.thread_count);
  const auto start_time = std::chrono::steady_clock::now();
  PlannedMap plan{{.term_count = static_cast<uint64_t>(request.sample.term_count),
                   .covers_later_sizes = forecast.has_pilot() ? 1U : 0U,
                   .first_large_step = forecast.find_first_large_step(),
                   .has_streamed_rounds = program_.round_path != RoundPath::kOrbitRounds ? 1U : 0U},
                  std::move(request.current_map)};
  const TaskRunner run_tasks = make_task_runner(request.thread_count);
  const std::vector<OperatorSample> samples =
      forecast.list_samples(std::move(request.sample), request.later_step_indices, request.growth, run_tasks);
  // Labels that were chosen without a pilot suit only a smaller operator.
  const bool moves_few_terms = request.is_large_operator && (forecast.has_pilot() || request.busy_times.empty());
  plan.summary.peak_imbalance =
      plan_partition_map(plan.map, program_,
                         {samples, request.shares, request.busy_times, request.thread_count, moves_few_terms},
                         run_tasks)
          .peak_imbalance;
  // The expected maximum of the workers' sampling errors, half of which the planner has fitted.
  const auto worker_count = static_cast<double>(request.shares.size());
  plan.summary.peak_imbalance += std::sqrt(2 * std::log(worker_count) * worker_count /
                                           static_cast<double>(choose_sample_size(request.shares.size(), budget_))) /
                                 2;
  plan.summary.seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  return plan;
}

void MapPlanner::start_background_plan(MapRequest request) {
  const auto plan_first_map = [this, request = std::move(request)]() -> std::optional<PlannedMap> {
    try {
      const ResidentCheckScope resident_check;
      Reservation reservation(budget_);
      const bool has_pilot = prepare_forecast(request.shares.size(), request.thread_count).has_pilot();
      has_background_pilot_ended_ = true;
      if (!has_pilot || reserve_sample(request.shares.size(), reservation) == 0) return std::nullopt;
      return optimize_map(request);
    } catch (const std::bad_alloc&) {
      return std::nullopt;
    }
  };
  background_plan_ = start_async_task(plan_first_map);
}

std::optional<PlannedMap> MapPlanner::take_background_plan() {
  return background_plan_.valid() ? background_plan_.get() : std::nullopt;
}

}  // namespace paulimesh
