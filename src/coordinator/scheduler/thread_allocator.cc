#include "coordinator/scheduler/thread_allocator.h"

#include <algorithm>

#include "coordinator/scheduler/memory_planner.h"
#include "coordinator/scheduler/work_estimates.h"
#include "coordinator/state/job_lifecycle.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxStartCountPerPass = 512;
constexpr int32_t kThreadsPerExtraRun = 4;
// A user with this many runs waiting for memory starts no more, since each would only add a checkpoint.
constexpr size_t kMaxMemoryWaitCount = 4;
// A short run would leave its thread idle for much of the time, while the leader learns of its end and sends the next.
constexpr double kShortRunWork = 0.15;
constexpr size_t kShortRunsPerThread = 4;
constexpr double kShortRunTimeoutSeconds = 3;  // After it, a run that was expected to be short gets its own thread.

bool has_short_runs(const ActiveJob& job) {
  return job.last_run_work && *job.last_run_work < kShortRunWork && estimate_max_new_run_work(job) < kShortRunWork;
}

}  // namespace

std::map<std::string_view, std::vector<ActiveJob*>> group_jobs_by_user(ClusterState& state) {
  std::map<std::string_view, std::vector<ActiveJob*>> jobs_by_user;
  for (ActiveJob* job : state.planned_jobs) jobs_by_user[job->record->user].push_back(job);
  for (auto& [name, jobs] : jobs_by_user) {
    std::ranges::sort(jobs, {},
                      [](auto* job) { return std::pair(-job->record->priority, job->record->sequence_number); });
  }
  return jobs_by_user;
}

ThreadAllocator::ThreadAllocator(ClusterState& state, ClusterLoad& load) : state_(state), load_(load) {
  for (auto& [name, jobs] : group_jobs_by_user(state)) {
    users_[name] = {std::move(jobs), state.cluster.recent_thread_counts[std::string(name)]};
  }
  for (WorkerLoad& worker : load.workers) enter_members(worker);
}

// An attempt that is being suspended holds no thread, and neither do the short runs of a thread that is not full.
void ThreadAllocator::enter_members(WorkerLoad& worker) {
  for (const auto& [running, member] : worker.members) {
    const ActiveAttempt& attempt = *running.attempt;
    const bool is_short = attempt.is_short && state_.now < attempt.started_at + kShortRunTimeoutSeconds;
    if (attempt.directive == Directive::kSuspend ||
        (is_short && ++short_run_counts_[{worker.worker, running.job}] % kShortRunsPerThread != 0)) {
      ++worker.free_thread_count;
    } else {
      ++get_user(*running.job).thread_count;
      ++get_user(*running.job).run_count;
    }
  }
}

std::vector<RunningAttempt> ThreadAllocator::list_attempts() const {
  std::vector<RunningAttempt> attempts;
  for (const WorkerLoad& worker : load_.workers) {
    for (const auto& [running, member] : worker.members) {
      if (member == running.attempt->members.data()) attempts.push_back(running);
    }
  }
  return attempts;
}

uint32_t ThreadAllocator::get_thread_count(const MemberState& member) const {
  const auto extra_count = extra_thread_counts_.find(&member);
  return 1 + (extra_count == extra_thread_counts_.end() ? 0 : extra_count->second);
}

uint32_t ThreadAllocator::get_thread_count(const ActiveAttempt& attempt) const {
  uint32_t thread_count = 0;
  for (const MemberState& member : attempt.members) thread_count += get_thread_count(member);
  return thread_count;
}

bool ThreadAllocator::has_free_thread() {
  // Free threads only become fewer during a pass.
  for (; full_worker_count_ < load_.workers.size(); ++full_worker_count_) {
    const WorkerLoad& worker = load_.workers[full_worker_count_];
    if (worker.is_usable && worker.free_thread_count > 0) return true;
  }
  return false;
}

