#include "coordinator/scheduler/backlog_listing.h"

#include <algorithm>

#include "coordinator/scheduler/plan.h"
#include "coordinator/state/backlogs.h"
#include "coordinator/state/pausing.h"

namespace paulimesh {
namespace {

// The users with backlogs divide each of these equally.
constexpr size_t kScheduledRunCount = 768;
constexpr size_t kPilotJobCount = 128;
constexpr size_t kLongJobCount = 128;
constexpr size_t kRefreshedJobCount = 512;
constexpr size_t kMinCountPerUser = 4;
// Of the makespan. It is below the fraction at which a run becomes critical, since the entries have no calibration.
constexpr double kListedRunFraction = 0.125;

size_t divide_among_users(const ClusterState& state, size_t count) {
  return std::max(count / state.scheduler.backlogs.size(), kMinCountPerUser);
}

bool is_fair(const ClusterState& state) { return state.options.policy == SchedulingPolicy::kFairShare; }

const JobHistory& get_current_history(const ClusterState& state, const JobRecord& record) {
  static const JobHistory new_history;
  const auto history = state.scheduler.jobs.find(record.id);
  const bool is_current = history != state.scheduler.jobs.end() && history->second.revision == record.revision;
  return is_current ? history->second : new_history;
}

// Whether the job waits only for its turn. One that waits for anything else must not hide the jobs behind it.
bool belongs_in_backlog(const ClusterState& state, const ActiveJob& job) {
  const JobRecord& record = *job.record;
  return !record.started_at && job.runs.empty() && job.has_loaded_outcomes && !record.has_outdated_run_count &&
         job.crashes.step_indices.empty() && job.wait_reason != WaitReason::kIdenticalRun &&
         job.wait_reason != WaitReason::kMemory && find_job_pause_reason(state, job).empty();
}

BacklogEntry make_backlog_entry(const ClusterState& state, const ActiveJob& job) {
  const JobRecord& record = *job.record;
  const JobHistory& history = get_current_history(state, record);
  BacklogEntry entry{.order = {is_fair(state) ? -record.priority : 0, record.sequence_number},
                     .run_count = job.end_run_index,
                     .thread_seconds = job.end_run_index * estimate_mean_thread_seconds(history),
                     .awaits_pilot = awaits_pilot(state, job, history)};
  if (!history.forecast) return entry;
  for (const TruncationForecast& truncation : history.forecast->truncations)
    entry.longest_run_seconds = std::max(entry.longest_run_seconds, truncation.largest_run.thread_seconds);
  return entry;
}

void list_backlog_front(ClusterState& state, const UserBacklog& backlog) {
  const size_t max_run_count =
      state.active_jobs.size() <= kMaxFullyListedJobCount ? SIZE_MAX : divide_among_users(state, kScheduledRunCount);
  size_t run_count = 0;
  for (auto entry = backlog.jobs.begin(); entry != backlog.jobs.end() && run_count < max_run_count; ++entry) {
    run_count += std::min<size_t>(entry->second->end_run_index, kListedNewRunCount);
    list_job(state, *entry->second, JobListing::kScheduled);
  }
  size_t job_count = divide_among_users(state, kPilotJobCount);
  for (const auto& [order, job] : backlog.pilot_jobs) {
    if (job_count-- == 0) break;
    list_job(state, *job, JobListing::kObserved);
  }
  job_count = divide_among_users(state, kLongJobCount);
  for (const auto& [size_order, job] : backlog.jobs_by_size) {
    if (job_count-- == 0 || -size_order.first < kListedRunFraction * state.scheduler.makespan_seconds) break;
    list_job(state, *job, JobListing::kSized);
  }
}

}  // namespace

void update_listed_jobs(ClusterState& state) {
  for (const auto& [job_id, job] : state.listed_jobs) {
    if (!belongs_in_backlog(state, *job)) {
      remove_from_backlog(state, *job);
      job->listing = JobListing::kScheduled;
      continue;
    }
    if (job->backlog_entry && job->backlog_entry->awaits_pilot && get_current_history(state, *job->record).forecast)
      remove_from_backlog(state, *job);
    if (!job->backlog_entry) add_to_backlog(state, *job, make_backlog_entry(state, *job));
    // The scheduler has to take a new job's digests.
    job->listing = job->run_digests.empty() ? JobListing::kUnlisted : JobListing::kObserved;
  }
  for (const auto& [user, backlog] : state.scheduler.backlogs) list_backlog_front(state, backlog);
  std::erase_if(state.listed_jobs, [](const auto& entry) { return entry.second->listing == JobListing::kUnlisted; });
}

void refresh_backlog(ClusterState& state, UserBacklog& backlog,
                     const std::function<double(double thread_seconds)>& predict_wait_seconds) {
  const std::string no_workers = describe_lack_of_workers(state);
  auto entry = backlog.jobs.lower_bound(backlog.refresh_cursor);
  for (size_t count = divide_among_users(state, kRefreshedJobCount); count > 0 && entry != backlog.jobs.end();
       --count) {
    ActiveJob& job = *(entry++)->second;
    if (!job.backlog_entry) continue;
    backlog.refreshed_thread_seconds += job.backlog_entry->thread_seconds;
    if (job.listing == JobListing::kScheduled) continue;
    job.pause_reason = no_workers.empty() ? find_job_pause_reason(state, job) : no_workers;
    job.wait_reason = is_fair(state) ? WaitReason::kThreads : WaitReason::kEarlierJobs;
    job.estimated_end_at.reset();
    if (job.pause_reason.empty() && job.backlog_entry->longest_run_seconds > 0)
      job.estimated_end_at = state.now + predict_wait_seconds(backlog.refreshed_thread_seconds);
  }
  backlog.refresh_cursor = entry != backlog.jobs.end() ? entry->first : kFirstQueueOrder;
  if (entry == backlog.jobs.end()) backlog.refreshed_thread_seconds = 0;
}

}  // namespace paulimesh
