#include "coordinator/state/previous_result.h"

#include "coordinator/state/checkpoints.h"

namespace paulimesh {
namespace {

constexpr const char* kPreviousSuffix = ".previous";

void copy_checkpoint(ClusterState& state, CheckpointRecord checkpoint, const std::string& target_id) {
  checkpoint.job_id = target_id;
  store_checkpoint(state, std::move(checkpoint));
}

}  // namespace

std::string make_previous_id(const std::string& job_id) { return job_id + kPreviousSuffix; }

std::string get_owning_job_id(const std::string& record_id) {
  return record_id.substr(0, record_id.rfind(kPreviousSuffix));
}

void retain_previous_result(ClusterState& state, const JobRecord& record, JobRecord& updated) {
  const bool drops_outcomes = updated.outcome_batches != record.outcome_batches;
  if (!record.previous.empty() || (!record.result && !drops_outcomes)) return;
  JobRecord& previous = updated.previous.emplace_back(record);
  previous.id = make_previous_id(record.id);
  if (previous.result) previous.outcome_batches.clear();
  if (is_active(previous.state)) {
    previous.state = JobState::kCancelled;
    previous.finished_at = state.now;
  }
  delete_checkpoints(state, previous.id);
  for (const uint32_t run_index : list_checkpointed_runs(state, record.id)) {
    if (const CheckpointRecord* kept = find_kept_operator(state, record, run_index)) {
      copy_checkpoint(state, *kept, previous.id);
    }
  }
}

bool supersedes_previous_result(const JobRecord& record) {
  return record.state == JobState::kSucceeded || (record.state == JobState::kRefused && !record.previous.empty() &&
                                                  record.previous.front().state != JobState::kSucceeded);
}

void restore_previous_checkpoints(ClusterState& state, const std::string& job_id) {
  const std::string previous_id = make_previous_id(job_id);
  delete_checkpoints(state, job_id);
  for (const uint32_t run_index : list_checkpointed_runs(state, previous_id)) {
    copy_checkpoint(state, *find_checkpoint(state, previous_id, run_index), job_id);
  }
}

}  // namespace paulimesh
