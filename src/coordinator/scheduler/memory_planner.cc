#include "coordinator/scheduler/memory_planner.h"

#include <algorithm>
#include <cmath>

#include "coordinator/scheduler/placement.h"
#include "coordinator/state/capacity.h"

namespace paulimesh {
namespace {

constexpr double kHeadroomFraction = 0.75;
// Memory limits and shares that would change by less than this part stay as they are.
constexpr double kChangeTolerance = 0.1;

// A job's precedence is its start time, or just before that of the jobs with a lower priority whose users have a higher
// usage. It is set once, so that the order stays fixed; a user whose job waits loses usage, and is passed no more.
void set_precedence(const ClusterState& state, JobPlan& job, const std::vector<JobPlan*>& jobs) {
  const JobRecord& record = job.get_record();
  double precedence = record.started_at.value_or(state.now);
  for (const JobPlan* other : jobs) {
    if (other->get_record().priority < record.priority &&
        other->user->recent_thread_count > job.user->recent_thread_count + kUsageResolution) {
      const double time = other->history->precedence.value_or(other->get_record().started_at.value_or(state.now));
      precedence = std::min(precedence, std::nextafter(time, 0));
    }
  }
  job.history->precedence = precedence;
  job.history->precedence_priority = record.priority;
}

// A user's jobs exchange their positions in the order of precedence by priority.
std::vector<JobPlan*> order_started_jobs(Plan& plan) {
  std::vector<JobPlan*> jobs;
  for (JobPlan& job : plan.jobs) {
    if (!job.runs.empty()) jobs.push_back(&job);
  }
  for (JobPlan* job : jobs) {
    if (!job->history->precedence || job->history->precedence_priority != job->get_record().priority) {
      set_precedence(plan.state, *job, jobs);
    }
  }
  std::ranges::sort(jobs, {},
                    [](auto* job) { return std::pair(job->history->precedence, job->get_record().sequence_number); });
  std::map<const UserPlan*, std::multimap<int32_t, JobPlan*, std::greater<>>> user_jobs;
  for (JobPlan* job : jobs) user_jobs[job->user].emplace(job->get_record().priority, job);
  for (JobPlan*& job : jobs) {
    auto& queue = user_jobs[job->user];
    job = queue.extract(queue.begin()).mapped();
  }
  return jobs;
}

int64_t get_needed_bytes(Plan& plan, const RunPlan& run, const MemberState& member) {
  const int64_t reserved_bytes = get_reserved_bytes(*run.attempt, member);
  if (!has_entered_epoch(*run.attempt, member) || has_ended(member.report->phase)) return reserved_bytes;
  const double min_bytes = std::min(member.share * static_cast<double>(run.run->min_memory_bytes),
                                    static_cast<double>(get_plannable_bytes(*member.worker)));
  // The engine's cache is used but not required. It is dropped for the run's own growth, and not for another's.
  const bool is_shared = plan.get_worker(member.worker).members.size() > 1;
  return std::max({is_shared ? reserved_bytes : 0, static_cast<int64_t>(member.report->required_memory_bytes),
                   static_cast<int64_t>(min_bytes)});
}

// Claims `bytes`, and raises the member's limit to it if that much is free. Returns whether it is.
bool claim_memory(Plan& plan, const RunPlan& run, MemberState& member, int64_t bytes) {
  WorkerPlan& worker = plan.get_worker(member.worker);
  worker.unclaimed_bytes -= bytes;
  if (run.is_spread() && member.share > 0 && worker.claimant == nullptr) worker.claimant = &run;
  const int64_t reserved_bytes = get_reserved_bytes(*run.attempt, member);
  if (bytes > reserved_bytes && bytes - reserved_bytes > worker.free_bytes) return false;
  if (static_cast<uint64_t>(bytes) > member.memory_bytes) {
    member.memory_bytes = bytes;
    mark_worker_changed(plan.state, *member.worker);
  }
  worker.free_bytes -= std::max<int64_t>(0, bytes - reserved_bytes);
  return true;
}

void claim_workers(Plan& plan, const RunPlan& run, const Placement& placement) {
  if (placement.size() == 1 || run.job->get_record().settings.worker_count) return;
  for (const Assignment& assignment : placement) plan.get_worker(assignment.worker).claimant = &run;
}

void claim_placement(Plan& plan, const RunPlan& run, const Placement& placement) {
  claim_workers(plan, run, placement);
  for (const Assignment& assignment : placement) {
    plan.get_worker(assignment.worker).unclaimed_bytes -= static_cast<int64_t>(assignment.memory_bytes);
  }
}

bool is_same_placement(const ActiveAttempt& attempt, const Placement& placement, bool ignores_shares) {
  std::map<const WorkerState*, double> shares;
  for (const MemberState& member : attempt.members) shares[member.worker] = member.share;
  return placement.size() == shares.size() && std::ranges::all_of(placement, [&](const Assignment& assignment) {
           const double share = shares[assignment.worker];
           return share > 0 && (ignores_shares || std::abs(assignment.share / share - 1) < kChangeTolerance);
         });
}

// The attempt has the best placement that there is, and its estimate still exceeds it. If no earlier run shares its
// workers, it gets them whole and tries the step.
void claim_whole_workers(Plan& plan, const RunPlan& run) {
  ActiveAttempt& attempt = *run.attempt;
  const bool is_first = std::ranges::all_of(attempt.members, [&](const MemberState& member) {
    return plan.get_worker(member.worker).unclaimed_bytes == get_plannable_bytes(*member.worker);
  });
  if (!is_first) return suspend_attempt(plan.state, attempt, "for lack of memory");
  bool is_granted = true;
  for (MemberState& member : attempt.members) {
    const WorkerPlan& worker = plan.get_worker(member.worker);
    is_granted &= claim_memory(plan, run, member, worker.unclaimed_bytes) || worker.members.size() == 1;
  }
  if (std::exchange(attempt.ignore_memory_estimate, is_granted) != is_granted)
    mark_members_changed(plan.state, attempt);
}

// `has_outgrown` tells that the run would not fit its workers even if it had them to itself.
void relocate_attempt(Plan& plan, RunPlan& run, bool has_outgrown) {
  ActiveAttempt& attempt = *run.attempt;
  const JobCapacity capacity = get_job_capacity(plan.state, run.job->get_record());
  PlacementRequest request = make_resize_request(run);
  request.memory_bytes = 0;
  for (const MemberState& member : attempt.members) request.memory_bytes += get_needed_bytes(plan, run, member);
  request.memory_bytes = std::min(request.memory_bytes, capacity.memory_bytes);
  const bool is_draining = std::ranges::any_of(
      attempt.members, [&](const MemberState& member) { return !plan.get_worker(member.worker).is_usable; });
  request.worker_count = std::max(request.worker_count, run.worker_count);
  // If the same workers did not suffice after a resize at this step, more are needed.
  const bool was_resized = attempt.resized_step_index == run.run->progress.step_index;
  if (has_outgrown || was_resized) {
    // The forecast has failed, so the remaining resizes must be able to reach the whole cluster.
    const uint32_t resize_count = kMaxResizeCount - std::min(attempt.plan->resize_count, kMaxResizeCount);
    request.worker_count = std::max({request.worker_count, static_cast<uint32_t>(attempt.members.size() + 1),
                                     get_min_growth(attempt, capacity.worker_count, resize_count)});
  }
  request.worker_count = std::min(request.worker_count, capacity.worker_count);
  for (const bool may_displace : {false, true}) {
    request.may_displace = may_displace;
    const Placement placement = find_placement(plan, request);
    if (placement.empty() || is_same_placement(attempt, placement, was_resized)) continue;
    // Otherwise the claim makes later runs give way, and a later pass finds the memory free.
    if (!may_displace) plan.resize_run(run, placement, is_draining ? "drain" : "memory");
    return claim_placement(plan, run, placement);
  }
  if (is_draining || attempt.members.size() < capacity.worker_count) {
    return suspend_attempt(plan.state, attempt, is_draining ? "to leave a worker" : "for lack of memory");
  }
  claim_whole_workers(plan, run);
}

void plan_attempt(Plan& plan, RunPlan& run) {
  ActiveAttempt& attempt = *run.attempt;
  if (attempt.directive == Directive::kSuspend) return;
  bool fits = true;
  bool has_outgrown = false;
  for (const MemberState& member : attempt.members) {
    const WorkerPlan& worker = plan.get_worker(member.worker);
    const int64_t bytes = get_needed_bytes(plan, run, member);
    fits &= !member.worker->record.is_draining && bytes <= worker.unclaimed_bytes &&
            (worker.claimant == nullptr || !run.is_spread());
    has_outgrown |= bytes > get_plannable_bytes(*member.worker);
  }
  if (!fits && is_steady(attempt)) return relocate_attempt(plan, run, has_outgrown);
  for (MemberState& member : attempt.members) {
    const int64_t unclaimed_bytes = std::max<int64_t>(plan.get_worker(member.worker).unclaimed_bytes, 0);
    claim_memory(plan, run, member, std::min(get_needed_bytes(plan, run, member), unclaimed_bytes));
  }
  if (std::exchange(attempt.ignore_memory_estimate, false)) mark_members_changed(plan.state, attempt);
}

void plan_waiting_run(Plan& plan, RunPlan& run) {
  PlacementRequest request = make_start_request(plan, run);
  if (const Placement placement = find_placement(plan, request); !placement.empty()) {
    plan.start_run(run, placement);
    return claim_workers(plan, run, placement);
  }
  request.may_displace = true;
  claim_placement(plan, run, find_placement(plan, request));
  run.run->is_recovering = false;
  run.job->job->wait_reason = WaitReason::kMemory;
}

}  // namespace

void plan_memory(Plan& plan) {
  for (const JobPlan* job : order_started_jobs(plan)) {
    for (RunPlan* run : job->runs) {
      if (run->attempt != nullptr) {
        plan_attempt(plan, *run);
      } else if (is_ready(plan.state, *run) && !run->run->is_requeued && job->job->wait_reason != WaitReason::kMemory) {
        plan_waiting_run(plan, *run);
      }
    }
  }
}

void grant_headroom(Plan& plan) {
  for (const WorkerPlan& worker : plan.workers) {
    const auto free_bytes =
        static_cast<double>(std::max<int64_t>(0, std::min(worker.free_bytes, worker.unclaimed_bytes)));
    const double headroom =
        kHeadroomFraction * free_bytes / static_cast<double>(std::max<size_t>(worker.members.size(), 1));
    for (const auto& [run, member_index] : worker.members) {
      ActiveAttempt& attempt = *run->attempt;
      MemberState& member = attempt.members[member_index];
      if (worker.members.size() > 1) attempt.shared_step_index = run->run->progress.step_index;
      const double limit = static_cast<double>(get_reserved_bytes(attempt, member)) + headroom;
      const bool is_close =
          std::abs(limit - static_cast<double>(member.memory_bytes)) <= 2 * kChangeTolerance * headroom;
      if (is_close || attempt.ignore_memory_estimate) continue;
      member.memory_bytes = static_cast<uint64_t>(limit);
      mark_worker_changed(plan.state, *worker.worker);
    }
  }
}

}  // namespace paulimesh
