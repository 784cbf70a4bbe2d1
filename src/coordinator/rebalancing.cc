#include "coordinator/rebalancing.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

constexpr double kMinEpochSeconds = 1;
constexpr double kMinNetworkSeconds = 0.15;  // What a step of a spread run is assumed to wait at least.
constexpr double kMinRemainingSeconds = 2;
constexpr double kMoveSecondsPerTerm = 3e-7;  // What moving a member's terms must be able to save.
constexpr double kContentionSeconds = 10;
constexpr double kMemorySlack = 1.25;

constexpr size_t kMinFixedEvictionWorkerCount = 4;
constexpr double kSlowWorkerSeconds = 180;

double get_total_bytes(const ActiveAttempt& attempt) {
  double bytes = 0;
  for (const MemberState& member : attempt.members) bytes += static_cast<double>(get_reserved_bytes(attempt, member));
  return bytes;
}

bool is_worth_resizing(const ClusterState& state, const RunningAttempt& running) {
  const ActiveAttempt& attempt = *running.attempt;
  const double member_term_count = static_cast<double>(running.run->progress.term_count) / attempt.members.size();
  return is_steady(attempt) && !attempt.ignore_memory_estimate && running.run->min_memory_bytes == 0 &&
         state.now > attempt.epoch_started_at + kMinEpochSeconds &&
         attempt.resized_step_index < running.run->progress.step_index &&
         get_remaining_seconds(*running.run) > kMinRemainingSeconds + kMoveSecondsPerTerm * member_term_count;
}

// Resizes the attempt to `workers`, with shares by threads, if their memory allows.
bool move_to_workers(ClusterState& state, ClusterLoad& load, const RunningAttempt& running,
                     const std::vector<WorkerState*>& workers, const std::string& reason) {
  ActiveAttempt& attempt = *running.attempt;
  std::map<const WorkerState*, const MemberState*> members;
  for (const MemberState& member : attempt.members) members[member.worker] = &member;
  Placement placement;
  double total_weight = 0;
  for (WorkerState* worker : workers) {
    placement.push_back({worker, static_cast<double>(worker->get_identity().thread_count)});
    total_weight += placement.back().share;
  }
  const double total_bytes = get_total_bytes(attempt);
  for (Assignment& assignment : placement) {
    const MemberState* member = members[assignment.worker];
    const WorkerLoad& worker = load.get_load(assignment.worker);
    const int64_t own_bytes = member != nullptr ? get_reserved_bytes(attempt, *member) : 0;
    const double bytes = total_bytes * assignment.share / total_weight;
    const auto available_bytes = static_cast<double>(std::min(worker.free_bytes, worker.unclaimed_bytes) + own_bytes);
    if (bytes > static_cast<double>(own_bytes) && kMemorySlack * bytes > available_bytes) return false;
    assignment.memory_bytes = static_cast<uint64_t>(bytes);
  }
  for (WorkerState* worker : workers) load.get_load(worker).spare_thread_count = 0;
  move_attempt(state, load, running, placement, reason);
  return true;
}

std::vector<WorkerState*> list_workers(const ActiveAttempt& attempt) {
  std::vector<WorkerState*> workers;
  workers.reserve(attempt.members.size());
  for (const MemberState& member : attempt.members) workers.push_back(member.worker);
  return workers;
}

// The members shift terms off a slow one by themselves, and name it if it still delays every exchange.
bool evict_straggler(ClusterState& state, ClusterLoad& load, const RunningAttempt& running) {
  const ActiveAttempt& attempt = *running.attempt;
  if (!is_steady(attempt) || attempt.members.front().report->straggler.empty()) return false;
  const std::string name = attempt.members.front().report->straggler;
  std::vector<WorkerState*> workers = list_workers(attempt);
  const size_t min_count = running.job->record->settings.worker_count ? kMinFixedEvictionWorkerCount : 2;
  if (workers.size() < min_count || workers.size() <= running.run->min_worker_count ||
      std::erase_if(workers, [&](const WorkerState* worker) { return worker->get_name() == name; }) == 0 ||
      !move_to_workers(state, load, running, workers, "straggler " + name)) {
    return false;
  }
  state.workers.at(name).slow_until = state.now + kSlowWorkerSeconds;
  return true;
}

// A run that has lost most of its workers' threads to other jobs is more efficient on half as many workers.
bool gather_attempt(ClusterState& state, ClusterLoad& load, const RunningAttempt& running) {
  ActiveAttempt& attempt = *running.attempt;
  std::vector<WorkerState*> workers = list_workers(attempt);
  double available_count = 0;
  for (const WorkerState* worker : workers) available_count += 1.0 / load.get_load(worker).members.size();
  const size_t count = std::max<size_t>((workers.size() + 1) / 2, running.run->min_worker_count);
  if (available_count > 0.5 * workers.size() || count >= workers.size()) attempt.contended_since = state.now;
  if (state.now < attempt.contended_since + kContentionSeconds) return false;
  std::ranges::stable_sort(workers, {}, [&](const WorkerState* worker) { return load.get_load(worker).thread_demand; });
  workers.resize(count);
  return move_to_workers(state, load, running, workers, "contention");
}

