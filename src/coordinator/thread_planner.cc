#include "coordinator/thread_planner.h"

#include <algorithm>
#include <cmath>
#include <queue>

#include "coordinator/job_lifecycle.h"
#include "coordinator/memory_planner.h"

namespace paulimesh {
namespace {

constexpr double kUsageTimeConstantSeconds = 60;
constexpr double kUsageResolution = 0.25;  // Smaller differences in usage move no threads.
constexpr size_t kMaxStartCountPerPass = 512;
constexpr int32_t kThreadsPerExtraRun = 4;  // A full worker takes one more run for this many threads.
constexpr double kShortRunSeconds = 0.05;
constexpr size_t kPrefetchCount = 3;
constexpr double kLightUsage = 0.1;
constexpr double kPreemptionDelaySeconds = 1;
constexpr double kMinTimeSliceSeconds = 3;
// A user with this many runs waiting for memory starts no more, since each would only add a checkpoint.
constexpr size_t kMaxMemoryWaitCount = 4;

struct UserQueue {
  std::vector<ActiveJob*> jobs;  // By priority, then by submission.
  double recent_thread_count = 0;
  uint32_t thread_count = 0;
  size_t job_index = 0;  // The earlier jobs, and the earlier runs of this one, cannot use another thread.
  uint32_t run_index = 0;
  size_t memory_wait_count = 0;

  [[nodiscard]] double get_usage() const {
    return thread_count + std::floor(recent_thread_count / kUsageResolution) * kUsageResolution;
  }
};

class ThreadPlanner {
 public:
  ThreadPlanner(ClusterState& state, ClusterLoad& load) : state_(state), load_(load) {
    for (auto& [job_id, job] : state.active_jobs) users_[job.record->user].jobs.push_back(&job);
    for (auto& [name, user] : users_) {
      std::ranges::sort(user.jobs, {},
                        [](auto* job) { return std::pair(-job->record->priority, job->record->sequence_number); });
      user.recent_thread_count = state.recent_thread_counts[std::string(name)];
    }
    for (WorkerLoad& worker : load.workers) {
      for (const auto& [running, member] : worker.members) {
        if (running.attempt->prefetched_until > state.now) {
          ++worker.free_thread_count;
        } else {
          ++users_[running.job->record->user].thread_count;
        }
      }
    }
  }

  // The user with the least usage gets the next thread, until no user can use one efficiently.
  void share_threads() {
    std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue;
    for (auto& [name, user] : users_) queue.push(make_entry(user));
    while (!queue.empty() && has_free_thread()) {
      UserQueue& user = *std::get<UserQueue*>(queue.top());
      queue.pop();
      if (assign_thread(user)) queue.push(make_entry(user));
    }
  }

  // When every thread has its own run, a user who is well below another's usage still starts one, and the operating
  // system shares the cores. At the limit of that, a light user's run takes the place of a heavy user's.
  void start_urgent_runs() {
    if (has_free_thread()) return;
    std::vector<QueueEntry> entries;
    entries.reserve(users_.size());
    for (auto& [name, user] : users_) entries.push_back(make_entry(user));
    std::ranges::sort(entries);
    std::vector<RunningAttempt> attempts = list_attempts();
    for (const QueueEntry& entry : entries) start_urgent_run(*std::get<UserQueue*>(entry), attempts);
  }

  void start_first_run() {
    ActiveJob* first_job = nullptr;
    bool is_busy = !list_attempts().empty();
    for (auto& [job_id, job] : state_.active_jobs) {
      is_busy |=
          !job.runs.empty() && job.runs.begin()->second.is_recovering && job.runs.begin()->second.pause_reason.empty();
      if (job.runs.empty()) job.wait_reason = WaitReason::kEarlierJobs;
      if (find_next_run(job) &&
          (first_job == nullptr || job.record->sequence_number < first_job->record->sequence_number)) {
        first_job = &job;
      }
    }
    if (first_job != nullptr && !is_busy) {
      start_next_run(users_[first_job->record->user], *first_job, 0);
    }
  }

  // Threads that would idle go to the members with the most terms for each thread.
  void distribute_spare_threads() {
    for (WorkerLoad& worker : load_.workers) {
      worker.spare_thread_count = worker.free_thread_count;
      for (; worker.free_thread_count > 0 && !worker.members.empty(); --worker.free_thread_count) {
        const auto& [running, member] = *std::ranges::max_element(worker.members, {}, [&](const auto& entry) {
          const auto term_count = static_cast<double>(entry.first.run->progress.term_count + 1);
          return term_count * std::max(entry.second->share, 0.01) / get_thread_count(*entry.second);
        });
        ++extra_thread_counts_[member];
      }
    }
  }

