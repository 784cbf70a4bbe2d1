#pragma once

// What a job had stored before it was extended, resumed or recomputed. Each element of JobRecord::previous is a copy of
// the job's record with an id of its own, under which copies of the manifests of its operators are stored. All share
// blobs and files.

#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Bounds the size of a job's record.
inline constexpr size_t kMaxPreviousResultCount = 100;

// Returns the id of the job to which a record or a manifest with `record_id` belongs.
std::string get_owning_job_id(const std::string& record_id);
// Returns the ids under which manifests of the job or of its previous results are stored.
std::vector<std::string> list_manifest_ids(const ClusterState& state, const std::string& job_id);

// Appends `record` to `updated.previous` if it has a result. Finished runs that the restart drops are retained only in
// the absence of a previous result.
void retain_previous_result(ClusterState& state, const JobRecord& record, JobRecord& updated);
// These return null if there is none.
const JobRecord* find_previous_success(const JobRecord& record);
// The newest one, except that a refused job has its success.
const JobRecord* find_default_previous_result(const JobRecord& record);
// Makes a previous result's operators the checkpoints of a cancelled job, so that it continues from them as `updated`.
void restore_previous_checkpoints(ClusterState& state, const JobRecord& updated);

}  // namespace paulimesh
