#pragma once

// The transitions of jobs' records, and the blobs that they refer to.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// A blob that no record refers to yet. Without `contents`, it has been uploaded to workers.
struct StagedBlob {
  FileReference reference;
  std::shared_ptr<const std::string> contents;
};

// Includes those of the previous result, so a name may occur twice.
std::vector<FileReference*> list_blobs(JobRecord& record);
// Returns the sizes of the blobs in etcd by name.
std::map<std::string, uint64_t> list_inline_blobs(JobRecord& record);
// Queues the blob's write, which has to precede that of the record that refers to it.
FileReference add_blob(ClusterState& state, const StagedBlob& blob);
// Stores `updated` in place of `record`, and deletes the blobs that it no longer refers to.
void replace_record(ClusterState& state, JobRecord& record, JobRecord updated);

// Adds a stored record to the state, unless the state has or had that job.
void load_job(ClusterState& state, JobRecord record);
// These remove what an earlier leader had no time to delete. Call them once all jobs are loaded.
void finish_loading(ClusterState& state);
void delete_orphan_blob(ClusterState& state, const std::string& name);

// Stores a new job, and sets its sequence number, revision and submission time.
ActiveJob& add_job(ClusterState& state, JobRecord record);
// Gives up the lost batches and the lost parts of previous results, which would count as missing copies forever.
void remove_lost_results(ClusterState& state, JobRecord& record);
// Makes the job active with a new revision. Runs whose checkpoints are lost start from layer 0, and with `from_start`
// all unfinished ones. A job of another arithmetic version, or with a first or lower partition capacity, is recomputed.
// The result that it had stays; see previous_result.h. An extension also keeps lost ones.
void restart_job(ClusterState& state, JobRecord updated, bool from_start = false, bool is_extension = false);
// Sets the final state, which `error` explains. `result` is a new blob.
void finish_job(ClusterState& state, ActiveJob& job, JobState final_state, nlohmann::json error,
                const std::optional<StagedBlob>& result = {});
void change_job_priority(ClusterState& state, JobRecord& record, int32_t priority);
void delete_job(ClusterState& state, const std::string& job_id);

// Returns the run that starts next among those that have never started. There is none while too many results are
// unsaved.
std::optional<uint32_t> find_new_run(ActiveJob& job);

}  // namespace paulimesh
