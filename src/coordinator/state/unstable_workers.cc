#include "coordinator/state/unstable_workers.h"

#include <algorithm>

#include "coordinator/state/capacity.h"
#include "coordinator/state/file_catalog.h"

namespace paulimesh {
namespace {

constexpr size_t kUnstableLossCount = 3;
constexpr double kLossHistorySeconds = 600;
// An exclusion lasts this many of the mean intervals between the losses.
constexpr double kExclusionIntervalCount = 4;

bool is_unstable(const WorkerStability& stability) { return stability.loss_times.size() >= kUnstableLossCount; }

double compute_exclusion_end(const WorkerStability& stability) {
  const std::deque<double>& times = stability.loss_times;
  const double interval_seconds = (times.back() - times.front()) / static_cast<double>(times.size() - 1);
  return times.back() + std::min(kExclusionIntervalCount * interval_seconds, kLossHistorySeconds);
}

}  // namespace

void record_worker_loss(ClusterState& state, WorkerState& worker) {
  WorkerStability& stability = worker.stability;
  stability.loss_times.push_back(state.now);
  while (stability.loss_times.front() < state.now - kLossHistorySeconds) stability.loss_times.pop_front();
  if (stability.excluded_until > state.now)
    stability.excluded_until = is_unstable(stability) ? compute_exclusion_end(stability) : 0;
}

void discard_last_loss(WorkerState& worker) {
  WorkerStability& stability = worker.stability;
  if (!stability.loss_times.empty()) stability.loss_times.pop_back();
  if (!is_unstable(stability)) stability.excluded_until = 0;
}

void exclude_unstable_worker(ClusterState& state, const ActiveJob& job, const ActiveRun& run) {
  const ActiveAttempt& attempt = state.attempts.at(run.attempt_id);
  const auto lost = state.workers.find(attempt.lost_worker);
  // A run on one worker loses only that worker's time, and seldom restarts on it.
  if (lost == state.workers.end() || attempt.plan->members.size() == 1) return;
  WorkerStability& stability = lost->second.stability;
  if (!is_unstable(stability) || stability.excluded_until > state.now) return;
  stability.excluded_until = compute_exclusion_end(stability);
  if (count_usable_machines(state) < 2 || get_job_capacity(state, *job.record, &run).memory_bytes < run.memory_bytes) {
    stability.excluded_until = 0;
    return;
  }
  add_event(state, "worker_excluded",
            {{"worker", lost->first},
             {"seconds", stability.excluded_until - state.now},
             {"loss_count", stability.loss_times.size()}});
}

void readmit_unstable_workers(ClusterState& state) {
  for (auto& [name, worker] : state.workers) worker.stability.excluded_until = 0;
}

}  // namespace paulimesh
