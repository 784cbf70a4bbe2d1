#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace paulimesh {

// Returns how often rebuild_as_only_member has led to the etcd cluster with `cluster_id`.
uint32_t get_forced_start_count(uint64_t cluster_id);

// Sets a stopped member's data aside, and replaces it by that of a new cluster with this one member. It has the
// database and all later entries of the log, whereas etcd's own --force-new-cluster drops those whose commit index was
// not synced. The previous members reject its new cluster id, and it does not dial them. Its log starts at a snapshot,
// so a member that joins receives the database. Throws std::runtime_error if that is unreadable.
void rebuild_as_only_member(const std::filesystem::path& data_directory, const std::string& name,
                            const std::string& peer_url);

// Completes a rebuild that a crash has interrupted after the data was set aside.
void finish_rebuild(const std::filesystem::path& data_directory);

}  // namespace paulimesh
