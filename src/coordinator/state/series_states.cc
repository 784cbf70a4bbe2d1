#include "coordinator/state/series_states.h"

#include "coordinator/state/checkpoints.h"
#include "coordinator/state/file_catalog.h"
#include "coordinator/state/lost_data.h"
#include "coordinator/state/previous_result.h"

namespace paulimesh {
namespace {

// While no copy is under way, and while one is. Both end before the run would count as stalled.
constexpr double kSeriesStateOrderSeconds = 1;
constexpr double kSeriesStateCopySeconds = 8;

}  // namespace

std::optional<FileLocation> locate_series_state(const ClusterState& state, const JobRecord& record,
                                                uint32_t run_index) {
  for (size_t index = record.previous.size() + 1; index-- > 0;) {
    const JobRecord& source = index < record.previous.size() ? record.previous[index] : record;
    const CheckpointRecord* checkpoint = find_checkpoint(state, source.id, run_index);
    if (checkpoint == nullptr || !checkpoint->is_series_state ||
        checkpoint->arithmetic_version != record.arithmetic_version ||
        checkpoint->first_revision != record.first_revision ||
        checkpoint->partition_capacity != record.settings.partition_capacity) {
      continue;
    }
    if (FileLocation location = locate_file(state, checkpoint->files.front()); !location.holders.empty())
      return location;
  }
  return std::nullopt;
}

void abandon_late_series_state(ClusterState& state, const JobRecord& record, ActiveRun& run) {
  if (!run.pending_checkpoint || !run.pending_checkpoint->is_series_state) return;
  const bool is_copying = is_being_copied(state, run.pending_checkpoint->files.front().name);
  if (state.now < run.pending_since + (is_copying ? kSeriesStateCopySeconds : kSeriesStateOrderSeconds)) return;
  add_event(state, "series_state_abandoned", {{"job", record.id}, {"run", run.pending_checkpoint->run_index}});
  run.pending_checkpoint.reset();
  state.jobs_with_changed_files.insert(record.id);
}

void discard_unavailable_series_state(ClusterState& state, const std::string& job_id, uint32_t run_index) {
  if (has_series_state(state, job_id, run_index) && !state.adoption_deadline &&
      count_copies(state, find_checkpoint(state, job_id, run_index)->files.front().name) == 0) {
    delete_checkpoint(state, job_id, run_index);
  }
}

void delete_lost_series_states(ClusterState& state, const std::string& job_id) {
  for (const std::string& record_id : list_manifest_ids(state, job_id)) {
    for (const uint32_t run_index : list_checkpointed_runs(state, record_id)) {
      const CheckpointRecord& checkpoint = *find_checkpoint(state, record_id, run_index);
      if (checkpoint.is_series_state && is_file_lost(state, checkpoint.files.front()))
        delete_checkpoint(state, record_id, run_index);
    }
  }
}

}  // namespace paulimesh
