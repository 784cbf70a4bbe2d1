#pragma once

// Deletes the copies of a file beyond JobSettings::copy_count, which repairs and drains leave behind.
//
// An inventory is no evidence for a deletion: its copy may be damaged or gone, or an earlier leader may have ordered it
// deleted. So the leader selects the retained copies, has each one read and checked, and only then orders the deletion
// of the others. A worker that confirms a verification has dropped all earlier orders and rejects those of earlier
// leaders, so no delayed order can delete a retained copy. After any change to the retained copies, the leader
// withdraws its orders and starts again with new verifications.

#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// Whether a copy on `worker` may be one of the retained ones.
bool can_retain_copy(const ClusterState& state, const WorkerState& worker);
// Whether the file has to leave the disks that are too full for their attempts, if others can take it.
bool yields_disk_space(const JobRecord& record, const std::string& file_name);

// Whether the file's copies on the other disks suffice: they are on enough machines, and in two failure domains unless
// no other domain has space for it.
bool can_release_full_disks(const ClusterState& state, const FileReference& reference, const FileState& file,
                            const JobRecord& record);
// Whether `worker` may get a copy that replaces one on a full disk.
bool can_replace_full_disk(const ClusterState& state, const WorkerState& worker, const FileReference& reference);

// Advances the removal for a file that `record` or one of its manifests names. It deletes nothing while
// `has_readers`, since a reader may know only the surplus copies. Returns whether the file may still have any.
bool remove_surplus_copies(ClusterState& state, const FileReference& reference, FileState& file,
                           const JobRecord& record, bool has_readers);
void cancel_surplus_removal(ClusterState& state, const std::string& file_name, const FileState& file);

}  // namespace paulimesh