// More threads stop paying once a step computes for less time than it waits for the network.
double get_useful_thread_count(const RunningAttempt& running) {
  double busy_seconds = 0;
  for (const MemberState& member : running.attempt->members)
    busy_seconds = std::max(busy_seconds, member.report->busy_seconds);
  const double wait_seconds = std::max(kMinNetworkSeconds, running.run->progress.step_seconds - busy_seconds);
  return std::min(2 * get_efficient_thread_count(*running.run),
                  count_threads(*running.attempt) * busy_seconds / wait_seconds);
}

// `competitor_count` attempts, this one included, have yet to take their part of the idle workers.
void use_idle_workers(ClusterState& state, ClusterLoad& load, const RunningAttempt& running, size_t competitor_count) {
  const ActiveAttempt& attempt = *running.attempt;
  std::vector<WorkerLoad*> idle_workers;
  for (WorkerLoad& worker : load.workers) {
    if (2 * worker.spare_thread_count > static_cast<int32_t>(worker.worker->get_identity().thread_count) &&
        worker.worker->slow_until <= state.now && can_join(worker, *running.job->record, &attempt) &&
        !worker.worker->attempt_ids.contains(attempt.plan->attempt_id)) {
      idle_workers.push_back(&worker);
    }
  }
  if (idle_workers.empty()) return;
  std::ranges::stable_sort(idle_workers, std::greater(), &WorkerLoad::spare_thread_count);
  std::vector<WorkerState*> workers = list_workers(attempt);
  const double thread_count = count_threads(attempt);
  const WorkerLoad& first_worker = load.get_load(workers.front());
  if (workers.size() == 1 && first_worker.members.size() > 1 && first_worker.spare_thread_count <= 0) {
    // A worker of its own is better than parts of several.
    if (idle_workers.front()->spare_thread_count >= thread_count) {
      move_to_workers(state, load, running, {idle_workers.front()->worker}, "idle worker");
    }
    return;
  }
  const size_t max_worker_count = running.job->record->settings.worker_count.value_or(UINT32_MAX);
  if (workers.size() >= max_worker_count) return;
  const double useful_thread_count = get_useful_thread_count(running);
  idle_workers.resize(
      std::min((idle_workers.size() + competitor_count - 1) / competitor_count, max_worker_count - workers.size()));
  double new_thread_count = thread_count;
  size_t added_count = 0;
  for (const WorkerLoad* worker : idle_workers) {
    if (new_thread_count + worker->spare_thread_count > useful_thread_count) break;
    new_thread_count += worker->spare_thread_count;
    workers.push_back(worker->worker);
    ++added_count;
  }
  // Each resize moves terms, so a large attempt grows by a quarter at least, or takes all that there is.
  if (added_count == idle_workers.size() || new_thread_count >= 1.25 * thread_count) {
    move_to_workers(state, load, running, workers, "idle workers");
  }
}

}  // namespace

void rebalance_attempts(ClusterState& state, ClusterLoad& load) {
  std::vector<RunningAttempt> candidates;
  for (auto& [job_id, job] : state.active_jobs) {
    for (auto& [run_index, run] : job.runs) {
      if (run.attempt_id == 0) continue;
      const RunningAttempt running{&job, &run, &state.attempts.at(run.attempt_id)};
      if (evict_straggler(state, load, running) || !is_worth_resizing(state, running)) continue;
      if (job.record->settings.worker_count || !gather_attempt(state, load, running)) candidates.push_back(running);
    }
  }
  if (std::ranges::none_of(load.workers,
                           [](auto& worker) { return worker.is_usable && worker.spare_thread_count > 0; })) {
    return;
  }
  constexpr size_t kMaxCandidateCount = 32;
  std::ranges::sort(candidates, std::greater(),
                    [](const RunningAttempt& item) { return get_remaining_seconds(*item.run); });
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
  for (size_t index = 0; index < candidates.size(); ++index) {
    // Only attempts with a comparable time to go compete for the idle workers.
    const double seconds = get_remaining_seconds(*candidates[index].run);
    const size_t competitor_count = std::count_if(candidates.begin() + index, candidates.end(), [&](const auto& other) {
      return 2 * get_remaining_seconds(*other.run) >= seconds;
    });
    use_idle_workers(state, load, candidates[index], competitor_count);
  }
}

}  // namespace paulimesh
