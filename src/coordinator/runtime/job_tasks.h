#pragma once

// The work on an active job that needs I/O: loading and storing its runs' outcomes, and storing its result.

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/metadata/blob_store.h"

namespace paulimesh {

// Returns the tasks that are due, to be run without the lock. They do not throw; a task that fails is due again later.
std::vector<std::function<void()>> take_job_tasks(ClusterState& state, SharedState& shared, BlobStore& blobs);

// Returns `job` without the gates and terms, which the result document does not need.
std::shared_ptr<const Job> make_job_description(Job job);
// Returns the description of the active job `record`, which is cached.
std::shared_ptr<const Job> load_job_description(SharedState& shared, BlobStore& blobs, const JobRecord& record);
nlohmann::ordered_json build_job_document(const Job& description, const JobRecord& record, JobState state,
                                          const RunOutcomes& outcomes, double now);

}  // namespace paulimesh
