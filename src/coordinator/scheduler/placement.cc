#include "coordinator/scheduler/placement.h"

#include <algorithm>
#include <set>
#include <span>
#include <tuple>

#include "coordinator/scheduler/time_slices.h"
#include "coordinator/state/capacity.h"
#include "coordinator/state/checkpoints.h"
#include "coordinator/state/worker_eligibility.h"
#include "partition/shares.h"

namespace paulimesh {
namespace {

// Covers the forecast's error and the imbalance between members.
constexpr double kReservationFactor = 1.3;
constexpr double kMinReservationBytes = 32 << 20;
// Of a worker's plannable memory: what users without a thread may reserve beyond it, for runs of the least size.
constexpr double kOvercommitFraction = 0.05;
constexpr size_t kMaxStartCountPerPass = 512;

struct Candidate {
  WorkerPlan* worker = nullptr;
  double available_bytes = 0;
  std::tuple<double, double, bool, double, bool, double> rank{};  // Lower is better.
};

double get_min_reservation(const WorkerPlan& worker) {
  return std::min(kMinReservationBytes, worker.plannable_bytes / worker.thread_count / 8);
}

bool has_least_size(const WorkerPlan& worker, const RunPlan& run) {
  return run.cost.operator_bytes < get_min_reservation(worker);
}

bool is_exclusive(const RunPlan& run, size_t worker_count) { return worker_count > 1 && !run.get_fixed_count(); }

// A priority counts against the same user's jobs, and against those of a user with more usage.
bool has_priority_over(const JobPlan& job, const JobPlan& other) {
  return job.get_record().priority > other.get_record().priority &&
         (job.user == other.user || other.user->recent_thread_count > job.user->recent_thread_count + kUsageResolution);
}

// Whether another run waits for the memory of `run`, and shares its worker until then, instead of suspending it.
bool ends_soon(const Plan& plan, const RunPlan& run) {
  return run.cost.is_known ? run.predict_remaining_seconds() < kMinRemainingSeconds
                           : plan.state.now < run.attempt->started_at + kMinTimeSliceSeconds;
}

// A trial may be about to end. A higher priority suspends a run, which keeps its progress.
bool evicts_by_discarding(const Plan& plan, const RunPlan& run, const RunPlan& other) {
  return other.is_running() && other.get_priority() >= run.get_priority() && is_cheap_to_restart(plan, other) &&
         (other.cost.is_known || !ends_soon(plan, other));
}

// A job that needs a disk would probably pause too.
bool may_discard_paused_runs(const JobPlan& job) {
  return !job.get_record().settings.keep_operator && !job.history->has_discarded_write;
}

bool has_only_paused_runs(const WorkerPlan& worker) {
  return std::ranges::all_of(worker.members, [](const auto& entry) { return is_paused_at_final_write(*entry.first); });
}

// Whether `other` was first scheduled during the turn of the blocked `run`. Runs without a forecast and runs of the
// least size start in claimed memory, and a running one grows into it. The latter also start beside an attempt that has
// reserved its whole worker, and need no turn, so they count from the first claim or start of `run`.
bool is_overtaken_by(const Plan& plan, const RunPlan& run, const RunPlan& other) {
  const JobHistory& history = *run.job->history;
  const bool is_blocked = run.attempt == nullptr && history.blocked_since && history.blocked_run_index == run.index;
  if (!plan.is_fair || !(is_blocked || run.is_running()) || !run.job->has_top_priority() || !other.is_running() ||
      is_paused_at_final_write(other)) {
    return false;
  }
  const double scheduled_at = other.job->history->runs.at(other.index).scheduled_at;
  const WorkerPlan& worker = plan.get_worker(other.attempt->members.front().worker);
  if (!has_least_size(worker, other) || (!is_blocked && has_least_size(worker, run)))
    return is_blocked && scheduled_at > history.turn_started_at;
  // A new leader knows only the order of submission.
  if (scheduled_at == 0)
    return !other.job->awaits_pilot && other.job->get_record().sequence_number > run.job->get_record().sequence_number;
  return scheduled_at > (is_blocked ? *history.blocked_since : history.runs.at(run.index).scheduled_at);
}

// Of two attempts that wait for memory, one can always evict the other, so they cannot deadlock.
bool may_evict(const Plan& plan, const RunPlan& run, bool needs_whole_workers, const RunPlan& other) {
  if (is_paused_at_final_write(other) && !evicts_by_discarding(plan, run, other)) return false;
  if (!other.is_running()) return true;
  if (is_resuming(plan, other)) return false;
  if (is_in_time_slice(plan, other, run) && !is_overtaken_by(plan, run, other)) return false;
  if (has_used_time_slice(plan, other, run)) return true;
  if (has_priority_over(*run.job, *other.job)) return true;
  if (has_priority_over(*other.job, *run.job)) return false;
  const bool is_waiting = run.attempt != nullptr && is_waiting_for_memory(*run.attempt);
  if (is_waiting && get_start_order(&run) < get_start_order(&other) && !is_overtaken_by(plan, other, run)) return true;
  if ((is_waiting || run.attempt == nullptr) && is_overtaken_by(plan, run, other)) return true;
  // A job with a higher priority would evict this run again as soon as the usages change.
  if (!run.is_critical || other.get_priority() > run.get_priority()) return false;
  // It would lose the resources that it has waited for, and claim them again behind the later runs.
  if (other.job->history->runs.at(other.index).was_blocked && is_cheap_to_restart(plan, other)) return false;
  return other.attempt->members.size() == 1 && (needs_whole_workers || is_cheap_to_restart(plan, other)) &&
         (needs_whole_workers ? 1 : 4) * other.cost.thread_seconds < run.cost.thread_seconds / run.size.worker_count;
}

// Whether the resources of `other` on `worker` count as available to `request`.
bool is_evictable(const Plan& plan, const WorkerPlan& worker, const PlacementRequest& request, const RunPlan& other) {
  const RunPlan& run = *request.run;
  if (request.eviction == Eviction::kDeferred && is_overtaken_by(plan, run, other) &&
      !has_priority_over(*other.job, *run.job)) {
    return true;
  }
  if (request.eviction == Eviction::kPermitted || request.eviction == Eviction::kDeferred)
    return may_evict(plan, run, is_exclusive(run, request.worker_count), other);
  if (!is_paused_at_final_write(other)) return request.eviction == Eviction::kAll;
  return request.discards_paused_runs && (request.eviction == Eviction::kAll || has_only_paused_runs(worker));
}

// Whether no other run may start beside `run`, since an allocation of it has failed on all workers that it can have.
bool needs_exclusive_memory(const Plan& plan, const RunPlan& run) {
  const uint32_t max_count = std::min(run.get_fixed_count().value_or(UINT32_MAX), plan.cluster_size.worker_count);
  // The attempt may decide about a refusal.
  if (run.run->min_memory_bytes > 0 && run.attempt->members.size() >= max_count) return true;
  return run.attempt->ignore_memory_estimate && run.run->has_failed_on_all_workers;
}

// Returns how far the worker's reservations may exceed its plannable memory if `run` starts there: the reserve for the
// small runs of users without a thread, or 0.
double get_reserve_bytes(const Plan& plan, const WorkerPlan& worker, const RunPlan& run) {
  if (run.job->user->thread_count != 0 || !has_least_size(worker, run)) return 0;
  double bytes = kOvercommitFraction * worker.plannable_bytes;
  for (const auto& [other, index] : worker.members) {
    // An attempt that waits for memory would evict the run again.
    if ((other != &run && is_waiting_for_memory(*other->attempt)) || needs_exclusive_memory(plan, *other)) return 0;
    // It reserves all but kSmallRunReserveFraction of the worker.
    if (other->attempt->ignore_memory_estimate)
      bytes = static_cast<double>(worker.worker->get_identity().memory_bytes) - worker.plannable_bytes;
  }
  return bytes;
}

// Returns the memory that the run can have on the worker at once; negative if an exclusive run cannot have the worker.
double get_free_bytes(const Plan& plan, const WorkerPlan& worker, const RunPlan& run, bool needs_whole_workers) {
  double bytes = worker.free_bytes;
  for (const auto& [other, index] : worker.members) {
    if (other == &run) bytes += get_reserved_bytes(run.attempt->members[index]);
  }
  if (const double reserve_bytes = get_reserve_bytes(plan, worker, run); reserve_bytes > 0 && !needs_whole_workers)
    return bytes + reserve_bytes;
  const bool is_backfill = worker.claimed_bytes > 0 && run.cost.is_known &&
                           plan.state.now + predict_seconds(run.cost, run.size) < worker.backfill_deadline;
  if (worker.claimed_bytes == 0 || is_backfill) return bytes;
  return needs_whole_workers ? -HUGE_VAL : bytes - worker.claimed_bytes;
}

// Returns a member of `worker` whose job may have crashed workers, and so shares none with the job of `run`.
const RunPlan* find_crash_suspect(const WorkerPlan& worker, const RunPlan& run) {
  const auto member = std::ranges::find_if(worker.members, [&](const auto& entry) {
    return entry.first->job != run.job && entry.first->job->job->crashes.needs_exclusive_workers;
  });
  return member == worker.members.end() ? nullptr : member->first;
}

// Whether a run with `resources.workers` waits for `worker`. It would never be resized after a start on fewer workers,
// whereas a suspect that advances is soon cleared.
bool awaits_crash_suspect(const WorkerPlan& worker, const RunPlan& run) {
  const RunPlan* suspect = run.job->get_record().settings.worker_count ? find_crash_suspect(worker, run) : nullptr;
  return suspect != nullptr && suspect->run->recovery.stall_reason.empty() && run.attempt == nullptr &&
         worker.is_usable && can_run_job(*worker.worker, *run.job->job);
}

bool can_join(const WorkerPlan& plan, const RunPlan& run) {
  const WorkerState& worker = *plan.worker;
  if (!plan.is_usable || !can_run_job(worker, *run.job->job) || find_crash_suspect(plan, run) != nullptr) return false;
  if (run.attempt == nullptr || run.attempt->members.empty()) return true;
  // A worker that has left the attempt has to forget it first.
  const uint64_t attempt_id = run.attempt->plan->attempt_id;
  const bool has_left = worker.reported_attempt_ids.contains(attempt_id) && !worker.attempt_ids.contains(attempt_id);
  return !has_left &&
         run.attempt->members.front().worker->get_identity().source_digest == worker.get_identity().source_digest;
}

// Returns the run's members, or the holders of its checkpoint: of a spread run's, one for each term file.
std::set<const WorkerState*> list_preferred_workers(const ClusterState& state, const RunPlan& run) {
  std::set<const WorkerState*> workers;
  if (run.attempt != nullptr) {
    for (const MemberState& member : run.attempt->members) workers.insert(member.worker);
  } else if (const auto* checkpoint =
                 run.run != nullptr ? find_latest_checkpoint(state, *run.job->job, run.index) : nullptr) {
    for (const FileLocation& file : locate_checkpoint(state, *checkpoint).term_files) {
      for (const WorkerAddress& holder : file.holders) {
        if (workers.insert(&state.workers.at(holder.name)).second && checkpoint->files.size() > 2) break;
      }
    }
  }
  return workers;
}

std::optional<Candidate> make_candidate(const Plan& plan, WorkerPlan& worker, const PlacementRequest& request,
                                        bool is_preferred) {
  const RunPlan& run = *request.run;
  const bool needs_whole_workers = is_exclusive(run, request.worker_count);
  const double free_bytes = get_free_bytes(plan, worker, run, needs_whole_workers);
  double bytes = free_bytes;
  double colocated_seconds = 0;  // The work of the other runs that stay for longer than an exclusive run tolerates.
  bool has_owner = false;        // A spread run that stays.
  for (const auto& [other, index] : worker.members) {
    if (other == &run) continue;
    const bool may_leave = is_evictable(plan, worker, request, *other);
    if (may_leave) bytes += get_reserved_bytes(other->attempt->members[index]);
    has_owner |= other == worker.owner && !may_leave;
    if (!needs_whole_workers || (other != worker.owner && ends_soon(plan, *other))) continue;
    if (!may_leave && (has_owner || request.is_optional)) return std::nullopt;
    colocated_seconds += other->cost.thread_seconds;
  }
  const double share_bytes = run.cost.table_bytes + run.cost.operator_bytes / request.worker_count;
  double reserved_bytes = compute_reservation(worker, run, share_bytes);
  // On a small worker with few threads, the least reservation exceeds the reserve.
  if (get_reserve_bytes(plan, worker, run) > 0) {
    reserved_bytes = std::min(reserved_bytes, std::max(kReservationFactor * share_bytes,
                                                       std::floor(kOvercommitFraction * worker.plannable_bytes)));
  }
  double missing_bytes = std::max({share_bytes - bytes, reserved_bytes - bytes, 0.0});
  if (request.worker_count > 1) {
    if (bytes <= run.cost.table_bytes) return std::nullopt;
  } else {
    // A long run would delay all members of a spread run, so only a user who has waited without a thread gets its
    // worker.
    const bool has_waited = run.job->user->thread_count == 0 &&
                            run.job->history->blocked_since.value_or(HUGE_VAL) < plan.state.now - kMinTimeSliceSeconds;
    if (bytes < reserved_bytes || (has_owner && run.is_critical && !has_waited) ||
        !has_free_thread(worker, request.min_free_thread_count)) {
      return std::nullopt;
    }
  }
  // Evicting a spread run would stop all of its members.
  if (worker.owner != nullptr && worker.owner != &run && worker.owner->is_running() &&
      (needs_whole_workers || (request.worker_count == 1 && free_bytes < reserved_bytes)))
    missing_bytes = HUGE_VAL;
  double contention = colocated_seconds;
  if (!needs_whole_workers && !(is_preferred && run.attempt != nullptr)) {
    contention = worker.owner != nullptr ? HUGE_VAL : std::max(0.0, 1 - std::ceil(worker.free_thread_count));
  }
  double end_seconds =
      (needs_whole_workers ? 0 : worker.backlog_seconds) + run.cost.thread_seconds / worker.get_capacity();
  // Until the pilots of a batch have ended, the fastest workers stay empty for its large runs.
  if (plan.pending_pilot_count > 1 && !run.cost.is_known) end_seconds = worker.speed;
  return Candidate{&worker,
                   bytes,
                   {missing_bytes, std::max(reserved_bytes - free_bytes, 0.0), worker.is_slow, contention,
                    !is_preferred, end_seconds}};
}

std::string_view get_host(const Candidate& candidate) {
  const std::string_view address = candidate.worker->worker->get_identity().worker.address;
  return address.substr(0, address.rfind(':'));
}

// Returns the part of the available memory that the operator can fill before it reaches the index ceiling.
double get_usable_bytes(const Candidate& candidate, const RunCost& cost) {
  return std::min(candidate.available_bytes - cost.table_bytes,
                  cost.bytes_per_term * static_cast<double>(candidate.worker->worker->get_identity().index_ceiling));
}

// Shares follow the workers' capacities if memory and index ceilings allow, and else what the workers can hold.
Placement assign_shares(std::span<const Candidate> candidates, const RunPlan& run) {
  const RunCost& cost = run.cost;
  // The measured speeds of one host's workers differ only by noise.
  const bool has_one_host = std::ranges::all_of(
      candidates, [&](const Candidate& candidate) { return get_host(candidate) == get_host(candidates.front()); });
  const auto get_capacity = [&](const WorkerPlan* worker) {
    return has_one_host ? worker->thread_count : worker->get_capacity();
  };
  double capacity = 0;
  double operator_bytes = 0;
  for (const Candidate& candidate : candidates) {
    capacity += get_capacity(candidate.worker);
    operator_bytes += get_usable_bytes(candidate, cost);
  }
  const bool follows_capacity = std::ranges::all_of(candidates, [&](const Candidate& candidate) {
    const double share = get_capacity(candidate.worker) / capacity;
    return kReservationFactor * cost.operator_bytes * share <= candidate.available_bytes - cost.table_bytes &&
           fits_index_ceiling(*candidate.worker->worker, share, cost);
  });
  Placement placement;
  for (const Candidate& candidate : candidates) {
    const auto& [worker, available_bytes, rank] = candidate;
    const double share =
        follows_capacity ? get_capacity(worker) / capacity : get_usable_bytes(candidate, cost) / operator_bytes;
    const double bytes = compute_reservation(*worker, run, cost.table_bytes + share * cost.operator_bytes);
    placement.push_back({worker->worker, share, static_cast<uint64_t>(std::min(bytes, available_bytes))});
  }
  return placement;
}

// Takes the best candidates until they have the requested count and hold the operator.
Placement select_workers(const Plan& plan, const PlacementRequest& request, std::vector<Candidate>& candidates) {
  const RunPlan& run = *request.run;
  const bool is_elastic = is_exclusive(run, request.worker_count);
  const size_t max_count = std::min<size_t>(is_elastic ? SIZE_MAX : request.worker_count, candidates.size());
  std::ranges::partial_sort(candidates, candidates.begin() + static_cast<ptrdiff_t>(max_count), {},
                            [](const Candidate& candidate) { return std::tie(candidate.rank, candidate.worker); });
  double bytes = 0;
  size_t count = 0;
  const auto holds_operator = [&] {
    return bytes >= run.cost.operator_bytes + static_cast<double>(count) * run.cost.table_bytes;
  };
  while (count < max_count && (count < request.worker_count || !holds_operator()))
    bytes += candidates[count++].available_bytes;
  // A forecast refuses nothing: a run that seems too large gets all the memory that its job can have.
  const bool fits =
      count > 0 && (holds_operator() || bytes >= static_cast<double>(run.get_capacity(plan.state).memory_bytes));
  return fits ? assign_shares(std::span(candidates).first(count), run) : Placement();
}

const char* describe_suspension(const Plan& plan, const RunPlan& run, const RunPlan& successor, bool lacks_memory) {
  if (has_used_time_slice(plan, run, successor)) return "for another job's turn";
  return lacks_memory ? "for lack of memory" : "to leave a worker to a larger job";
}

// Evicts runs from the assigned worker as far as necessary, the latest first. Returns whether `run` can have it at
// once, if the caller discards the runs that are appended to `overtaking_runs`.
bool clear_worker(Plan& plan, const RunPlan& run, const Assignment& assignment, bool needs_whole_workers,
                  std::vector<RunPlan*>& overtaking_runs) {
  const WorkerPlan& worker = plan.get_worker(assignment.worker);
  double missing_bytes =
      static_cast<double>(assignment.memory_bytes) - get_free_bytes(plan, worker, run, needs_whole_workers);
  double pending_bytes = 0;
  bool awaits_owner = false;
  auto members = worker.members;
  std::ranges::sort(members, std::greater(), [&](const auto& entry) {
    return std::tuple(!entry.first->is_running(), is_cheap_to_restart(plan, *entry.first),
                      get_start_order(entry.first));
  });
  for (const auto& [other, index] : members) {
    const bool lacks_memory = missing_bytes > pending_bytes;
    const bool has_conflict = needs_whole_workers && (other == worker.owner || !ends_soon(plan, *other));
    if (other == &run || !(lacks_memory || has_conflict) || !may_evict(plan, run, needs_whole_workers, *other))
      continue;
    const double bytes = get_reserved_bytes(other->attempt->members[index]);
    if (is_overtaken_by(plan, run, *other) && is_cheap_to_restart(plan, *other)) {
      overtaking_runs.push_back(other);
      missing_bytes -= bytes;
      continue;
    }
    if (evicts_by_discarding(plan, run, *other)) {
      plan.discard_run(*other, "to leave a worker to another job");
      missing_bytes -= bytes;
      continue;
    }
    if (other->is_running() && !ends_soon(plan, *other))
      plan.suspend_run(*other, describe_suspension(plan, *other, run, lacks_memory));
    pending_bytes += bytes;
    awaits_owner |= has_conflict && other == worker.owner;
  }
  return missing_bytes <= 0 && !awaits_owner;
}

// Discards the runs that are paused at their final write on the assigned worker as far as necessary, those with the
// least unsaved work first.
void discard_paused_runs(Plan& plan, const RunPlan& run, const Assignment& assignment, bool needs_whole_workers) {
  const WorkerPlan& worker = plan.get_worker(assignment.worker);
  if (!has_only_paused_runs(worker)) return;
  auto members = worker.members;
  std::ranges::sort(members, std::greater(), [](const auto& entry) {
    return std::pair(-entry.first->cost.unsaved_thread_seconds, get_start_order(entry.first));
  });
  for (const auto& [other, index] : members) {
    const bool has_conflict =
        static_cast<double>(assignment.memory_bytes) > get_free_bytes(plan, worker, run, needs_whole_workers) ||
        (needs_whole_workers && other == worker.owner);
    if (!has_conflict) continue;
    plan.discard_run(*other, "to leave its memory to another job while a disk rejects its final write");
    other->job->history->has_discarded_write = true;
  }
}

void claim_placement(Plan& plan, const RunPlan& run, const Placement& placement) {
  for (const Assignment& assignment : placement) {
    WorkerPlan& worker = plan.get_worker(assignment.worker);
    worker.claimed_bytes +=
        is_exclusive(run, placement.size()) ? worker.plannable_bytes : static_cast<double>(assignment.memory_bytes);
    worker.backfill_deadline =
        std::min(worker.backfill_deadline, run.attempt == nullptr ? run.job->history->backfill_deadline : 0);
  }
}

// The deadline is set once, so that wrong forecasts of backfilled runs cannot delay the run again and again. It is 0
// until the first exclusive placement, which a run may lack before its forecast or behind another claim.
void block_run(Plan& plan, const RunPlan& run, const Placement& placement) {
  JobHistory& history = *run.job->history;
  const bool sets_deadline =
      is_exclusive(run, placement.size()) &&
      (!history.blocked_since || (history.blocked_run_index == run.index && history.backfill_deadline == 0));
  if (history.blocked_since && !sets_deadline) return;
  double seconds = 0;
  for (const Assignment& assignment : placement) {
    for (const auto& [other, index] : plan.get_worker(assignment.worker).members) {
      if (other->is_running())
        seconds = std::max(seconds, predict_seconds(other->cost, get_attempt_size(*other->attempt)));
    }
  }
  history.backfill_deadline = sets_deadline ? plan.state.now + seconds : 0;
  if (history.blocked_since) return;
  // A run that has outgrown its memory keeps its precedence over the runs that started beside it.
  const auto run_history = history.runs.find(run.index);
  const bool keeps_turn = plan.is_fair && run_history != history.runs.end() &&
                          (run_history->second.has_outgrown_memory ||
                           (run.run != nullptr && run.run->is_recovering && run.run->has_failed_on_all_workers));
  history.blocked_since = history.turn_started_at = keeps_turn ? run_history->second.scheduled_at : plan.state.now;
  history.blocked_run_index = run.index;
  add_event(plan.state, "run_blocked",
            {{"job", run.job->get_record().id},
             {"run", run.index},
             {"operator_bytes", std::llround(run.cost.operator_bytes)},
             {"worker_count", run.min_worker_count},
             {"predicted_wait_seconds", std::round(seconds)}});
}

// Starts the run in the memory of runs that are paused at their final write, on workers on which nothing else runs.
bool try_replace_paused_runs(Plan& plan, RunPlan& run, double extra_run_limit) {
  const Placement placement = find_placement(
      plan, {&run, run.min_worker_count, run.min_worker_count, Eviction::kNone, false, -extra_run_limit, true});
  if (placement.empty()) return false;
  for (const Assignment& assignment : placement)
    discard_paused_runs(plan, run, assignment, is_exclusive(run, placement.size()));
  plan.start_run(run, placement);
  return true;
}

// After a power loss, workers register one by one. The first ones would download the others' term files, and soon send
// the terms back. So while members are missing, the run waits after the first registration for half as
// long as that download would take.
bool awaits_returning_workers(const Plan& plan, const CheckpointRecord& checkpoint) {
  constexpr double kDownloadBytesPerSecond = 5e7;  // Of each worker.
  constexpr double kMaxWaitSeconds = 10;
  const double worker_count = plan.cluster_size.worker_count;
  const double missing_fraction = 1 - worker_count / std::max(static_cast<double>(checkpoint.files.size()) - 1, 1.0);
  if (worker_count == 0 || missing_fraction <= 0) return false;
  double missing_bytes = 0;
  for (const FileReference& file : checkpoint.files) missing_bytes += missing_fraction * static_cast<double>(file.size);
  const double wait_seconds = std::min(missing_bytes / worker_count / kDownloadBytesPerSecond / 2, kMaxWaitSeconds);
  return std::ranges::all_of(plan.workers, [&](const WorkerPlan& worker) {
    return !worker.is_usable || plan.state.now < worker.worker->registered_at + wait_seconds;
  });
}

}  // namespace

bool has_free_thread(const WorkerPlan& worker, double min_free_thread_count) {
  return worker.free_thread_count > min_free_thread_count * std::ceil(worker.thread_count / 4);
}

bool is_paused_at_final_write(const RunPlan& run) {
  return run.job->has_rejected_write && run.attempt != nullptr && run.run->recovery.blocked_since &&
         !run.run->recovery.stall_reason.empty();
}

double compute_reservation(const WorkerPlan& worker, const RunPlan& run, double peak_bytes) {
  const double bytes = peak_bytes + (kReservationFactor - 1) * std::max(peak_bytes - run.cost.table_bytes, 0.0);
  return std::floor(std::clamp(bytes, get_min_reservation(worker), worker.plannable_bytes));
}

bool fits_index_ceiling(const WorkerState& worker, double share, const RunCost& cost) {
  return share * cost.indexed_term_count <=
         kIndexFillFraction * static_cast<double>(worker.get_identity().index_ceiling);
}

Placement find_placement(Plan& plan, const PlacementRequest& request) {
  // All members are of one build. There are several during an upgrade.
  struct Build {
    size_t worker_count = 0;
    double free_thread_count = 0;
    std::vector<Candidate> candidates;
  };
  std::map<std::string_view, Build> builds;
  const std::set<const WorkerState*> preferred_workers = list_preferred_workers(plan.state, *request.run);
  for (WorkerPlan& worker : plan.workers) {
    const bool is_awaited = awaits_crash_suspect(worker, *request.run);
    if (!(is_awaited || can_join(worker, *request.run)) || worker.plannable_bytes <= request.run->cost.table_bytes)
      continue;
    Build& build = builds[worker.worker->get_identity().source_digest];
    ++build.worker_count;
    if (is_awaited) continue;
    build.free_thread_count += std::max(worker.free_thread_count, 0.0);
    if (auto candidate = make_candidate(plan, worker, request, preferred_workers.contains(worker.worker)))
      build.candidates.push_back(*candidate);
  }
  Placement best_placement;
  double max_free_thread_count = -1;
  for (auto& [source_digest, build] : builds) {
    if (build.free_thread_count <= max_free_thread_count) continue;
    Placement placement = select_workers(plan, request, build.candidates);
    if (placement.size() < std::min<size_t>(request.min_worker_count, build.worker_count)) continue;
    best_placement = std::move(placement);
    max_free_thread_count = build.free_thread_count;
  }
  return best_placement;
}

bool acquire_placement(Plan& plan, const RunPlan& run, const Placement& placement) {
  bool is_ready = !placement.empty();
  std::vector<RunPlan*> overtaking_runs;
  for (const Assignment& assignment : placement)
    is_ready &= clear_worker(plan, run, assignment, is_exclusive(run, placement.size()), overtaking_runs);
  if (!is_ready) claim_placement(plan, run, placement);
  // If they were discarded before `run` can start, the small ones would restart in the claimed memory.
  for (RunPlan* other : overtaking_runs) {
    if (is_ready && other->is_running()) plan.discard_run(*other, "to leave a worker to a job that has claimed it");
  }
  return is_ready;
}

bool try_start_run(Plan& plan, RunPlan& run, double extra_run_limit) {
  const auto can_start = [&](const WorkerPlan& worker) {
    return has_free_thread(worker, -extra_run_limit) && can_join(worker, run);
  };
  const bool is_blocked = run.job->history->blocked_since.has_value();
  if (plan.start_count >= kMaxStartCountPerPass ||
      (run.job->job->wait_reason == WaitReason::kMemory && !run.is_critical) || run.has_claim ||
      !(is_blocked || std::ranges::any_of(plan.workers, can_start))) {
    return false;
  }
  const CheckpointRecord* checkpoint = run.run != nullptr && run.run->is_recovering
                                           ? find_latest_checkpoint(plan.state, *run.job->job, run.index)
                                           : nullptr;
  if (checkpoint != nullptr && awaits_returning_workers(plan, *checkpoint)) return false;
  PlacementRequest request{&run,  run.min_worker_count, run.size.worker_count, Eviction::kPermitted,
                           false, -extra_run_limit};
  // A new leader has no forecast, so only the checkpoint shows that the run was spread.
  if (checkpoint != nullptr && checkpoint->files.size() > 2 &&
      is_exclusive(run, run.cost.is_known ? run.size.worker_count : checkpoint->files.size() - 1)) {
    // With a member for each term file, the restore needs no network.
    request.worker_count = std::max<uint32_t>(run.min_worker_count, checkpoint->files.size() - 1);
  }
  Placement placement = find_placement(plan, request);
  if (acquire_placement(plan, run, placement)) {
    plan.start_run(run, placement);
    return true;
  }
  request = {&run, run.min_worker_count, run.min_worker_count, Eviction::kAll};
  const bool awaits_eviction = !placement.empty();
  placement = awaits_eviction ? Placement() : find_placement(plan, request);
  if (!awaits_eviction && placement.empty() && may_discard_paused_runs(*run.job) &&
      std::ranges::any_of(plan.jobs, &JobPlan::has_rejected_write)) {
    if (try_replace_paused_runs(plan, run, extra_run_limit)) return true;
    request.discards_paused_runs = true;
    placement = find_placement(plan, request);
  }
  run.has_claim = true;
  block_run(plan, run, placement);
  claim_placement(plan, run, placement);
  run.job->job->wait_reason = WaitReason::kMemory;
  if (run.run != nullptr) run.run->is_recovering = false;
  return false;
}

}  // namespace paulimesh
