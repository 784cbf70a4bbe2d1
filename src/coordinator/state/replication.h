#pragma once

// Orders the copies and deletions that bring the workers' files in line with the records.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Handles a bounded number of the jobs whose files have changed or lack copies.
void reconcile_files(ClusterState& state);
// Appends a unique number, by which the leader recognizes its own uploads, and a tombstone a deleted job's.
std::string make_blob_file_name(ClusterState& state, std::string_view base_name);

// Returns a worker on each of up to `count` machines that can store `size_bytes` more, beginning at one that
// depends on `file_name`. Indispensable draining workers come last, and get no upload that `is_optional`.
std::vector<WorkerAddress> choose_upload_targets(ClusterState& state, const std::string& file_name, uint64_t size_bytes,
                                                 uint32_t count, bool is_optional);

// Returns the number of jobs that have a confirmed file with too few copies. It returns nothing while that is unknown,
// and never 0 before all live workers have verified their files.
std::optional<size_t> count_under_replicated_jobs(const ClusterState& state);

// Whether a draining worker is not drained, and cannot become so since fewer than two other machines remain. No other
// draining worker gets a file: it may be removed at any time.
bool is_indispensable(const ClusterState& state, const WorkerState& worker);
// Returns the name of a file that the draining worker has to keep, or null.
const std::string* find_undrained_file(const ClusterState& state, const WorkerState& worker);
// Whether a draining worker runs nothing, and all its files have enough verified copies on other workers.
bool is_drained(const ClusterState& state, const WorkerState& worker);

}  // namespace paulimesh
