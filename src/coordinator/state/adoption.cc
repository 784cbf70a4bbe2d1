#include "coordinator/state/adoption.h"

#include <algorithm>

#include "coordinator/state/attempts.h"

namespace paulimesh {
namespace {

// Whether `member`, which has reported nothing, only lacks its first order for the attempt.
bool awaits_order(const ActiveAttempt& attempt, const MemberState& member) {
  const bool is_new = member.is_joining || attempt.plan->epoch == attempt.plan->attempt_id;
  return is_new && member.worker->is_up && std::ranges::none_of(attempt.members, [&](const MemberState& other) {
           return has_entered_epoch(attempt, other);
         });
}

// Whether a member has ended in the epoch before the last resize, so that no other can join.
bool has_ended_before_resize(const ActiveAttempt& attempt) {
  return std::ranges::any_of(attempt.members, [&](const MemberState& member) {
    return member.report && has_ended(member.report->phase) && member.report->epoch < attempt.plan->epoch;
  });
}

void resolve_attempt(ClusterState& state, ActiveAttempt& attempt) {
  std::vector<const WorkerState*> departed_workers;
  for (const MemberState& member : attempt.members) {
    if (member.report) continue;
    // The previous leader may have removed the attempt, and given the worker to another run.
    const bool is_obsolete = awaits_order(attempt, member) && has_ended_before_resize(attempt);
    if (is_obsolete || (member.share == 0 && has_completed_resize(attempt))) {
      // Until the resize is complete, a leaving member holds terms.
      departed_workers.push_back(member.worker);
    } else if (!awaits_order(attempt, member)) {
      attempt.lost_worker = member.worker->get_name();
    }
  }
  for (const WorkerState* worker : departed_workers) remove_member(state, attempt, *worker);
}

}  // namespace

void resolve_adopted_attempts(ClusterState& state) {
  for (auto& [attempt_id, attempt] : state.attempts) resolve_attempt(state, attempt);
  for (auto& [job_id, job] : state.active_jobs) {
    if (!job.record->is_computing || has_attempt(job)) continue;
    for (auto& [run_index, run] : job.runs) run.is_recovering = true;
    // Otherwise the job was between two attempts.
    if (!state.has_lost_worker) continue;
    job.record->is_computing = false;
    ++job.record->recovery_count;
    store_job(state, *job.record);
    add_event(state, "recovery_started", {{"job", job_id}, {"reason", "no worker reported the job to the new leader"}});
  }
}

}  // namespace paulimesh
