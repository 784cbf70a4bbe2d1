#include "coordinator/state/lost_data.h"

#include <algorithm>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/request_error.h"

namespace paulimesh {
namespace {

// Spares a listing the lookup of every file of every job.
bool may_lack_copies(const ClusterState& state, const std::string& job_id) {
  return !state.has_loaded_finished_jobs || state.jobs_with_missing_copies.contains(job_id) ||
         state.jobs_with_changed_files.contains(job_id);
}

bool needs_checkpoint(const ClusterState& state, const JobRecord& record, uint32_t run_index) {
  const auto job = state.active_jobs.find(record.id);
  if (job == state.active_jobs.end()) return true;
  const auto run = job->second.runs.find(run_index);
  return run != job->second.runs.end() && run->second.attempt_id == 0 && !run->second.pending_checkpoint;
}

bool has_lost_files(const ClusterState& state, const JobRecord& previous) {
  const auto is_lost = [&](const FileReference& file) { return is_file_lost(state, file); };
  return (previous.result && is_lost(*previous.result)) || std::ranges::any_of(previous.outcome_batches, is_lost) ||
         std::ranges::any_of(list_checkpointed_runs(state, previous.id), [&](uint32_t run_index) {
           return !has_series_state(state, previous.id, run_index) &&
                  std::ranges::any_of(find_checkpoint(state, previous.id, run_index)->files, is_lost);
         });
}

}  // namespace

std::vector<std::string> LostData::list_kinds() const {
  std::vector<std::string> kinds;
  if (has_lost_input) kinds.emplace_back("input");
  if (has_lost_result) kinds.emplace_back("result");
  if (has_lost_batch) kinds.emplace_back("finished_runs");
  if (has_lost_previous_result) kinds.emplace_back("previous_result");
  if (has_lost_operator) kinds.emplace_back("operator");
  if (has_lost_saved_layer) kinds.emplace_back("saved_layer");
  return kinds;
}

bool has_complete_inventories(const ClusterState& state) {
  // An outdated record may name a file that has been superseded.
  if (state.adoption_deadline || state.catalog.is_behind()) return false;
  return std::ranges::all_of(state.workers, [](const auto& entry) {
    const WorkerState& worker = entry.second;
    return worker.is_up && has_working_disk(worker) && worker.report.unreadable_file_count == 0;
  });
}

bool is_file_lost(const ClusterState& state, const FileReference& file) {
  return !is_inline(file) && count_copies(state, file.name) == 0 && has_complete_inventories(state);
}

LostData find_lost_data(const ClusterState& state, const JobRecord& record) {
  LostData lost;
  if (record.is_damaged || !may_lack_copies(state, record.id) || !has_complete_inventories(state)) return lost;
  const auto is_lost = [&](const FileReference& file) { return is_file_lost(state, file); };
  lost.has_lost_input = is_lost(record.input);
  lost.has_lost_result = record.result && is_lost(*record.result);
  lost.has_lost_batch = !is_active(record.state) && std::ranges::any_of(record.outcome_batches, is_lost);
  lost.has_lost_previous_result = std::ranges::any_of(record.previous, [&](const JobRecord& previous) {
    return has_lost_files(state, previous) || (previous.input != record.input && is_lost(previous.input));
  });
  for (const uint32_t run_index : list_checkpointed_runs(state, record.id)) {
    if (!needs_checkpoint(state, record, run_index) || has_series_state(state, record.id, run_index) ||
        std::ranges::none_of(find_checkpoint(state, record.id, run_index)->files, is_lost)) {
      continue;
    }
    lost.run_indices.push_back(run_index);
    const bool is_kept = !is_active(record.state) && find_kept_operator(state, record, run_index) != nullptr;
    (is_kept ? lost.has_lost_operator : lost.has_lost_saved_layer) = true;
  }
  return lost;
}

std::string describe_lost_data(const LostData& lost) {
  const std::vector<std::string> kinds = lost.list_kinds();
  const char* remedy = "`resume` recomputes it";
  if (lost.has_lost_previous_result && kinds.size() == 1) remedy = "`resume` gives it up";
  if (lost.has_lost_input) remedy = "submit the job file again, as by repeating `submit --output-directory`";
  return fmt::format("lost data, of which no worker has a copy: {}; {}", fmt::join(kinds, ", "), remedy);
}

void check_blob_exists(const ClusterState& state, const FileReference& blob) {
  const auto job = state.jobs.find(get_file_job_id(state, blob.name));
  if (job == state.jobs.end() || !is_file_lost(state, blob)) return;
  JobRecord record = job->second.record;
  if (std::ranges::count(list_blobs(record), blob.name, &FileReference::name) > 0) {
    throw_data_lost(state, record.id, blob.name);
  }
}

void throw_data_lost(const ClusterState& state, const std::string& job_id, const std::string& file_name) {
  const LostData lost = find_lost_data(state, state.jobs.at(job_id).record);
  throw RequestError(RequestErrorKind::kDataLost,
                     lost.is_empty() || lost.list_kinds() == std::vector<std::string>{"previous_result"}
                         ? fmt::format("job {} has lost the file {} of a previous result", job_id, file_name)
                         : fmt::format("job {} has {}", job_id, describe_lost_data(lost)));
}

}  // namespace paulimesh
