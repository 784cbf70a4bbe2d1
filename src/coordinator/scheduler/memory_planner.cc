#include "coordinator/scheduler/memory_planner.h"

#include <algorithm>
#include <cmath>

#include "coordinator/state/capacity.h"

namespace paulimesh {
namespace {

constexpr double kHeadroomFraction = 0.75;
constexpr double kHeadroomTolerance = 0.25;
constexpr double kShareTolerance = 0.1;
constexpr double kUsageMargin = 0.05;
constexpr double kPrecedenceStepSeconds = 1e-3;

// A job's precedence is its start time, or just before that of the jobs with a lower priority whose users have a higher
// usage. It is set once, so that the order stays fixed; a user whose job waits loses usage, and is passed no more.
void set_precedence(ClusterState& state, ActiveJob& job, const std::vector<ActiveJob*>& jobs) {
  const JobRecord& record = *job.record;
  std::map<std::string, double>& usages = state.cluster.recent_thread_counts;
  double precedence = record.started_at.value_or(state.now);
  for (const ActiveJob* other : jobs) {
    if (other->record->priority < record.priority && usages[other->record->user] > usages[record.user] + kUsageMargin) {
      const double other_precedence = other->memory_precedence.value_or(other->record->started_at.value_or(state.now));
      precedence = std::min(precedence, other_precedence - kPrecedenceStepSeconds);
    }
  }
  job.memory_precedence = precedence;
  job.precedence_priority = record.priority;
}

// A user's jobs exchange their positions in the order of precedence by priority.
std::vector<ActiveJob*> order_started_jobs(ClusterState& state) {
  std::vector<ActiveJob*> jobs;
  for (ActiveJob* job : state.planned_jobs) {
    if (!job->runs.empty()) jobs.push_back(job);
  }
  for (ActiveJob* job : jobs) {
    if (!job->memory_precedence || job->precedence_priority != job->record->priority) set_precedence(state, *job, jobs);
  }
  std::ranges::sort(jobs, {},
                    [](auto* job) { return std::pair(job->memory_precedence, job->record->sequence_number); });
  std::map<std::string_view, std::multimap<int32_t, ActiveJob*, std::greater<>>> user_jobs;
  for (ActiveJob* job : jobs) user_jobs[job->record->user].emplace(job->record->priority, job);
  for (ActiveJob*& job : jobs) {
    auto& queue = user_jobs[job->record->user];
    job = queue.extract(queue.begin()).mapped();
  }
  return jobs;
}

int64_t get_needed_bytes(const RunningAttempt& running, const MemberState& member) {
  const int64_t reserved_bytes = get_reserved_bytes(*running.attempt, member);
  if (!has_entered_epoch(*running.attempt, member) || has_ended(member.report->phase)) return reserved_bytes;
  const double min_bytes = std::min(member.share * static_cast<double>(running.run->min_memory_bytes),
                                    static_cast<double>(get_plannable_bytes(*member.worker)));
  return std::max(
      {reserved_bytes, static_cast<int64_t>(member.report->required_memory_bytes), static_cast<int64_t>(min_bytes)});
}

// Claims `bytes`, and raises the member's limit to it if that much is free. Returns whether it is.
bool claim_memory(ClusterState& state, WorkerLoad& load, const ActiveAttempt& attempt, MemberState& member,
                  int64_t bytes) {
  load.unclaimed_bytes -= bytes;
  const int64_t reserved_bytes = get_reserved_bytes(attempt, member);
  if (bytes > reserved_bytes && bytes - reserved_bytes > load.free_bytes) return false;
  if (static_cast<uint64_t>(bytes) > member.memory_bytes) {
    member.memory_bytes = bytes;
    mark_worker_changed(state, *member.worker);
  }
  load.free_bytes -= std::max<int64_t>(0, bytes - reserved_bytes);
  return true;
}

void claim_placement(ClusterLoad& load, const Placement& placement) {
  for (const Assignment& assignment : placement) {
    load.get_load(assignment.worker).unclaimed_bytes -= static_cast<int64_t>(assignment.memory_bytes);
  }
}

bool is_same_placement(const ActiveAttempt& attempt, const Placement& placement, bool ignores_shares) {
  std::map<const WorkerState*, double> shares;
  for (const MemberState& member : attempt.members) shares[member.worker] = member.share;
  return placement.size() == shares.size() && std::ranges::all_of(placement, [&](const Assignment& assignment) {
           const double share = shares[assignment.worker];
           return share > 0 && (ignores_shares || std::abs(assignment.share / share - 1) < kShareTolerance);
         });
}

// The attempt has the best placement that there is, and its estimate still exceeds it. If no earlier run shares its
// workers, it gets them whole and tries the step.
void claim_whole_workers(ClusterState& state, ClusterLoad& load, ActiveAttempt& attempt) {
  const bool is_first = std::ranges::all_of(attempt.members, [&](const MemberState& member) {
    return load.get_load(member.worker).unclaimed_bytes == get_plannable_bytes(*member.worker);
  });
  if (!is_first) return suspend_attempt(state, attempt, "for lack of memory");
  bool is_granted = true;
  for (MemberState& member : attempt.members) {
    WorkerLoad& worker = load.get_load(member.worker);
    is_granted &= claim_memory(state, worker, attempt, member, worker.unclaimed_bytes) || worker.members.size() == 1;
  }
  if (std::exchange(attempt.ignore_memory_estimate, is_granted) != is_granted) mark_members_changed(state, attempt);
}

void relocate_attempt(ClusterState& state, ClusterLoad& load, const RunningAttempt& running) {
  ActiveAttempt& attempt = *running.attempt;
  PlacementRequest request{.record = running.job->record, .attempt = &attempt};
  uint32_t staying_count = 0;
  for (const MemberState& member : attempt.members) {
    request.memory_bytes += get_needed_bytes(running, member);
    request.preferred_workers.insert(member.worker);
    staying_count += load.get_load(member.worker).is_usable ? 1 : 0;
  }
  const bool is_draining = staying_count < attempt.members.size();
  const JobCapacity capacity = get_job_capacity(state, *request.record);
  request.memory_bytes = std::min(request.memory_bytes, capacity.memory_bytes);
  // If the same workers did not suffice after a resize at this step, more are needed.
  const bool was_resized = attempt.resized_step_index == running.run->progress.step_index;
  request.min_worker_count = std::max(staying_count, running.run->min_worker_count);
  for (const uint32_t extra_count : {0U, (staying_count + 3) / 4}) {
    request.min_worker_count += extra_count;
    for (const bool may_displace : {false, true}) {
      request.may_displace = may_displace;
      const Placement placement = find_placement(state, load, request);
      if (placement.empty() || is_same_placement(attempt, placement, was_resized)) continue;
      claim_placement(load, placement);
      // Otherwise the claim makes later runs give way, and a later pass finds the memory free.
      if (!may_displace) move_attempt(state, load, running, placement, is_draining ? "drain" : "memory");
      return;
    }
  }
  const bool has_all_workers = attempt.members.size() >= capacity.worker_count;
  if (is_draining || !has_all_workers) {
    return suspend_attempt(state, attempt, is_draining ? "to leave a worker" : "for lack of memory");
  }
  claim_whole_workers(state, load, attempt);
}

void plan_attempt(ClusterState& state, ClusterLoad& load, const RunningAttempt& running) {
  ActiveAttempt& attempt = *running.attempt;
  if (attempt.directive == Directive::kSuspend) return;
  const bool fits = std::ranges::all_of(attempt.members, [&](const MemberState& member) {
    return !member.worker->record.is_draining &&
           get_needed_bytes(running, member) <= load.get_load(member.worker).unclaimed_bytes;
  });
  if (!fits && is_steady(attempt)) return relocate_attempt(state, load, running);
  for (MemberState& member : attempt.members) {
    WorkerLoad& worker = load.get_load(member.worker);
    const int64_t bytes = std::min(get_needed_bytes(running, member), std::max<int64_t>(worker.unclaimed_bytes, 0));
    claim_memory(state, worker, attempt, member, bytes);
  }
  if (std::exchange(attempt.ignore_memory_estimate, false)) mark_members_changed(state, attempt);
}

void plan_waiting_run(ClusterState& state, ClusterLoad& load, ActiveJob& job, uint32_t run_index) {
  PlacementRequest request = make_start_request(state, load, job, run_index);
  if (const Placement placement = find_placement(state, load, request); !placement.empty()) {
    start_run(state, load, job, run_index, placement);
    return;
  }
  request.may_displace = true;
  claim_placement(load, find_placement(state, load, request));
  job.runs.at(run_index).is_recovering = false;
  job.wait_reason = WaitReason::kMemory;
}

}  // namespace

bool can_start_runs(const ActiveJob& job) { return job.pause_reason.empty() && job.has_loaded_outcomes; }

bool is_ready(const ClusterState& state, const ActiveJob& job, const ActiveRun& run) {
  return can_start_runs(job) && run.attempt_id == 0 && run.pause_reason.empty() && !run.pending_outcome &&
         run.retry_at <= state.now;
}

void plan_memory(ClusterState& state, ClusterLoad& load) {
  for (ActiveJob* job : order_started_jobs(state)) {
    job->wait_reason = WaitReason::kThreads;
    for (auto& [run_index, run] : job->runs) {
      if (run.attempt_id != 0) {
        plan_attempt(state, load, {job, &run, &state.attempts.at(run.attempt_id)});
      } else if (is_ready(state, *job, run) && !run.is_requeued && job->wait_reason != WaitReason::kMemory) {
        plan_waiting_run(state, load, *job, run_index);
      }
    }
  }
}

void grant_headroom(ClusterState& state, ClusterLoad& load) {
  for (WorkerLoad& worker : load.workers) {
    const auto free_bytes =
        static_cast<double>(std::max<int64_t>(0, std::min(worker.free_bytes, worker.unclaimed_bytes)));
    for (const auto& [running, member] : worker.members) {
      if (worker.members.size() > 1) running.attempt->shared_step_index = running.run->progress.step_index;
      const double headroom = kHeadroomFraction * free_bytes / static_cast<double>(worker.members.size());
      const double limit = static_cast<double>(get_reserved_bytes(*running.attempt, *member)) + headroom;
      const bool is_close =
          std::abs(limit - static_cast<double>(member->memory_bytes)) <= kHeadroomTolerance * headroom;
      if (is_close || running.attempt->ignore_memory_estimate) continue;
      member->memory_bytes = static_cast<uint64_t>(limit);
      mark_worker_changed(state, *worker.worker);
    }
  }
}

}  // namespace paulimesh
