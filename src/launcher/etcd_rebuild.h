#pragma once

#include <filesystem>
#include <string>

#include "coordinator/metadata/etcd_cluster_id.h"

namespace paulimesh {

// Sets a stopped member's data aside, and replaces it by that of a new cluster with this one member. It has the
// database and all later entries of the log, whereas etcd's own --force-new-cluster drops those whose commit index was
// not synced. The previous members reject its new cluster id, and it does not dial them. Its log starts at a snapshot,
// so a member that joins receives the database. Throws std::runtime_error if that is unreadable.
void rebuild_as_only_member(const std::filesystem::path& data_directory, const std::string& name,
                            const std::string& peer_url, RebuildCause cause);

// A Raft leader's snapshot replaces a member's database even if that has writes which the leader lacks, and a
// supervisor cannot prevent it. A hard link therefore keeps the previous file. This moves the link to the current
// database, unless that is unreadable or lacks a write of the linked one. Returns false in the last case. etcd may be
// running.
bool update_database_link(const std::filesystem::path& data_directory);

// Sets a stopped member's data aside, and replaces it by the linked database, without a log.
void restore_linked_database(const std::filesystem::path& data_directory);

// Sets a stopped member's data aside, and replaces it by that in `source_directory`, which stays.
void copy_member_data(const std::filesystem::path& source_directory, const std::filesystem::path& data_directory);

// Returns whether the link refers to a previous database, which update_database_link has not yet released.
bool has_outdated_database_link(const std::filesystem::path& data_directory);

// Completes a rebuild or restore that a crash has interrupted after the data was set aside.
void finish_rebuild(const std::filesystem::path& data_directory);

}  // namespace paulimesh
