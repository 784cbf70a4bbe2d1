#include "coordinator/scheduler/plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include <fmt/format.h>

#include "coordinator/scheduler/identical_runs.h"
#include "coordinator/state/capacity.h"
#include "coordinator/state/job_lifecycle.h"

namespace paulimesh {
namespace {

bool is_on_leader_host(const ClusterState& state, const WorkerState& worker) {
  const std::string_view address = worker.get_identity().worker.address;
  return state.options.leader_url.find(fmt::format("//{}", address.substr(0, address.rfind(':') + 1))) !=
         std::string::npos;
}

bool can_start_runs(const ActiveJob& job) { return job.pause_reason.empty() && job.has_loaded_outcomes; }

}  // namespace

uint32_t RunPlan::count_threads() const { return std::reduce(thread_counts.begin(), thread_counts.end()); }

bool RunPlan::is_spread() const {
  return attempt != nullptr && !job->get_record().settings.worker_count &&
         std::ranges::count_if(attempt->members, [](const MemberState& member) { return member.share > 0; }) > 1;
}

Plan::Plan(ClusterState& cluster_state) : state(cluster_state) {
  std::erase_if(state.scheduler.slow_until, [&](const auto& entry) { return entry.second <= state.now; });
  workers.reserve(state.workers.size());
  for (auto& [name, worker] : state.workers) {
    worker_indices_[&worker] = workers.size();
    WorkerPlan& plan = workers.emplace_back();
    plan.worker = &worker;
    plan.is_usable = is_usable(state, worker);
    plan.is_slow = state.scheduler.slow_until.contains(name);
    plan.has_leader = is_on_leader_host(state, worker);
    plan.free_bytes = plan.unclaimed_bytes = get_plannable_bytes(worker);
    plan.free_thread_count = plan.thread_count = static_cast<int32_t>(worker.get_identity().thread_count);
    if (!plan.is_usable) continue;
    ++worker_count;
    thread_count += plan.thread_count;
    plannable_bytes += static_cast<double>(plan.free_bytes);
  }
  // Both maps have the same keys.
  auto history = state.scheduler.jobs.begin();
  for (auto& [job_id, job] : state.active_jobs) add_job(job, (history++)->second);
  for (auto& [name, user] : users) {
    user.recent_thread_count = state.cluster.recent_thread_counts[std::string(name)];
    std::ranges::sort(user.jobs, {}, [](const JobPlan* job) {
      return std::pair(-job->get_record().priority, job->get_record().sequence_number);
    });
  }
}

void Plan::add_job(ActiveJob& job, JobHistory& history) {
  UserPlan& user = users[job.record->user];
  JobPlan& plan = jobs.emplace_back(JobPlan{&job, &history, &user});
  user.jobs.push_back(&plan);
  plan.new_run_count = job.end_run_index - std::min<size_t>(job.end_run_index, job.runs.size() + job.outcomes.size());
  for (auto& [run_index, run] : job.runs) {
    ActiveAttempt* attempt = run.attempt_id != 0 ? &state.attempts.at(run.attempt_id) : nullptr;
    plan.runs.push_back(
        &runs.emplace_back(RunPlan{&plan, run_index, &run, attempt, estimate_run_cost(history, run_index, &run)}));
    plan.thread_seconds += plan.runs.back()->cost.thread_seconds;
  }
  job.wait_reason = WaitReason::kThreads;
  update_next_run(plan);
  if (plan.next_run != nullptr && plan.new_run_count > 0) {
    plan.thread_seconds += plan.next_run->cost.thread_seconds +
                           static_cast<double>(plan.new_run_count - 1) * estimate_mean_run_seconds(history);
  }
}

void Plan::update_next_run(JobPlan& job) {
  const std::optional<uint32_t> first_index = find_new_run(*job.job);
  const std::optional<uint32_t> index =
      first_index ? skip_identical_runs(state, *job.job, *job.history, *first_index) : std::nullopt;
  if (first_index && !index) job.job->wait_reason = WaitReason::kIdenticalRun;
  if (job.next_run != nullptr && job.next_run->index == index) return;
  const uint32_t count = job.next_run != nullptr ? job.next_run->required_worker_count : 1;
  job.next_run = nullptr;
  if (!index) return;
  // Until the next pass plans it, it needs the workers of its predecessor.
  job.next_run = &runs.emplace_back(
      RunPlan{&job, *index, nullptr, nullptr, estimate_run_cost(*job.history, *index, nullptr), count, count, count});
}

void Plan::account_members(RunPlan& run, int32_t sign) {
  const bool is_spread = run.is_spread();
  for (const MemberState& member : run.attempt->members) {
    WorkerPlan& worker = get_worker(member.worker);
    worker.free_bytes -= sign * get_reserved_bytes(*run.attempt, member);
    worker.free_thread_count -= sign;
    worker.reserved_thread_count += sign * get_reserved_thread_count(run, member);
    worker.backlog_seconds += sign * member.share * run.cost.thread_seconds / worker.thread_count;
    worker.peak_bytes += sign * member.share * run.cost.peak_bytes;
    if (sign < 0) std::erase_if(worker.members, [&](const auto& entry) { return entry.first == &run; });
    if (sign > 0) worker.members.emplace_back(&run, &member - run.attempt->members.data());
    if (is_spread && member.share > 0) worker.owner = sign > 0 ? &run : nullptr;
  }
}

void Plan::add_attempt(RunPlan& run) {
  run.thread_counts.assign(run.attempt->members.size(), 1);
  account_members(run, 1);
}

void Plan::start_run(RunPlan& run, const Placement& placement) {
  JobPlan& job = *run.job;
  run.attempt = &start_attempt(state, *job.job, run.index, placement);
  run.run = &job.job->runs.at(run.index);
  job.history->runs.try_emplace(run.index);
  add_attempt(run);
  for (const Assignment& assignment : placement) {
    get_worker(assignment.worker).unclaimed_bytes -= static_cast<int64_t>(assignment.memory_bytes);
  }
  record_source_run(state, *job.job, *job.history, run.index);
  if (&run != job.next_run) return;
  job.runs.push_back(&run);
  --job.new_run_count;
  update_next_run(job);
}

void Plan::resize_run(RunPlan& run, const Placement& placement, const std::string& reason) {
  account_members(run, -1);
  resize_attempt(state, *run.attempt, placement, reason);
  add_attempt(run);
}

void Plan::requeue_run(RunPlan& run, const std::string& reason) {
  suspend_attempt(state, *run.attempt, reason);
  run.run->is_requeued = true;
}

bool is_ready(const ClusterState& state, const RunPlan& run) {
  if (!can_start_runs(*run.job->job) || run.attempt != nullptr) return false;
  return run.run == nullptr ||
         (run.run->pause_reason.empty() && !run.run->pending_outcome && run.run->retry_at <= state.now);
}

int64_t get_reserved_bytes(const ActiveAttempt& attempt, const MemberState& member) {
  const uint64_t used_bytes = member.report ? member.report->memory_bytes : 0;
  if (member.report && has_ended(member.report->phase)) return 0;
  const uint64_t expected_bytes = has_entered_epoch(attempt, member)
                                      ? std::min(member.report->required_memory_bytes, member.memory_bytes)
                                      : member.planned_memory_bytes;
  return static_cast<int64_t>(std::max(used_bytes, expected_bytes));
}

double get_reserved_thread_count(const RunPlan& run, const MemberState& member) {
  const double thread_count = member.worker->get_identity().thread_count;
  const double part = std::ceil(run.quota * member.share);
  // One other thread on one worker delays all members, so a spread run gets whole workers unless that is far too much.
  return run.is_spread() && 3 * part >= 2 * thread_count ? thread_count : std::min(part, thread_count);
}

}  // namespace paulimesh