  void apply_thread_counts() {
    for (WorkerLoad& worker : load_.workers) {
      for (const auto& [running, member] : worker.members) {
        const uint32_t thread_count = get_thread_count(*member);
        if (std::exchange(member->thread_count, thread_count) != thread_count)
          mark_worker_changed(state_, *worker.worker);
      }
    }
    const double weight = 1 - std::exp((state_.updated_at - state_.now) / kUsageTimeConstantSeconds);
    for (auto& [name, recent_count] : state_.recent_thread_counts) {
      const auto user = users_.find(name);
      recent_count += weight * ((user == users_.end() ? 0 : user->second.thread_count) - recent_count);
    }
  }

 private:
  using QueueEntry = std::tuple<double, double, uint64_t, UserQueue*>;

  static QueueEntry make_entry(UserQueue& user) {
    const double tie_breaker = std::min(user.recent_thread_count, kUsageResolution);
    return {user.get_usage(), tie_breaker, user.jobs.front()->record->sequence_number, &user};
  }

  uint32_t get_thread_count(const MemberState& member) {
    const auto extra_count = extra_thread_counts_.find(&member);
    return 1 + (extra_count == extra_thread_counts_.end() ? 0 : extra_count->second);
  }

  bool has_free_thread() {
    // Free threads only become fewer during a pass.
    for (; full_worker_count_ < load_.workers.size(); ++full_worker_count_) {
      const WorkerLoad& worker = load_.workers[full_worker_count_];
      if (worker.is_usable && worker.free_thread_count > 0) return true;
    }
    return false;
  }

  std::vector<RunningAttempt> list_attempts() {
    std::vector<RunningAttempt> attempts;
    for (const WorkerLoad& worker : load_.workers) {
      for (const auto& [running, member] : worker.members) {
        if (member == running.attempt->members.data()) attempts.push_back(running);
      }
    }
    return attempts;
  }

  std::optional<uint32_t> find_next_run(ActiveJob& job) {
    if (!can_start_runs(job)) return std::nullopt;
    for (const auto& [run_index, run] : job.runs) {
      if (run.attempt_id != 0 || run.pending_outcome || !run.pause_reason.empty()) continue;
      // A run that has started goes before the new ones.
      return run.awaits_turn && is_ready(state_, job, run) ? std::optional(run_index) : std::nullopt;
    }
    return find_new_run(job);
  }

  // Members advance in lock-step, so they gain threads together, in proportion to their workers' sizes.
  bool add_threads(UserQueue& user, const ActiveRun& run) {
    const ActiveAttempt& attempt = state_.attempts.at(run.attempt_id);
    uint32_t thread_count = 0;
    double fraction = 1;
    for (const MemberState& member : attempt.members) {
      thread_count += get_thread_count(member);
      fraction = std::min(fraction, get_thread_fraction(member));
    }
    if (thread_count + 1 > get_efficient_thread_count(run)) return false;
    std::vector<const MemberState*> members;
    for (const MemberState& member : attempt.members) {
      if (get_thread_fraction(member) > fraction) continue;
      if (load_.get_load(member.worker).free_thread_count <= 0) return false;
      members.push_back(&member);
    }
    for (const MemberState* member : members) {
      ++extra_thread_counts_[member];
      --load_.get_load(member->worker).free_thread_count;
      ++user.thread_count;
    }
    return true;
  }

  double get_thread_fraction(const MemberState& member) {
    return static_cast<double>(get_thread_count(member)) / member.worker->get_identity().thread_count;
  }

  // Starts the job's next run, unless that would leave a worker with more than `extra_run_limit` runs for each
  // kThreadsPerExtraRun threads beyond its thread count.
  bool start_next_run(UserQueue& user, ActiveJob& job, int32_t extra_run_limit) {
    const std::optional<uint32_t> run_index = find_next_run(job);
    if (!run_index || start_count_ >= kMaxStartCountPerPass) return false;
    const Placement placement = user.memory_wait_count >= kMaxMemoryWaitCount
                                    ? Placement()
                                    : find_placement(state_, load_, make_start_request(state_, load_, job, *run_index));
    const bool has_thread = std::ranges::any_of(placement, [&](const Assignment& assignment) {
      const auto thread_count = static_cast<int64_t>(assignment.worker->get_identity().thread_count);
      const int64_t extra_count = extra_run_limit * ((thread_count + kThreadsPerExtraRun - 1) / kThreadsPerExtraRun);
      return load_.get_load(assignment.worker).free_thread_count + extra_count > 0;
    });
    if (!has_thread) {
      // It is this run's turn, so from now on the memory planner reserves memory for it.
      if (placement.empty() && job.runs.contains(*run_index)) job.runs.at(*run_index).awaits_turn = false;
      // With a limit of 0 a thread is free somewhere, but not the memory beside it.
      job.wait_reason = placement.empty() || extra_run_limit == 0 ? WaitReason::kMemory : WaitReason::kThreads;
      return false;
    }
    start_run(state_, load_, job, *run_index, placement);
    user.thread_count += placement.size();
    ++start_count_;
    if (placement.size() == 1) prefetch_runs(job, placement);
    return true;
  }

