#pragma once

// What a job had stored before it was extended, resumed or recomputed. JobRecord::previous is a copy of the job's
// record with an id of its own, under which copies of the manifests of its operators are stored. Both share blobs and
// files.

#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

std::string make_previous_id(const std::string& job_id);
// Returns the id of the job to which a record or a manifest with `record_id` belongs.
std::string get_owning_job_id(const std::string& record_id);

// Sets `updated.previous` to `record`, unless that has a previous result already or nothing that a restart would drop.
void retain_previous_result(ClusterState& state, const JobRecord& record, JobRecord& updated);
// Whether the job's final state makes its previous result obsolete. A refusal does not supersede a success.
bool supersedes_previous_result(const JobRecord& record);
// Makes the previous result's operators the checkpoints of a cancelled job, so that it continues from them.
void restore_previous_checkpoints(ClusterState& state, const std::string& job_id);

}  // namespace paulimesh
