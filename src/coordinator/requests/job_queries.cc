#include "coordinator/requests/job_queries.h"

#include <algorithm>
#include <span>

#include "coordinator/state/lost_data.h"
#include "coordinator/state/request_error.h"

namespace paulimesh {
namespace {

constexpr double kLoadTimeoutSeconds = 5;

// Returns the newest matching jobs, and one more if there is one.
std::vector<const JobEntry*> select_jobs(ClusterState& state, const JobFilter& filter) {
  std::vector<const JobEntry*> jobs;
  const auto is_match = [&](const JobRecord& record) {
    if (!filter.search.matches_job(record)) return false;
    if (filter.requires_lost_data && find_lost_data(state, record).is_empty()) return false;
    return !filter.state || (is_active(*filter.state) ? get_job_state(state, record) : record.state) == *filter.state;
  };
  if (filter.is_active_only) {
    for (const auto& [job_id, job] : state.active_jobs) {
      const JobRecord& record = *job.record;
      if (record.sequence_number < filter.before && (!filter.user || record.user == *filter.user) && is_match(record)) {
        jobs.push_back(&state.jobs.at(job_id));
      }
    }
    std::ranges::sort(jobs, std::greater(), [](const JobEntry* job) { return job->record.sequence_number; });
    jobs.resize(std::min(jobs.size(), filter.limit + 1));
    return jobs;
  }
  if (filter.user && !state.jobs_by_user.contains(*filter.user)) return jobs;
  const auto& index = filter.user ? state.jobs_by_user.at(*filter.user) : state.jobs_by_sequence;
  for (auto entry = std::reverse_iterator(index.lower_bound(filter.before));
       entry != index.rend() && jobs.size() <= filter.limit; ++entry) {
    if (is_match(entry->second->record)) jobs.push_back(entry->second);
  }
  return jobs;
}

}  // namespace

JobStatus get_durable_status(SharedState::Lock& state, const JobEntry& job) {
  JobStatus status = build_job_status(*state, job.record);
  state.wait_until_durable(job.write_count);
  return status;
}

void wait_for_adoption(SharedState::Lock& state) {
  if (!state.wait_for_commit(kLoadTimeoutSeconds, [&] { return !state->adoption_deadline; })) {
    throw RequestError(RequestErrorKind::kUnavailable, "a new leader is waiting for the workers to report");
  }
}

void wait_for_outcomes(SharedState::Lock& state, const std::string& job_id) {
  const auto has_outcomes = [&] {
    const auto job = state->active_jobs.find(job_id);
    return job == state->active_jobs.end() || job->second.has_loaded_outcomes;
  };
  if (!state.wait_for_commit(kLoadTimeoutSeconds, has_outcomes)) {
    throw RequestError(RequestErrorKind::kUnavailable, "the leader is loading the job's finished runs");
  }
}

JobStatus read_job_status(Leader& leader, const Principal& principal, const std::string& job_id, double wait_seconds) {
  auto state = leader.get_shared_state().lock_as_leader();
  get_accessible_job(*state, principal, job_id);
  // Until then, a new leader would report finished runs as unfinished.
  wait_for_outcomes(state, job_id);
  if (wait_seconds > 0) state.wait_for_commit(wait_seconds, [&] { return !state->active_jobs.contains(job_id); });
  leader.get_shared_state().check_lease();
  return get_durable_status(state, get_accessible_job(*state, principal, job_id));
}

JobPage list_jobs(Leader& leader, const JobFilter& filter) {
  auto state = leader.get_shared_state().lock_as_leader();
  if (!state.wait_for_commit(kLoadTimeoutSeconds,
                             [&] { return filter.is_active_only || state->has_loaded_finished_jobs; })) {
    throw RequestError(RequestErrorKind::kUnavailable, "the leader is loading the finished jobs");
  }
  if (filter.requires_lost_data) wait_for_adoption(state);
  const std::vector<const JobEntry*> jobs = select_jobs(*state, filter);
  JobPage page;
  if (jobs.size() > filter.limit) page.next_before = jobs[filter.limit - 1]->record.sequence_number;
  uint64_t write_count = 0;
  for (const JobEntry* job : std::span(jobs).first(std::min(jobs.size(), filter.limit))) {
    page.jobs.push_back(build_job_status(*state, job->record));
    write_count = std::max(write_count, job->write_count);
  }
  state.wait_until_durable(write_count);
  return page;
}

}  // namespace paulimesh
