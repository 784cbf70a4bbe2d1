#include "coordinator/scheduler/rebalancing.h"

#include <algorithm>
#include <cmath>

#include "coordinator/scheduler/work_estimates.h"

namespace paulimesh {
namespace {

constexpr double kMinEpochSeconds = 1;
constexpr double kMinNetworkSeconds = 0.15;  // What a step of a spread run is assumed to wait at least.
constexpr double kMinRemainingSeconds = 2;
constexpr double kMoveSecondsPerByte = 1.5e-8;  // Of a member's memory, on a slow network.
constexpr double kContentionSeconds = 10;
constexpr double kMinMoveSeconds = 0.5;
constexpr double kMinMoveGainFraction = 0.15;  // Of the backlog; smaller differences are within the forecasts' errors.
// A critical run spreads onto busy workers if it would otherwise end at this multiple of the drain time.
constexpr double kMaxSpanFactor = 2;

constexpr size_t kMinFixedEvictionWorkerCount = 4;
constexpr double kSlowWorkerSeconds = 180;

double get_total_bytes(const ActiveAttempt& attempt) {
  double bytes = 0;
  for (const MemberState& member : attempt.members) bytes += static_cast<double>(get_reserved_bytes(attempt, member));
  return bytes;
}

bool can_resize(const ClusterState& state, const RunningAttempt& running) {
  const ActiveAttempt& attempt = *running.attempt;
  return is_steady(attempt) && !attempt.ignore_memory_estimate && running.run->min_memory_bytes == 0 &&
         (!attempt.resized_step_index || state.now > attempt.epoch_started_at + kMinEpochSeconds) &&
         attempt.resized_step_index < running.run->progress.step_index;
}

double estimate_move_seconds(const RunningAttempt& running) {
  return kMoveSecondsPerByte * get_total_bytes(*running.attempt) / running.attempt->members.size();
}

// The last step may have had fewer threads than the run has now.
double estimate_remaining_seconds(const RunningAttempt& running) {
  constexpr double kMinSpeed = 0.5;
  const double seconds = get_remaining_seconds(*running.run);
  const double work = estimate_run_work(*running.job, *running.run);
  return running.run->forecast_work ? std::min(seconds, work / kMinSpeed / count_threads(*running.attempt)) : seconds;
}

bool is_worth_resizing(const ClusterState& state, const RunningAttempt& running) {
  return can_resize(state, running) && state.now > running.attempt->epoch_started_at + kMinEpochSeconds &&
         estimate_remaining_seconds(running) > kMinRemainingSeconds + estimate_move_seconds(running);
}

bool is_idle(const WorkerLoad& worker) {
  return 2 * worker.spare_thread_count > static_cast<int32_t>(worker.worker->get_identity().thread_count);
}

bool can_receive(const ClusterState& state, const WorkerLoad& worker, const RunningAttempt& running) {
  return worker.worker->slow_until <= state.now && can_join(worker, *running.job->record, running.attempt) &&
         !worker.worker->attempt_ids.contains(running.attempt->plan->attempt_id);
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

// Returns the part of its worker's processors that the member has.
double get_processor_fraction(ClusterLoad& load, const MemberState& member) {
  const size_t thread_count = member.worker->get_identity().thread_count;
  const size_t other_count = load.get_load(member.worker).members.size() - 1;
  return static_cast<double>(member.thread_count) / std::max(thread_count, member.thread_count + other_count);
}

// A run that has lost most of its workers' threads to other jobs is more efficient on half as many workers.
bool gather_attempt(ClusterState& state, ClusterLoad& load, const RunningAttempt& running) {
  ActiveAttempt& attempt = *running.attempt;
  std::vector<WorkerState*> workers = list_workers(attempt);
  double available_count = 0;
  for (const MemberState& member : attempt.members) available_count += get_processor_fraction(load, member);
  const size_t count = std::max<size_t>((workers.size() + 1) / 2, running.run->min_worker_count);
  if (available_count > 0.5 * workers.size() || count >= workers.size()) attempt.contended_since = state.now;
  if (state.now < attempt.contended_since + kContentionSeconds) return false;
  std::ranges::stable_sort(workers, {},
                           [&](const WorkerState* worker) { return load.get_load(worker).get_backlog_seconds(); });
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

// Returns the workers that the run could spread onto, with the threads that it would get there, the most first.
std::vector<std::pair<int32_t, WorkerState*>> list_spread_targets(const ClusterState& state, ClusterLoad& load,
                                                                  const RunningAttempt& running) {
  const double work = estimate_run_work(*running.job, *running.run);
  double capacity = 0;
  for (const MemberState& member : running.attempt->members) capacity += load.get_load(member.worker).capacity;
  const bool is_late = running.attempt->is_critical && work / capacity > kMaxSpanFactor * load.drain_seconds;
  std::vector<WorkerLoad*> workers;
  for (WorkerLoad& worker : load.workers) {
    if ((is_late || is_idle(worker)) && can_receive(state, worker, running)) workers.push_back(&worker);
  }
  std::ranges::stable_sort(workers, {}, [](const WorkerLoad* worker) {
    return std::pair(-worker->spare_thread_count, worker->get_backlog_seconds());
  });
  std::vector<std::pair<int32_t, WorkerState*>> targets;
  for (const WorkerLoad* worker : workers) {
    if (is_idle(*worker)) {
      targets.emplace_back(worker->spare_thread_count, worker->worker);
    } else if (work / capacity > load.drain_seconds && 2 * (capacity + worker->capacity) <= load.capacity &&
               2 * worker->get_backlog_seconds() < load.drain_seconds) {
      targets.emplace_back(worker->worker->get_identity().thread_count, worker->worker);
    } else {
      continue;
    }
    capacity += worker->capacity;
  }
  return targets;
}

// `competitor_count` attempts, this one included, have yet to take their part of the workers.
void spread_attempt(ClusterState& state, ClusterLoad& load, const RunningAttempt& running, size_t competitor_count) {
  const ActiveAttempt& attempt = *running.attempt;
  std::vector<WorkerState*> workers = list_workers(attempt);
  const size_t max_worker_count = running.job->record->settings.worker_count.value_or(UINT32_MAX);
  // A worker of its own is better than parts of several.
  if (workers.size() >= max_worker_count ||
      (workers.size() == 1 && get_processor_fraction(load, attempt.members.front()) <= 0.5)) {
    return;
  }
  auto targets = list_spread_targets(state, load, running);
  if (targets.empty()) return;
  targets.resize(
      std::min((targets.size() + competitor_count - 1) / competitor_count, max_worker_count - workers.size()));
  const double thread_count = count_threads(attempt);
  const double useful_thread_count = get_useful_thread_count(running);
  double new_thread_count = thread_count;
  size_t added_count = 0;
  for (const auto& [added_thread_count, worker] : targets) {
    if (new_thread_count + added_thread_count > useful_thread_count) break;
    new_thread_count += added_thread_count;
    workers.push_back(worker);
    ++added_count;
  }
  // Each resize moves terms, so a large attempt grows by a quarter at least, or takes all that there is.
  if (added_count == targets.size() || new_thread_count >= 1.25 * thread_count) {
    const bool are_idle = is_idle(load.get_load(workers.back()));
    move_to_workers(state, load, running, workers, are_idle ? "idle workers" : "critical run");
  }
}

// Moves the run whose move to `target` shortens the longer of the two backlogs most, if that repays the move.
bool move_run_from_backlog(ClusterState& state, ClusterLoad& load, WorkerLoad& source, const WorkerLoad& target) {
  const double backlog_seconds = source.get_backlog_seconds();
  if (backlog_seconds <= load.drain_seconds && !is_idle(target)) return false;
  std::optional<RunningAttempt> best;
  double best_seconds = (1 - kMinMoveGainFraction) * backlog_seconds - kMinMoveSeconds;
  for (const auto& [running, member] : source.members) {
    if (running.attempt->members.size() > 1) continue;
    const double work = estimate_run_work(*running.job, *running.run);
    const double seconds = std::max(source.get_backlog_seconds(-work), target.get_backlog_seconds(work)) +
                           2 * estimate_move_seconds(running);
    if (seconds < best_seconds && can_resize(state, running) && can_receive(state, target, running)) {
      best = running;
      best_seconds = seconds;
    }
  }
  return best && move_to_workers(state, load, *best, {target.worker}, "backlog");
}

// Pairs the workers with the longest backlogs with those with the shortest.
void balance_backlogs(ClusterState& state, ClusterLoad& load) {
  std::vector<WorkerLoad*> workers;
  for (WorkerLoad& worker : load.workers) {
    if (worker.is_usable) workers.push_back(&worker);
  }
  std::ranges::stable_sort(workers, std::greater(),
                           [&](const WorkerLoad* worker) { return worker->get_backlog_seconds(kMinMoveSeconds); });
  auto target = workers.rbegin();
  for (WorkerLoad* source : workers) {
    while (*target != source && (*target)->worker->slow_until > state.now) ++target;
    if (*target == source) return;
    if (move_run_from_backlog(state, load, *source, **target) && *++target == source) return;
  }
}

}  // namespace

void rebalance_attempts(ClusterState& state, ClusterLoad& load) {
  balance_backlogs(state, load);
  std::vector<RunningAttempt> candidates;
  for (ActiveJob* job : state.planned_jobs) {
    for (auto& [run_index, run] : job->runs) {
      if (run.attempt_id == 0) continue;
      const RunningAttempt running{job, &run, &state.attempts.at(run.attempt_id)};
      if (evict_straggler(state, load, running) || !is_worth_resizing(state, running)) continue;
      if (job->record->settings.worker_count || !gather_attempt(state, load, running)) candidates.push_back(running);
    }
  }
  constexpr size_t kMaxCandidateCount = 32;
  std::ranges::sort(candidates, std::greater(),
                    [](const RunningAttempt& item) { return get_remaining_seconds(*item.run); });
  candidates.resize(std::min(candidates.size(), kMaxCandidateCount));
  for (size_t index = 0; index < candidates.size(); ++index) {
    // Only attempts with a comparable time to go compete for the workers.
    const double seconds = get_remaining_seconds(*candidates[index].run);
    const size_t competitor_count = std::count_if(candidates.begin() + index, candidates.end(), [&](const auto& other) {
      return 2 * get_remaining_seconds(*other.run) >= seconds;
    });
    spread_attempt(state, load, candidates[index], competitor_count);
  }
}

}  // namespace paulimesh
