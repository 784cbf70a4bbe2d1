#include "coordinator/state/previous_result.h"

#include <algorithm>

#include <fmt/format.h>

#include "coordinator/state/checkpoints.h"

namespace paulimesh {
namespace {

constexpr const char* kPreviousSuffix = ".previous";

std::string make_previous_id(const std::string& job_id, size_t index) {
  return job_id + kPreviousSuffix + (index == 0 ? "" : fmt::format(".{}", index));
}

void copy_checkpoint(ClusterState& state, CheckpointRecord checkpoint, const std::string& target_id) {
  checkpoint.job_id = target_id;
  checkpoint.partial_result.clear();
  store_checkpoint(state, std::move(checkpoint));
}

}  // namespace

std::string get_owning_job_id(const std::string& record_id) {
  return record_id.substr(0, record_id.rfind(kPreviousSuffix));
}

std::vector<std::string> list_manifest_ids(const ClusterState& state, const std::string& job_id) {
  std::vector<std::string> record_ids;
  for (auto entry = state.checkpoints.lower_bound(job_id);
       entry != state.checkpoints.end() && get_owning_job_id(entry->first) == job_id; ++entry) {
    record_ids.push_back(entry->first);
  }
  return record_ids;
}

void retain_previous_result(ClusterState& state, const JobRecord& record, JobRecord& updated) {
  const bool drops_outcomes = updated.outcome_batches != record.outcome_batches;
  if (!record.result && !(drops_outcomes && record.previous.empty())) return;
  size_t index = record.previous.size();
  // A lost one may have been removed.
  while (std::ranges::count(record.previous, make_previous_id(record.id, index), &JobRecord::id) > 0) ++index;
  JobRecord& previous = updated.previous.emplace_back(record);
  previous.id = make_previous_id(record.id, index);
  previous.previous.clear();
  if (previous.result) previous.outcome_batches.clear();
  if (is_active(previous.state)) {
    previous.state = JobState::kCancelled;
    previous.finished_at = state.now;
  }
  delete_checkpoints(state, previous.id);
  for (const uint32_t run_index : list_checkpointed_runs(state, record.id)) {
    if (find_kept_operator(state, record, run_index) != nullptr || has_series_state(state, record.id, run_index))
      copy_checkpoint(state, *find_checkpoint(state, record.id, run_index), previous.id);
  }
}

const JobRecord* find_previous_success(const JobRecord& record) {
  const auto success = std::ranges::find(record.previous, JobState::kSucceeded, &JobRecord::state);
  return success == record.previous.end() ? nullptr : &*success;
}

const JobRecord* find_default_previous_result(const JobRecord& record) {
  const JobRecord* success = find_previous_success(record);
  if (record.state == JobState::kRefused && success != nullptr) return success;
  return record.previous.empty() ? nullptr : &record.previous.back();
}

void restore_previous_checkpoints(ClusterState& state, const JobRecord& updated) {
  delete_checkpoints(state, updated.id);
  // The refusal of a longer extension may be beyond the end of this one.
  const auto source = std::find_if(updated.previous.rbegin(), updated.previous.rend(), [&](const JobRecord& previous) {
    return previous.state == JobState::kSucceeded || previous.settings.repeat == updated.settings.repeat;
  });
  if (source == updated.previous.rend()) return;
  for (const uint32_t run_index : list_checkpointed_runs(state, source->id)) {
    copy_checkpoint(state, *find_checkpoint(state, source->id, run_index), updated.id);
  }
}

}  // namespace paulimesh
