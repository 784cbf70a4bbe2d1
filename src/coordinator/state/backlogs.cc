#include "coordinator/state/backlogs.h"

#include <algorithm>

namespace paulimesh {

void add_to_backlog(ClusterState& state, ActiveJob& job, const BacklogEntry& entry) {
  job.backlog_entry = entry;
  UserBacklog& backlog = state.scheduler.backlogs[job.record->user];
  backlog.jobs[entry.order] = &job;
  if (entry.awaits_pilot) backlog.pilot_jobs[entry.order] = &job;
  if (entry.longest_run_seconds > 0) backlog.jobs_by_size[{-entry.longest_run_seconds, entry.order}] = &job;
  backlog.thread_seconds += entry.thread_seconds;
  backlog.run_count += entry.run_count;
}

void remove_from_backlog(ClusterState& state, ActiveJob& job) {
  list_job(state, job, JobListing::kObserved);
  const std::optional<BacklogEntry> entry = std::exchange(job.backlog_entry, std::nullopt);
  if (!entry) return;
  UserBacklog& backlog = state.scheduler.backlogs.at(job.record->user);
  backlog.jobs.erase(entry->order);
  backlog.pilot_jobs.erase(entry->order);
  backlog.jobs_by_size.erase({-entry->longest_run_seconds, entry->order});
  backlog.thread_seconds -= entry->thread_seconds;
  backlog.run_count -= entry->run_count;
  if (backlog.jobs.empty()) state.scheduler.backlogs.erase(job.record->user);
}

void list_job(ClusterState& state, ActiveJob& job, JobListing listing) {
  if (job.listing == JobListing::kUnlisted) state.listed_jobs.try_emplace(job.record->id, &job);
  job.listing = std::max(job.listing, listing);
}

}  // namespace paulimesh
