#include "coordinator/scheduler/long_runs.h"

#include <algorithm>
#include <cmath>

#include "coordinator/scheduler/work_estimates.h"

namespace paulimesh {
namespace {

// A run is critical if postponing it to the end would lengthen the drain time by this part.
constexpr double kMinDelayFraction = 0.25;
// A run gets this many times the threads with which it would end at the drain time, since its forecast may be too low.
constexpr double kPaceFactor = 1.25;
// A run may hold this many threads before its operator needs them, so that no other run settles on them.
constexpr double kReservedThreadCount = 4;

// `capacity` and `thread_count` are those of the run's workers.
LongRun make_long_run(const ClusterLoad& load, ActiveJob& job, ActiveRun* run, double capacity, double thread_count) {
  const double work = run != nullptr ? estimate_run_work(job, *run) : estimate_max_new_run_work(job);
  const uint64_t step_count =
      run != nullptr ? run->progress.step_count - run->progress.step_index : job.pilot->step_count;
  const double span_seconds = estimate_span_seconds(work, step_count, capacity);
  const double thread_seconds = work * thread_count / capacity;
  const double pace_count =
      std::min({std::round(thread_seconds / span_seconds), std::ceil(kPaceFactor * thread_seconds / load.drain_seconds),
                std::max(kReservedThreadCount, run != nullptr ? get_efficient_thread_count(*run) : 1)});
  return {&job, run, work / capacity, static_cast<uint32_t>(std::max(pace_count, 1.0)),
          span_seconds - work / load.capacity > kMinDelayFraction * load.drain_seconds};
}

void add_started_runs(ClusterState& state, ClusterLoad& load, ActiveJob& job, std::vector<LongRun>& runs) {
  for (auto& [run_index, run] : job.runs) {
    if (run.attempt_id == 0 || !(run.forecast_work || has_pilot_forecast(job)) ||
        !load.is_long(estimate_run_work(job, run))) {
      continue;
    }
    const ActiveAttempt& attempt = state.attempts.at(run.attempt_id);
    double capacity = 0;
    double thread_count = 0;
    for (const MemberState& member : attempt.members) {
      if (member.share == 0) continue;
      capacity += load.get_load(member.worker).capacity;
      thread_count += member.worker->get_identity().thread_count;
    }
    if (capacity > 0 && !attempt.is_short && attempt.directive == Directive::kRun)
      runs.push_back(make_long_run(load, job, &run, capacity, thread_count));
  }
}

}  // namespace

std::vector<LongRun> list_long_runs(ClusterState& state, ClusterLoad& load, ThreadAllocator& allocator) {
  if (load.drain_seconds <= 0) return {};
  const WorkerLoad& largest_worker = *std::ranges::max_element(
      load.workers, {}, [](const WorkerLoad& worker) { return worker.is_usable ? worker.capacity : 0; });
  std::vector<LongRun> runs;
  for (auto& [name, user] : allocator.get_users()) {
    for (ActiveJob* job : user.jobs) {
      // The owner's priorities come before the drain time.
      if (job->record->priority < user.jobs.front()->record->priority) break;
      add_started_runs(state, load, *job, runs);
      if (has_pilot_forecast(*job) && count_new_runs(*job) > 0 && load.is_long(estimate_max_new_run_work(*job))) {
        runs.push_back(make_long_run(load, *job, nullptr, largest_worker.capacity,
                                     largest_worker.worker->get_identity().thread_count));
      }
    }
  }
  std::ranges::stable_sort(runs, std::greater(), &LongRun::backlog_seconds);
  return runs;
}

bool assign_thread_to_long_run(ClusterState& state, ThreadAllocator& allocator, LongRun& run) {
  if (run.run == nullptr)
    return std::exchange(run.thread_count, 0) > 0 && allocator.has_free_thread() &&
           allocator.start_next_run(*run.job, 0);
  ActiveAttempt& attempt = state.attempts.at(run.run->attempt_id);
  return allocator.get_thread_count(attempt) < run.thread_count && allocator.add_threads({run.job, run.run, &attempt});
}

void assign_critical_threads(ClusterState& state, const ClusterLoad& load, ThreadAllocator& allocator,
                             std::vector<LongRun>& runs) {
  for (auto& [attempt_id, attempt] : state.attempts) attempt.is_critical = false;
  auto remaining_count = static_cast<int64_t>(state.options.critical_thread_fraction * load.thread_count);
  for (LongRun& run : runs) {
    if (!run.is_critical || remaining_count <= 0) continue;
    if (run.run == nullptr) {
      assign_thread_to_long_run(state, allocator, run);
      --remaining_count;
      continue;
    }
    ActiveAttempt& attempt = state.attempts.at(run.run->attempt_id);
    attempt.is_critical = true;
    while (allocator.get_thread_count(attempt) < remaining_count && assign_thread_to_long_run(state, allocator, run)) {
    }
    remaining_count -= allocator.get_thread_count(attempt);
  }
}

}  // namespace paulimesh