std::optional<uint32_t> ThreadAllocator::find_next_run(ActiveJob& job) const {
  if (!can_start_runs(job)) return std::nullopt;
  for (const auto& [run_index, run] : job.runs) {
    if (run.attempt_id != 0 || run.pending_outcome || !run.pause_reason.empty()) continue;
    // A run that has started goes before the new ones.
    return run.is_requeued && is_ready(state_, job, run) ? std::optional(run_index) : std::nullopt;
  }
  return find_new_run(job);
}

std::optional<RunningAttempt> ThreadAllocator::start_next_run(ActiveJob& job, int32_t extra_run_limit) {
  const std::optional<uint32_t> run_index = find_next_run(job);
  if (!run_index || start_count_ >= kMaxStartCountPerPass) return std::nullopt;
  UserAccount& user = get_user(job);
  const PlacementRequest request = make_start_request(state_, load_, job, *run_index);
  const Placement placement =
      user.memory_wait_count >= kMaxMemoryWaitCount ? Placement() : find_placement(state_, load_, request);
  const bool has_thread = std::ranges::any_of(placement, [&](const Assignment& assignment) {
    const auto thread_count = static_cast<int64_t>(assignment.worker->get_identity().thread_count);
    const int64_t extra_count = extra_run_limit * ((thread_count + kThreadsPerExtraRun - 1) / kThreadsPerExtraRun);
    const WorkerLoad& worker = load_.get_load(assignment.worker);
    return has_thread_for(worker, request) || worker.free_thread_count + extra_count > 0;
  });
  if (!has_thread) {
    // It is this run's turn, so from now on the memory planner reserves memory for it.
    if (placement.empty() && job.runs.contains(*run_index)) job.runs.at(*run_index).is_requeued = false;
    // With a limit of 0 a thread is free somewhere, but not the memory beside it.
    job.wait_reason = placement.empty() || extra_run_limit == 0 ? WaitReason::kMemory : WaitReason::kThreads;
    return std::nullopt;
  }
  const bool is_short = placement.size() == 1 && !job.runs.contains(*run_index) && has_short_runs(job);
  const RunningAttempt running = start_run(state_, load_, job, *run_index, placement);
  user.thread_count += placement.size();
  ++user.run_count;
  ++start_count_;
  if (is_short) fill_thread_with_short_runs(running, placement);
  return running;
}

void ThreadAllocator::fill_thread_with_short_runs(const RunningAttempt& first, const Placement& placement) {
  WorkerLoad& worker = load_.get_load(placement.front().worker);
  size_t& count = short_run_counts_[{worker.worker, first.job}];
  first.attempt->is_short = true;
  for (++count; count % kShortRunsPerThread != 0; ++count) {
    const std::optional<uint32_t> run_index = find_new_run(*first.job);
    if (!run_index ||
        std::cmp_less(std::min(worker.free_bytes, worker.unclaimed_bytes), placement.front().memory_bytes))
      return;
    start_run(state_, load_, *first.job, *run_index, placement).attempt->is_short = true;
    ++worker.free_thread_count;
  }
}

// Members advance in lock-step, so they gain threads together, in proportion to their workers' sizes.
bool ThreadAllocator::add_threads(const RunningAttempt& running) {
  const ActiveAttempt& attempt = *running.attempt;
  if (attempt.directive == Directive::kSuspend) return false;
  const auto get_fraction = [&](const MemberState& member) {
    return static_cast<double>(get_thread_count(member)) / member.worker->get_identity().thread_count;
  };
  const double min_fraction = get_fraction(*std::ranges::min_element(attempt.members, {}, get_fraction));
  std::vector<const MemberState*> members;
  for (const MemberState& member : attempt.members) {
    if (get_fraction(member) > min_fraction) continue;
    if (load_.get_load(member.worker).free_thread_count <= 0) return false;
    members.push_back(&member);
  }
  for (const MemberState* member : members) {
    ++extra_thread_counts_[member];
    --load_.get_load(member->worker).free_thread_count;
    ++get_user(*running.job).thread_count;
  }
  return true;
}

}  // namespace paulimesh
