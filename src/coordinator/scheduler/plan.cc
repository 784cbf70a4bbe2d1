#include "coordinator/scheduler/plan.h"

#include <algorithm>
#include <numeric>

#include "coordinator/scheduler/identical_runs.h"
#include "coordinator/scheduler/time_slices.h"
#include "coordinator/state/job_lifecycle.h"

namespace paulimesh {
namespace {

constexpr double kShortRunsPerThread = 4;
// A run waits for other jobs' pilots for this fraction of its work, up to the limit.
constexpr double kPilotWaitFraction = 0.2;
constexpr double kMaxPilotWaitSeconds = 5;
constexpr double kMaxTrialDelaySeconds = 1;
constexpr uint32_t kMaxDiscardCount = 5;
constexpr double kMinComputeTimeFactor = 2;  // Of the time that an attempt took to start.

double round_for_log(double value) { return std::round(1000 * value) / 1000; }

bool is_short(const RunPlan& run) {
  const JobHistory& history = *run.job->history;
  return run.run == nullptr && history.finished_run_count > 0 &&
         std::max(history.last_run_thread_seconds, run.cost.thread_seconds) < kShortRunSeconds;
}

bool has_rejected_write(const MemberState& member) {
  return member.report && member.report->obstacle == StallCause::kFinalWrite;
}

// Whether the user has jobs with attempts, and all of those have a lower priority.
bool outranks_running_jobs(const JobPlan& job) {
  const std::vector<JobPlan*>& jobs = job.user->jobs;
  if (job.get_record().priority == jobs.back()->get_record().priority) return false;
  const auto first = std::ranges::find_if(jobs, [](const JobPlan* other) { return has_attempt(*other->job); });
  return first != jobs.end() && (*first)->get_record().priority < job.get_record().priority;
}

// Moves the user's runs that were blocked at or after `blocked_since` behind the blocked runs of the other users. The
// earlier ones keep their turn, so that the user's own later jobs cannot starve them.
void end_turn(const UserPlan& user, double blocked_since, double now) {
  for (const JobPlan* job : user.jobs) {
    if (job->history->blocked_since >= blocked_since) job->history->turn_started_at = now;
  }
}

void add_unlisted_jobs(const UserBacklog& backlog, UserPlan& user) {
  uint64_t run_count = backlog.run_count;
  double thread_seconds = backlog.thread_seconds;
  for (const JobPlan* job : user.jobs) {
    const std::optional<BacklogEntry>& entry = job->job->backlog_entry;
    run_count -= entry ? entry->run_count : 0;
    thread_seconds -= entry ? entry->thread_seconds : 0;
  }
  user.unlisted_run_count = run_count;
  user.unlisted_thread_seconds = run_count > 0 ? std::max(thread_seconds, 0.0) : 0;
  user.thread_seconds += user.unlisted_thread_seconds;
}

}  // namespace

uint32_t RunPlan::count_threads() const { return std::reduce(thread_counts.begin(), thread_counts.end()); }

int32_t RunPlan::get_priority() const { return job->get_record().priority; }

std::optional<uint32_t> RunPlan::get_fixed_count() const { return get_fixed_worker_count(job->get_record(), run); }

JobCapacity RunPlan::get_capacity(const ClusterState& state) const {
  return get_job_capacity(state, job->get_record(), run, static_cast<uint64_t>(cost.table_bytes));
}

bool RunPlan::is_spread() const {
  return attempt != nullptr && !get_fixed_count() &&
         std::ranges::count_if(attempt->members, [](const MemberState& member) { return member.share > 0; }) > 1;
}

bool RunPlan::is_paused() const {
  return !job->job->pause_reason.empty() || (run != nullptr && !run->pause_reason.empty()) ||
         (attempt == nullptr && job->has_rejected_write);
}

bool RunPlan::may_discard() const { return job->history->runs.at(index).discard_count < kMaxDiscardCount; }

double RunPlan::predict_remaining_seconds() const {
  return cost.is_known && !is_waiting_for_memory(*attempt) ? predict_seconds(cost, get_attempt_size(*attempt))
                                                           : HUGE_VAL;
}

Plan::Plan(ClusterState& cluster_state)
    : state(cluster_state), is_fair(state.options.policy == SchedulingPolicy::kFairShare) {
  std::erase_if(state.scheduler.slow_until, [&](const auto& entry) { return entry.second <= state.now; });
  workers.reserve(state.workers.size());
  for (auto& [name, worker] : state.workers) {
    worker_indices_[&worker] = workers.size();
    WorkerPlan& plan = workers.emplace_back();
    plan.worker = &worker;
    plan.is_usable = is_usable(state, worker);
    plan.is_slow = state.scheduler.slow_until.contains(name);
    plan.speed = worker.get_identity().machine_speed;
    plan.free_thread_count = plan.thread_count = worker.get_identity().thread_count;
    plan.free_bytes = plan.plannable_bytes = static_cast<double>(get_plannable_bytes(worker));
    if (plan.is_usable) cluster_size.add_worker(plan.thread_count, plan.speed);
  }
  for (const auto& [job_id, job] : state.listed_jobs) add_job(*job, state.scheduler.jobs.at(job_id));
  for (auto& [name, user] : users) {
    if (const auto backlog = state.scheduler.backlogs.find(name); backlog != state.scheduler.backlogs.end())
      add_unlisted_jobs(backlog->second, user);
    user.recent_thread_count = state.cluster.recent_thread_counts[std::string(name)];
    std::ranges::sort(user.jobs, {}, [](const JobPlan* job) {
      return std::pair(-job->get_record().priority, job->get_record().sequence_number);
    });
  }
}

void Plan::add_job(ActiveJob& job, JobHistory& history) {
  UserPlan& user = users[job.record->user];
  JobPlan& plan = jobs.emplace_back(JobPlan{&job, &history, &user, awaits_pilot(state, job, history)});
  user.jobs.push_back(&plan);
  pending_pilot_count += plan.awaits_pilot && job.pause_reason.empty();
  job.wait_reason = WaitReason::kThreads;
  for (auto& [run_index, run] : job.runs) {
    ActiveAttempt* attempt = run.attempt_id != 0 ? &state.attempts.at(run.attempt_id) : nullptr;
    plan.has_rejected_write |= attempt != nullptr && std::ranges::any_of(attempt->members, has_rejected_write);
    plan.runs.push_back(&runs.emplace_back(
        RunPlan{&plan, run_index, &run, attempt, estimate_run_cost(state, job, history, run_index)}));
  }
  plan.unlisted_run_index = find_new_run(job).value_or(job.end_run_index);
  plan.unlisted_run_count =
      job.end_run_index - std::min<size_t>(job.end_run_index, job.runs.size() + job.outcomes.size());
  const size_t new_run_count = job.listing == JobListing::kObserved ? 1 : kListedNewRunCount;
  while (plan.runs.size() < job.runs.size() + new_run_count && list_next_run(plan)) {
  }
  if (!job.pause_reason.empty()) return;
  const auto can_advance = [&](const RunPlan* run) {
    return !run->is_paused() && (run->run == nullptr || run->run->recovery.stall_reason.empty()) &&
           (run->attempt != nullptr || job.task_error.empty());
  };
  if (!plan.has_rejected_write &&
      (plan.runs.empty() ? job.task_error.empty() : std::ranges::any_of(plan.runs, can_advance)))
    user.top_priority = std::max(user.top_priority, job.record->priority);
  plan.thread_seconds = static_cast<double>(plan.unlisted_run_count) * estimate_mean_thread_seconds(history);
  if (!plan.runs.empty()) plan.thread_seconds *= plan.runs.back()->cost.coefficients[0];
  for (const RunPlan* run : plan.runs) plan.thread_seconds += predict_seconds(run->cost, {});
  user.thread_seconds += plan.thread_seconds;
}

bool Plan::list_next_run(JobPlan& job) {
  while (job.unlisted_run_index < job.job->end_run_index) {
    const uint32_t index = job.unlisted_run_index++;
    if (job.job->runs.contains(index) || job.job->outcomes.contains(index)) continue;
    if (is_computed_elsewhere(state, *job.history, index)) {
      job.job->wait_reason = WaitReason::kIdenticalRun;
      continue;
    }
    RunPlan& run = runs.emplace_back(
        RunPlan{&job, index, nullptr, nullptr, estimate_run_cost(state, *job.job, *job.history, index)});
    // Until size_runs sees it, it needs the workers of its predecessor.
    if (!job.runs.empty()) run.size.worker_count = run.min_worker_count = job.runs.back()->min_worker_count;
    job.runs.push_back(&run);
    job.unlisted_run_count -= std::min<size_t>(job.unlisted_run_count, 1);
    return true;
  }
  return false;
}

// An attempt that is being suspended keeps its threads until its step ends, without charge.
void Plan::account_members(RunPlan& run, int32_t sign) {
  const ActiveAttempt& attempt = *run.attempt;
  const bool is_spread = run.is_spread();
  const bool shares_thread = attempt.is_short && state.now < attempt.started_at + kMinTimeSliceSeconds;
  // While a disk rejects the final write, neither its member nor those that have ended compute.
  const bool is_blocked = run.run->recovery.blocked_since.has_value();
  if (run.is_running() && !is_blocked) run.job->user->run_count += sign;
  for (size_t index = 0; index < attempt.members.size(); ++index) {
    const MemberState& member = attempt.members[index];
    WorkerPlan& worker = get_worker(member.worker);
    const bool is_idle = is_blocked && member.report && (has_ended(member.report->phase) || has_rejected_write(member));
    const double thread_count =
        is_idle ? 0 : run.thread_counts[index] - (shares_thread ? 1 - 1 / kShortRunsPerThread : 0);
    worker.free_thread_count -= sign * thread_count;
    if (run.is_running()) run.job->user->thread_count += sign * thread_count;
    worker.free_bytes -= sign * get_reserved_bytes(member);
    worker.backlog_seconds += sign * member.share * run.cost.thread_seconds / worker.get_capacity();
    if (sign < 0) std::erase_if(worker.members, [&](const auto& entry) { return entry.first == &run; });
    if (sign > 0) worker.members.emplace_back(&run, index);
    if (sign < 0 && worker.owner == &run) worker.owner = nullptr;
    if (sign > 0 && worker.owner == nullptr && is_spread && member.share > 0 && !is_idle) worker.owner = &run;
  }
}

void Plan::add_attempt(RunPlan& run) {
  const bool has_whole_workers = run.is_spread() || !is_fair;
  run.thread_counts.clear();
  for (const MemberState& member : run.attempt->members) {
    const WorkerPlan& worker = get_worker(member.worker);
    double thread_count = run.is_critical ? member.share * run.size.thread_count * run.size.speed / worker.speed : 1;
    if (has_whole_workers) thread_count = worker.thread_count;
    // It has yet to finish its step.
    if (member.share == 0) thread_count = member.thread_count;
    run.thread_counts.push_back(std::lround(std::clamp(thread_count, 1.0, worker.thread_count)));
  }
  account_members(run, 1);
}

nlohmann::json Plan::describe_decision(const RunPlan& run, const Placement& placement) {
  nlohmann::json fields = nlohmann::json::object();
  if (!run.cost.is_known || run.cost.thread_seconds < kShortRunSeconds) return fields;
  fields["thread_seconds"] = round_for_log(run.cost.thread_seconds);
  fields["operator_bytes"] = std::llround(run.cost.operator_bytes);
  for (const double coefficient : run.cost.coefficients)
    fields["cost_coefficients"].push_back(round_for_log(coefficient));
  fields["makespan_seconds"] = round_for_log(makespan_seconds);
  fields["is_critical"] = run.is_critical;
  fields["planned_worker_count"] = run.size.worker_count;
  if (run.attempt != nullptr)
    fields["remaining_seconds"] = round_for_log(predict_seconds(run.cost, get_attempt_size(*run.attempt)));
  if (placement.empty()) return fields;
  const RunSize size = get_placement_size(placement, placement.size() > 1 ? HUGE_VAL : run.size.thread_count);
  fields["predicted_seconds"] = round_for_log(predict_seconds(run.cost, size));
  fields["thread_count"] = round_for_log(size.thread_count);
  fields["machine_speed"] = round_for_log(size.speed);
  return fields;
}

void Plan::start_run(RunPlan& run, const Placement& placement) {
  JobPlan& job = *run.job;
  run.attempt = &start_attempt(state, *job.job, run.index, placement, describe_decision(run, placement));
  run.attempt->is_short = placement.size() == 1 && is_short(run);
  RunHistory& history = job.history->runs[run.index];
  history.has_time_slice = is_overdue(*this, run);
  std::optional<double> blocked_since;
  if (job.history->blocked_run_index == run.index) blocked_since.swap(job.history->blocked_since);
  if (blocked_since && is_fair) end_turn(*job.user, *blocked_since, state.now);
  if (history.scheduled_at == 0) history.scheduled_at = blocked_since.value_or(state.now);
  history.was_blocked |= blocked_since.has_value();
  history.has_outgrown_memory = false;
  record_source_run(*job.job, *job.history, run.index);
  if (std::exchange(run.run, &job.job->runs.at(run.index)) == nullptr) list_next_run(job);
  run.run->table_bytes = static_cast<uint64_t>(run.cost.table_bytes);
  add_attempt(run);
  ++start_count;
}

void Plan::resize_run(RunPlan& run, const Placement& placement, const std::string& reason) {
  account_members(run, -1);
  run.run->table_bytes = static_cast<uint64_t>(run.cost.table_bytes);
  resize_attempt(state, *run.attempt, placement, reason, describe_decision(run, placement));
  add_attempt(run);
}

void Plan::suspend_run(RunPlan& run, const std::string& reason) {
  account_members(run, -1);
  suspend_attempt(state, *run.attempt, reason, describe_decision(run, {}));
  account_members(run, 1);
}

void Plan::discard_run(RunPlan& run, const std::string& reason) {
  account_members(run, -1);
  discard_attempt(state, *run.attempt, reason, describe_decision(run, {}));
  run.attempt = nullptr;
  ++run.job->history->runs[run.index].discard_count;
}

bool awaits_other_pilots(const Plan& plan, const RunPlan& run) {
  const double seconds = std::min(kPilotWaitFraction * run.cost.thread_seconds, kMaxPilotWaitSeconds);
  return plan.pending_pilot_count > 0 && !run.job->history->blocked_since &&
         plan.state.now < run.job->history->forecast_at + seconds;
}

double get_job_age_seconds(const Plan& plan, const JobPlan& job) {
  const double submitted_at = job.get_record().submitted_at;
  const double first_pass_at = plan.state.scheduler.first_pass_at.value_or(0);
  const bool awaited_leader = submitted_at < first_pass_at && first_pass_at < submitted_at + kMaxPilotWaitSeconds;
  return plan.state.now - (awaited_leader ? first_pass_at : submitted_at);
}

bool is_ready(const Plan& plan, const RunPlan& run) {
  const JobPlan& job = *run.job;
  if (run.attempt != nullptr || run.is_paused() || !job.job->has_loaded_outcomes) return false;
  if (job.get_record().has_outdated_run_count) return false;
  if (job.job->listing < (run.is_critical ? JobListing::kSized : JobListing::kScheduled)) return false;
  if (run.run != nullptr) {
    return !run.run->pending_outcome && run.run->retry_at <= plan.state.now &&
           !(run.run->is_requeued && awaits_other_pilots(plan, run));
  }
  if (is_computed_elsewhere(plan.state, *job.history, run.index)) return false;
  if (!plan.is_fair) return true;
  // One run of a job starts without a forecast, in case the job is short. In a batch, only one of each user does.
  // A pilot that takes long shows that it is not, unless the pilot itself is delayed.
  const double age_seconds = get_job_age_seconds(plan, job);
  const bool may_start =
      job.awaits_pilot && !run.cost.is_known
          ? job.job->runs.empty() && (age_seconds < kMaxTrialDelaySeconds || age_seconds > kMaxPilotWaitSeconds) &&
                (plan.pending_pilot_count == 1 || job.user->thread_count == 0 || outranks_running_jobs(job))
          : !awaits_other_pilots(plan, run);
  if (!may_start) job.job->wait_reason = WaitReason::kForecast;
  return may_start;
}

bool is_cheap_to_restart(const Plan& plan, const RunPlan& run) {
  if (!run.may_discard()) return false;
  const double max_seconds = kMinTimeSliceSeconds + kMaxPilotWaitSeconds;
  // An adopted attempt is older than its `started_at`.
  return plan.state.now < run.job->get_record().started_at.value_or(0) + max_seconds ||
         run.cost.unsaved_thread_seconds < max_seconds;
}

bool is_resuming(const Plan& plan, const RunPlan& run) {
  const ActiveAttempt& attempt = *run.attempt;
  if (!attempt.resumed_step_index || is_waiting_for_memory(attempt)) return false;
  return !attempt.steady_at || run.run->progress.step_index <= *attempt.resumed_step_index ||
         plan.state.now < *attempt.steady_at + kMinComputeTimeFactor * (*attempt.steady_at - attempt.started_at);
}

std::tuple<double, uint64_t, uint32_t> get_start_order(const RunPlan* run) {
  const JobRecord& record = run->job->get_record();
  return {record.started_at.value_or(HUGE_VAL), record.sequence_number, run->index};
}

double get_reserved_bytes(const MemberState& member) {
  if (member.report && has_ended(member.report->phase)) return 0;
  return static_cast<double>(std::max(member.memory_bytes, member.report ? member.report->reserved_memory_bytes : 0));
}

RunSize get_placement_size(const Placement& placement, double max_thread_count) {
  RunSize size{0, 0, 0};
  for (const Assignment& assignment : placement) {
    const WorkerIdentity& identity = assignment.worker->get_identity();
    size.add_worker(identity.thread_count, identity.machine_speed);
  }
  size.thread_count = std::min(size.thread_count, max_thread_count);
  return size;
}

}  // namespace paulimesh