  // A run that is shorter than a round trip to the leader would leave its thread idle most of the time.
  void prefetch_runs(ActiveJob& job, const Placement& placement) {
    if (!job.last_run_seconds || job.last_run_seconds > kShortRunSeconds) return;
    WorkerLoad& worker = load_.get_load(placement.front().worker);
    const size_t max_member_count = (kPrefetchCount + 1) * worker.worker->get_identity().thread_count;
    for (size_t count = 0; count < kPrefetchCount && worker.members.size() < max_member_count; ++count) {
      const std::optional<uint32_t> run_index = find_new_run(job);
      if (!run_index ||
          std::cmp_less(std::min(worker.free_bytes, worker.unclaimed_bytes), placement.front().memory_bytes))
        return;
      start_run(state_, load_, job, *run_index, placement).attempt->prefetched_until =
          state_.now + 2 * kShortRunSeconds;
      ++worker.free_thread_count;
    }
  }

  bool assign_thread(UserQueue& user) {
    for (; user.job_index < user.jobs.size(); ++user.job_index, user.run_index = 0) {
      ActiveJob& job = *user.jobs[user.job_index];
      for (auto run = job.runs.lower_bound(user.run_index); run != job.runs.end(); ++run) {
        user.run_index = run->first;
        if (run->second.attempt_id != 0 && add_threads(user, run->second)) return true;
      }
      if (job.runs.empty()) job.wait_reason = WaitReason::kThreads;
      if (start_next_run(user, job, 0)) return true;
      if (job.wait_reason == WaitReason::kMemory) ++user.memory_wait_count;
    }
    return false;
  }

  void start_urgent_run(UserQueue& user, const std::vector<RunningAttempt>& attempts) {
    const auto job = std::ranges::find_if(user.jobs, [&](ActiveJob* item) { return find_next_run(*item).has_value(); });
    if (job == user.jobs.end()) return;
    const JobRecord& record = *(*job)->record;
    const auto is_outranked = [&](const RunningAttempt& running) {
      const JobRecord& other = *running.job->record;
      if (other.user == record.user) return other.priority < record.priority;
      const UserQueue& other_user = users_[other.user];
      return user.thread_count + user.recent_thread_count + 1 <
             other_user.thread_count + other_user.recent_thread_count;
    };
    if (std::ranges::none_of(attempts, is_outranked) || start_next_run(user, **job, 1)) return;
    if ((*job)->wait_reason == WaitReason::kMemory || state_.now < (*job)->waiting_since + kPreemptionDelaySeconds)
      return;
    const bool is_light = user.thread_count == 0 && user.recent_thread_count < kLightUsage;
    const RunningAttempt* victim = nullptr;
    for (const RunningAttempt& running : attempts) {
      const bool may_preempt = is_light || running.job->record->user == record.user;
      if (may_preempt && is_outranked(running) && is_steady(*running.attempt) &&
          state_.now > running.attempt->started_at + kMinTimeSliceSeconds &&
          (victim == nullptr || running.run->progress.term_count < victim->run->progress.term_count)) {
        victim = &running;
      }
    }
    // The new run does not wait for the victim's save.
    if (victim == nullptr || !start_next_run(user, **job, 2 + static_cast<int32_t>(is_light))) return;
    suspend_attempt(state_, *victim->attempt, "for another job's turn");
    victim->run->awaits_turn = true;
  }

  ClusterState& state_;
  ClusterLoad& load_;
  std::map<std::string_view, UserQueue> users_;
  std::unordered_map<const MemberState*, uint32_t> extra_thread_counts_;
  size_t full_worker_count_ = 0;
  size_t start_count_ = 0;
};

}  // namespace

void plan_threads(ClusterState& state, ClusterLoad& load) {
  ThreadPlanner planner(state, load);
  if (state.options.policy == SchedulingPolicy::kFirstInFirstOut) {
    planner.start_first_run();
  } else {
    planner.share_threads();
    planner.start_urgent_runs();
  }
  planner.distribute_spare_threads();
  planner.apply_thread_counts();
}

}  // namespace paulimesh
