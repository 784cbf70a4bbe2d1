#include "coordinator/requests/job_queries.h"

#include <algorithm>
#include <span>

#include <fmt/format.h>

#include "coordinator/requests/request_error.h"
#include "coordinator/runtime/job_tasks.h"
#include "coordinator/state/checkpoints.h"

namespace paulimesh {
namespace {

constexpr double kLoadTimeoutSeconds = 5;

JobRecord read_durable_record(Leader& leader, const Principal& principal, const std::string& job_id) {
  auto state = leader.get_shared_state().lock_as_leader();
  const JobEntry& job = get_accessible_job(*state, principal, job_id);
  JobRecord record = job.record;
  state.wait_until_durable(job.write_count);
  return record;
}

// Returns the newest matching jobs, and one more if there is one.
std::vector<const JobEntry*> select_jobs(ClusterState& state, const JobFilter& filter) {
  std::vector<const JobEntry*> jobs;
  const auto is_match = [&](const JobRecord& record) {
    if (!filter.search.matches_job(record)) return false;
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

JobStatus read_job_status(Leader& leader, const Principal& principal, const std::string& job_id, double wait_seconds) {
  auto state = leader.get_shared_state().lock_as_leader();
  get_accessible_job(*state, principal, job_id);
  // Until then, a new leader would report finished runs as unfinished.
  const auto has_outcomes = [&] {
    const auto job = state->active_jobs.find(job_id);
    return job == state->active_jobs.end() || job->second.has_loaded_outcomes;
  };
  if (!state.wait_for_commit(kLoadTimeoutSeconds, has_outcomes)) {
    throw RequestError(RequestErrorKind::kUnavailable, "the leader is loading the job's finished runs");
  }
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

std::string read_job_input(Leader& leader, const Principal& principal, const std::string& job_id) {
  return leader.get_blob_store().read_blob(read_durable_record(leader, principal, job_id).input);
}

std::string read_job_progress(Leader& leader, const Principal& principal, const std::string& job_id) {
  const JobRecord record = read_durable_record(leader, principal, job_id);
  if (record.result) return leader.get_blob_store().read_blob(*record.result);
  const auto description = load_job_description(leader.get_shared_state(), leader.get_blob_store(), record);
  RunOutcomes outcomes;
  std::map<uint32_t, std::pair<std::shared_ptr<const RunResult>, RunStatistics>> partial_results;
  JobState job_state = record.state;
  double now = 0;
  bool has_just_ended = false;
  {
    const auto state = leader.get_shared_state().lock_as_leader();
    now = record.finished_at.value_or(state->now);
    if (const auto job = state->active_jobs.find(job_id); job != state->active_jobs.end()) {
      job_state = get_job_state(*state, *job->second.record);
      outcomes = job->second.outcomes;
      for (const auto& [run_index, run] : job->second.runs) {
        if (run.result) partial_results[run_index] = {run.result, run.progress.statistics};
      }
    } else if (is_active(record.state)) {
      has_just_ended = true;
    }
  }
  if (has_just_ended) return read_job_progress(leader, principal, job_id);
  for (const auto& [run_index, partial] : partial_results) {
    RunOutcome outcome{*partial.first, partial.second, std::nullopt};
    outcome.result.operator_digest.clear();
    outcomes[run_index] = std::make_shared<const RunOutcome>(std::move(outcome));
  }
  return build_job_document(*description, record, job_state, outcomes, now).dump();
}

std::string read_job_result(Leader& leader, const Principal& principal, const std::string& job_id) {
  const JobRecord record = read_durable_record(leader, principal, job_id);
  if (!record.result) throw RequestError(RequestErrorKind::kUnavailable, fmt::format("job {} has restarted", job_id));
  return leader.get_blob_store().read_blob(*record.result);
}

KeptOperator find_kept_operator(Leader& leader, const Principal& principal, const std::string& job_id,
                                uint32_t run_index) {
  KeptOperator kept;
  {
    const auto state = leader.get_shared_state().lock_as_leader();
    const JobRecord& record = get_accessible_job(*state, principal, job_id).record;
    if (run_index >= record.settings.run_count) {
      throw InvalidInput(fmt::format("point: expected 0 to {}, got {}", record.settings.run_count - 1, run_index));
    }
    const CheckpointRecord* checkpoint = find_checkpoint(*state, job_id, run_index);
    const bool is_refused = record.state == JobState::kRefused;
    const bool is_kept =
        checkpoint != nullptr && (is_refused || record.state == JobState::kSucceeded) &&
        (is_refused && record.error.at("point") == run_index
             ? checkpoint->layer == record.layer
             : record.settings.keep_operator && (!is_refused || checkpoint->layer == record.layer_count));
    if (!is_kept) {
      throw RequestError(RequestErrorKind::kConflict,
                         fmt::format("job {} has no operator for point {}: one is kept after a refusal, and after "
                                     "success with checkpoint.keep_operator",
                                     job_id, run_index));
    }
    if (const std::string missing = describe_missing_files(*state, *checkpoint); !missing.empty()) {
      throw RequestError(RequestErrorKind::kUnavailable, missing);
    }
    kept.arithmetic_version = record.arithmetic_version;
    kept.checkpoint = locate_checkpoint(*state, *checkpoint);
  }
  kept.job_text = read_job_input(leader, principal, job_id);
  return kept;
}

}  // namespace paulimesh
