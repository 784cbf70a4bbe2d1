#pragma once

// Decides which unreferenced files may be deleted. A missing record is no evidence, since etcd may hold an outdated
// copy of the catalog: a job file, result or kept operator needs a committed tombstone.

#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Call each of these immediately before the write that supersedes the files. Both are then in one transaction.
void add_job_tombstone(ClusterState& state, const std::string& job_id);
void add_blob_tombstone(ClusterState& state, const std::string& job_id, const std::vector<FileReference*>& old_blobs,
                        const std::vector<FileReference*>& new_blobs);
// `new_checkpoint` is null for a deletion.
void add_checkpoint_tombstone(ClusterState& state, const CheckpointRecord& old_checkpoint,
                              const CheckpointRecord* new_checkpoint);
// Has the job's unknown files deleted, and returns their number.
size_t discard_unknown_files(ClusterState& state, const std::string& job_id);
// A power loss can leave the terms of a final save without a record. They are discarded if their job, which computes
// them again, has stalled, and no worker has seen a write of their term that etcd lacks.
void discard_uncommitted_saves(ClusterState& state);

void load_tombstones(ClusterState& state, std::vector<TombstoneRecord> records);
// Deletes the oldest tombstones beyond a limit. A file that returns without its tombstone is unknown.
void delete_old_tombstones(ClusterState& state);

// Whether a file to which no durable record refers may be deleted. Otherwise it is unknown.
bool is_deletable(const ClusterState& state, const std::string& file_name);

// Whether the catalog may lack writes of the term in which the file was named.
bool is_of_incomplete_term(const ClusterState& state, const std::string& file_name);

}  // namespace paulimesh
