#include "coordinator/state/attempts.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/series_states.h"
#include "coordinator/state/unique_numbers.h"

namespace paulimesh {
namespace {

// Makes the attempt's members those of `plan`, and keeps what is known of the present ones.
void apply_plan(ClusterState& state, ActiveAttempt& attempt, AttemptPlan plan) {
  std::map<const WorkerState*, MemberState> previous_members;
  for (MemberState& member : attempt.members) {
    member.worker->attempt_ids.erase(plan.attempt_id);
    previous_members[member.worker] = std::move(member);
  }
  attempt.members.clear();
  for (const Member& planned : plan.members) {
    const auto worker = state.workers.find(planned.worker.name);
    if (worker == state.workers.end()) {
      if (planned.share > 0) attempt.lost_worker = planned.worker.name;
      continue;
    }
    MemberState& member = attempt.members.emplace_back(std::move(previous_members[&worker->second]));
    member.worker = &worker->second;
    member.share = planned.share;
    member.is_joining = planned.is_joining;
    member.worker->attempt_ids.insert(plan.attempt_id);
  }
  attempt.plan = std::make_shared<const AttemptPlan>(std::move(plan));
  attempt.epoch_started_at = state.now;
  attempt.ignore_memory_estimate = false;
  mark_members_changed(state, attempt);
}

// Starts an epoch with the attempt's present members, in their order, followed by the new ones of `placement`.
void apply_placement(ClusterState& state, ActiveAttempt& attempt, AttemptPlan plan, const Placement& placement) {
  std::map<const WorkerState*, Assignment> assignments;
  double total_share = 0;
  for (const Assignment& assignment : placement) {
    assignments[assignment.worker] = assignment;
    total_share += assignment.share;
  }
  plan.members.clear();
  for (const MemberState& member : attempt.members) {
    const auto assignment = assignments.find(member.worker);
    const double share = assignment == assignments.end() ? 0 : assignment->second.share / total_share;
    plan.members.push_back({member.worker->get_identity().worker, share, false});
  }
  for (const Assignment& assignment : placement) {
    if (assignment.worker->attempt_ids.contains(plan.attempt_id)) continue;
    plan.members.push_back(
        {assignment.worker->get_identity().worker, assignment.share / total_share, !attempt.members.empty()});
  }
  apply_plan(state, attempt, std::move(plan));
  for (MemberState& member : attempt.members) {
    member.memory_bytes = std::max(member.memory_bytes, assignments[member.worker].memory_bytes);
  }
}

// Rank i restores about the i-th part of the term files, so it should be a worker that has that file on its disk.
void order_by_held_files(Placement& placement, const CheckpointSource& checkpoint) {
  std::map<std::string_view, Assignment> unranked;
  for (const Assignment& assignment : placement) unranked[assignment.worker->get_name()] = assignment;
  std::ranges::fill(placement, Assignment());
  for (size_t holder_index = 0; holder_index < 2; ++holder_index) {
    for (size_t rank = 0; rank < placement.size(); ++rank) {
      const auto& holders = checkpoint.term_files[rank * checkpoint.term_files.size() / placement.size()].holders;
      if (placement[rank].worker != nullptr || holder_index >= holders.size()) continue;
      if (const auto node = unranked.extract(holders[holder_index].name)) placement[rank] = node.mapped();
    }
  }
  for (Assignment& assignment : placement) {
    if (assignment.worker == nullptr) assignment = unranked.extract(unranked.begin()).mapped();
  }
}

void add_attempt_event(ClusterState& state, std::string name, const ActiveAttempt& attempt, nlohmann::json fields) {
  const AttemptPlan& plan = *attempt.plan;
  const auto worker_count = std::ranges::count_if(plan.members, [](const Member& member) { return member.share > 0; });
  fields.update({{"job", plan.job_id}, {"run", plan.run_index}, {"epoch", plan.epoch}, {"worker_count", worker_count}});
  fields["last_worker"] = plan.members.back().worker.name;
  add_event(state, std::move(name), std::move(fields));
}

}  // namespace

ActiveAttempt& start_attempt(ClusterState& state, ActiveJob& job, uint32_t run_index, Placement placement,
                             nlohmann::json fields) {
  JobRecord& record = *job.record;
  ActiveRun& run = job.runs[run_index];
  AttemptPlan plan;
  plan.attempt_id = plan.epoch = run.attempt_id = create_unique_number(state);
  plan.job_id = record.id;
  plan.job_revision = record.revision;
  plan.run_index = run_index;
  plan.file_prefix = make_file_name(state, record.id, fmt::format("{:x}-", plan.attempt_id));
  plan.refusal = run.refusal;
  plan.has_uniform_map = run.fallbacks.has_uniform_map;
  plan.failure_interval_seconds = run.recovery.failure_interval_seconds;
  const CheckpointRecord* checkpoint =
      run.fallbacks.ignores_checkpoint ? nullptr : find_latest_checkpoint(state, job, run_index);
  if (checkpoint != nullptr && checkpoint->is_series_state && run.pending_checkpoint) {
    // The pending state may still be lost, and the members then restore the committed layer.
    plan.series_state = locate_file(state, checkpoint->files.front());
    checkpoint = find_checkpoint(state, record.id, run_index);
  }
  if (checkpoint != nullptr && !checkpoint->is_series_state) {
    plan.checkpoint = locate_checkpoint(state, *checkpoint);
    order_by_held_files(placement, *plan.checkpoint);
  } else if (!plan.series_state || plan.series_state->holders.empty()) {
    plan.series_state = locate_series_state(state, record, run_index);
  }
  if (run.refusal) {
    plan.stop_step_index = run.refusal->step_index;
  } else if (run.fallbacks.stop_step_index > (checkpoint != nullptr ? checkpoint->step_index : 0)) {
    plan.stop_step_index = run.fallbacks.stop_step_index;
  }
  ActiveAttempt& attempt = state.attempts[plan.attempt_id];
  attempt.started_at = state.now;
  if (run.is_requeued) attempt.resumed_step_index = checkpoint != nullptr ? checkpoint->step_index : 0;
  apply_placement(state, attempt, std::move(plan), placement);
  run.is_requeued = run.is_recovering = false;
  if (!std::exchange(record.is_computing, true)) {
    record.started_at = record.started_at.value_or(state.now);
    store_job(state, record);
  }
  if (attempt.plan->has_uniform_map) fields["has_uniform_map"] = true;
  fields["layer"] = checkpoint != nullptr ? checkpoint->layer : 0;
  add_attempt_event(state, "attempt_started", attempt, std::move(fields));
  return attempt;
}

void resize_attempt(ClusterState& state, ActiveAttempt& attempt, const Placement& placement, const std::string& reason,
                    nlohmann::json fields) {
  AttemptPlan plan = *attempt.plan;
  plan.epoch = create_unique_number(state);
  plan.checkpoint.reset();
  plan.series_state.reset();
  ++plan.resize_count;
  attempt.resized_step_index = get_run(state, attempt).progress.step_index;
  apply_placement(state, attempt, std::move(plan), placement);
  fields["reason"] = reason;
  add_attempt_event(state, "attempt_resized", attempt, std::move(fields));
}

void suspend_attempt(ClusterState& state, ActiveAttempt& attempt, const std::string& reason, nlohmann::json fields) {
  attempt.directive = Directive::kSuspend;
  ActiveRun& run = get_run(state, attempt);
  run.message = "suspended " + reason;
  run.is_requeued = true;
  mark_members_changed(state, attempt);
  fields["reason"] = reason;
  add_attempt_event(state, "attempt_suspended", attempt, std::move(fields));
}

void discard_attempt(ClusterState& state, const ActiveAttempt& attempt, const std::string& reason,
                     nlohmann::json fields) {
  fields.update({{"reason", reason}, {"age_seconds", std::round(state.now - attempt.started_at)}});
  add_attempt_event(state, "attempt_discarded", attempt, std::move(fields));
  const ActiveJob& job = state.active_jobs.at(attempt.plan->job_id);
  ActiveRun& run = get_run(state, attempt);
  remove_attempt(state, std::exchange(run.attempt_id, 0));
  run.is_requeued = true;
  run.waiting_since = state.now;
  job.record->is_computing = has_attempt(job);
  store_job(state, *job.record);
}

void remove_attempt(ClusterState& state, uint64_t attempt_id) {
  auto node = state.attempts.extract(attempt_id);
  if (node.empty()) return;
  for (MemberState& member : node.mapped().members) {
    member.worker->attempt_ids.erase(attempt_id);
    if (!member.report || !has_ended(member.report->phase))
      member.worker->removed_attempt_jobs[attempt_id] = node.mapped().plan->job_id;
  }
  mark_members_changed(state, node.mapped());
  state.jobs_with_changed_files.insert(node.mapped().plan->job_id);
}

void remove_member(ClusterState& state, ActiveAttempt& attempt, const WorkerState& worker) {
  MemberState* member = find_member(attempt, worker);
  member->worker->attempt_ids.erase(attempt.plan->attempt_id);
  mark_worker_changed(state, *member->worker);
  attempt.members.erase(attempt.members.begin() + (member - attempt.members.data()));
}

void adopt_attempt(ClusterState& state, WorkerState& worker, const AttemptOrder& order) {
  const AttemptPlan& plan = order.plan;
  const auto job = state.active_jobs.find(plan.job_id);
  if (job == state.active_jobs.end() || job->second.record->revision != plan.job_revision ||
      plan.run_index >= job->second.end_run_index || job->second.outcomes.contains(plan.run_index) ||
      plan.members.empty()) {
    return;
  }
  ActiveRun& run = job->second.runs[plan.run_index];
  if (run.attempt_id > plan.attempt_id) return;
  if (run.attempt_id < plan.attempt_id) remove_attempt(state, run.attempt_id);
  run.attempt_id = plan.attempt_id;
  run.refusal = plan.refusal;
  run.fallbacks.has_uniform_map = plan.has_uniform_map;
  run.is_requeued = false;
  ActiveAttempt& attempt = state.attempts[plan.attempt_id];
  if (!attempt.plan || attempt.plan->epoch < plan.epoch) {
    attempt.started_at = state.now;
    apply_plan(state, attempt, plan);
  }
  attempt.is_short = order.is_short;
  attempt.saves_early = order.saves_early;
  if (order.directive == Directive::kSuspend) attempt.directive = order.directive;
  if (const CheckpointRecord* checkpoint = find_checkpoint(state, plan.job_id, plan.run_index)) {
    for (const FileReference& file : checkpoint->files) attempt.reported_files.insert(file.name);
  }
  if (MemberState* member = find_member(attempt, worker)) {
    member->thread_count = order.thread_count;
    member->memory_bytes = order.memory_bytes;
  }
}

void mark_members_changed(ClusterState& state, ActiveAttempt& attempt) {
  for (MemberState& member : attempt.members) mark_worker_changed(state, *member.worker);
}

MemberState* find_member(ActiveAttempt& attempt, const WorkerState& worker) {
  const auto member = std::ranges::find(attempt.members, &worker, &MemberState::worker);
  return member == attempt.members.end() ? nullptr : &*member;
}

ActiveRun& get_run(ClusterState& state, const ActiveAttempt& attempt) {
  return state.active_jobs.at(attempt.plan->job_id).runs.at(attempt.plan->run_index);
}

bool has_entered_epoch(const ActiveAttempt& attempt, const MemberState& member) {
  return member.report && member.report->epoch == attempt.plan->epoch &&
         member.report->phase != AttemptPhase::kStarting;
}

bool has_completed_resize(const ActiveAttempt& attempt) {
  return std::ranges::all_of(attempt.members, [&](const MemberState& member) {
    return member.share == 0 || has_entered_epoch(attempt, member);
  });
}

bool is_steady(const ActiveAttempt& attempt) {
  return attempt.directive == Directive::kRun && std::ranges::all_of(attempt.members, [&](const MemberState& member) {
           return member.share > 0 && has_entered_epoch(attempt, member) && !has_ended(member.report->phase);
         });
}

bool has_attempt(const ActiveJob& job) {
  return std::ranges::any_of(job.runs, [](const auto& entry) { return entry.second.attempt_id != 0; });
}

bool is_waiting_for_memory(const ActiveAttempt& attempt) {
  return std::ranges::any_of(attempt.members, [](const MemberState& member) {
    return member.report && member.report->phase == AttemptPhase::kWaitingForMemory;
  });
}

}  // namespace paulimesh
