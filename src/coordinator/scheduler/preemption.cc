#include "coordinator/scheduler/preemption.h"

#include <algorithm>

#include "coordinator/scheduler/work_estimates.h"

namespace paulimesh {
namespace {

// While runs end more often than this, the user with the least usage gets a thread soon without any of this file.
constexpr double kExtraRunDelaySeconds = 0.1;
constexpr double kSuspensionDelaySeconds = 1;
constexpr double kMinTimeSliceSeconds = 3;
constexpr double kMinRemainingSeconds = 5;  // A run that ends sooner is suspended only for a light user.
constexpr double kUsageMargin = 1.25;
constexpr double kLowUsage = 0.1;
constexpr double kSmallJobWork = 0.15;  // Such a job delays the others on a full worker less than it would wait.

// Each user's turn visits all running attempts, so the fields that it compares are stored contiguously.
struct Candidate {
  RunningAttempt running;
  UserAccount* owner = nullptr;
  int32_t priority = 0;
};

class Preemptor {
 public:
  Preemptor(ClusterState& state, ClusterLoad& load, ThreadAllocator& allocator)
      : state_(state), load_(load), allocator_(allocator) {
    for (const RunningAttempt& running : allocator.list_attempts()) candidates_.push_back(make_candidate(running));
  }

  // Serves the user's first job that lacks a thread.
  void serve_user(UserAccount& user) {
    for (ActiveJob* job : user.jobs) {
      for (auto& [run_index, run] : job->runs) {
        if (run.attempt_id != 0 && suspend_run_for(user, *job, run)) return;
      }
      if (allocator_.find_next_run(*job)) return start_run(user, *job);
    }
  }

 private:
  static bool has_low_usage(const UserAccount& user) { return user.get_usage() < kLowUsage; }

  [[nodiscard]] bool has_waited(double seconds) const { return state_.now >= state_.fair_start_at + seconds; }

  Candidate make_candidate(const RunningAttempt& running) {
    return {running, &allocator_.get_user(*running.job), running.job->record->priority};
  }

  static bool is_outranked(const Candidate& candidate, const UserAccount& user, const ActiveJob& job) {
    if (candidate.owner == &user) return candidate.priority < job.record->priority;
    return user.get_usage() + (user.thread_count == 0 ? 1 : kUsageMargin) < candidate.owner->get_usage();
  }

  bool may_suspend(const Candidate& candidate, const UserAccount& user, const ActiveJob& job) {
    const RunningAttempt& running = candidate.running;
    const ActiveAttempt& attempt = *running.attempt;
    if (!is_outranked(candidate, user, job) || attempt.is_critical ||
        state_.now < attempt.started_at + kMinTimeSliceSeconds || !is_steady(attempt)) {
      return false;
    }
    const UserAccount& owner = *candidate.owner;
    if (&owner != &user && !has_waited(kSuspensionDelaySeconds)) return false;
    if (has_low_usage(user)) return true;
    // Without a higher priority, the margin in runs keeps two users from suspending each other's runs in turn.
    return (candidate.priority < job.record->priority || owner.run_count > user.thread_count + 1) &&
           (running.run->progress.step_seconds == 0 || get_remaining_seconds(*running.run) > kMinRemainingSeconds);
  }

  // Keeps in `victim` the run with the lowest priority, and then with the smallest checkpoint.
  void consider_victim(const Candidate& candidate, const UserAccount& user, const ActiveJob& job,
                       std::optional<RunningAttempt>& victim) {
    const auto get_rank = [](const RunningAttempt& item) {
      return std::pair(item.job->record->priority, item.run->progress.term_count);
    };
    if (may_suspend(candidate, user, job) && (!victim || get_rank(candidate.running) < get_rank(*victim)))
      victim = candidate.running;
  }

  void suspend_run(const RunningAttempt& victim) {
    suspend_attempt(state_, *victim.attempt, "for another job's turn");
    victim.run->is_requeued = true;
    UserAccount& owner = allocator_.get_user(*victim.job);
    --owner.thread_count;
    --owner.run_count;
  }

  // Suspends a run on the worker of `run`, if `run` could use its thread. The next pass assigns that thread.
  bool suspend_run_for(const UserAccount& user, const ActiveJob& job, const ActiveRun& run) {
    const ActiveAttempt& attempt = state_.attempts.at(run.attempt_id);
    if (attempt.members.size() != 1 || allocator_.get_thread_count(attempt) + 1 > get_efficient_thread_count(run) ||
        !is_steady(attempt) || get_remaining_seconds(run) < kMinRemainingSeconds) {
      return false;
    }
    std::optional<RunningAttempt> victim;
    for (const auto& [running, member] : load_.get_load(attempt.members.front().worker).members)
      consider_victim(make_candidate(running), user, job, victim);
    if (victim) suspend_run(*victim);
    return victim.has_value();
  }

  void start_run(const UserAccount& user, ActiveJob& job) {
    const bool is_small_job = has_forecast(job) && estimate_job_work(job) < kSmallJobWork;
    if (is_small_job && user.thread_count == 0 && allocator_.start_next_run(job, 2)) return;
    const bool is_turn_overdue = user.thread_count == 0 && has_waited(kExtraRunDelaySeconds);
    const bool has_priority = job.runs.empty() && job.record->priority > user.jobs.back()->record->priority;
    const auto justifies_extra_run = [&](const Candidate& candidate) {
      return (candidate.owner == &user ? has_priority : is_turn_overdue) && is_outranked(candidate, user, job);
    };
    if ((is_turn_overdue || has_priority) && std::ranges::any_of(candidates_, justifies_extra_run) &&
        allocator_.start_next_run(job, 1)) {
      return;
    }
    if (job.wait_reason == WaitReason::kMemory || state_.now < job.waiting_since + kSuspensionDelaySeconds) return;
    std::optional<RunningAttempt> victim;
    for (const Candidate& candidate : candidates_) consider_victim(candidate, user, job, victim);
    // The new run does not wait for the victim's save.
    if (victim && allocator_.start_next_run(job, 2 + static_cast<int32_t>(has_low_usage(user)))) suspend_run(*victim);
  }

  ClusterState& state_;
  ClusterLoad& load_;
  ThreadAllocator& allocator_;
  std::vector<Candidate> candidates_;
};

}  // namespace

void preempt_runs(ClusterState& state, ClusterLoad& load, ThreadAllocator& allocator,
                  const std::vector<UserAccount*>& users) {
  Preemptor preemptor(state, load, allocator);
  for (UserAccount* user : users) preemptor.serve_user(*user);
}

}  // namespace paulimesh
