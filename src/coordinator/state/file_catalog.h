#pragma once

// Which live worker has which file. This is not stored: each leader learns it from the workers' inventories.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

inline constexpr size_t kJobIdLength = 16;
inline constexpr double kCopyTimeoutSeconds = 10;
inline constexpr std::string_view kBlobNumberSeparator = ".n";

std::string make_file_name(const ClusterState& state, const std::string& job_id, std::string_view suffix);
// Returns an empty string for a file that is not from this cluster's store.
std::string get_file_job_id(const ClusterState& state, const std::string& file_name);
// Returns the unique number of the file's attempt or upload; 0 for an upload before 0.6.0.
uint64_t parse_file_number(const ClusterState& state, const std::string& file_name);
// Returns the job's files on live workers that have neither a record nor a tombstone.
std::vector<std::string> list_unknown_files(const ClusterState& state, const std::string& job_id);

void add_holder(ClusterState& state, WorkerState& worker, const std::string& file_name);
void remove_holder(ClusterState& state, WorkerState& worker, const std::string& file_name);
// Forgets the worker's files and the orders to copy and delete files.
void clear_inventory(ClusterState& state, WorkerState& worker);

// Isolated holders, and those that may delete their copy, come last.
FileLocation locate_file(const ClusterState& state, const FileReference& file);
// Whether the worker's files count as copies. Those on a hung or failed disk are only tried as sources.
bool has_working_disk(const WorkerState& worker);
// Whether the holder's copy counts: its disk works, and no order to delete the copy can be under way.
bool has_lasting_copy(const WorkerState& holder, const std::string& file_name);
// Has the copies of the worker's files counted again.
void recount_files(ClusterState& state, const WorkerState& worker);
// Returns the number of different machines on which live workers have lasting copies of the file; with
// `includes_draining_workers`, at least 1 if any live worker has it.
uint32_t count_copies(const ClusterState& state, const std::string& file_name, bool includes_draining_workers = true);
// Counts only the workers that are not draining and have verified their files.
uint32_t count_verified_copies(const ClusterState& state, const std::string& file_name);
// Returns the number of machines that must hold a file before it counts as durable: `copy_count` if that many are
// up, and at least 2 unless the cluster has only one machine.
uint32_t get_required_copy_count(const ClusterState& state, uint32_t copy_count);
uint32_t count_usable_machines(const ClusterState& state);
// Whether a copy is ordered, and none has failed since bytes last arrived.
bool is_being_copied(const ClusterState& state, const std::string& file_name);
// Returns why the last copies of the file have failed.
std::vector<std::string> list_copy_failures(const ClusterState& state, const std::string& file_name);
// Whether `target` has recently failed to reach each of the file's holders.
bool has_only_unreachable_holders(const ClusterState& state, const WorkerState& target, const FileState& file);
// Extends the deadlines of the copies that the worker's report lists, and records its unreachable peers and its
// verifications.
void apply_copy_progress(ClusterState& state, WorkerState& worker);

// Keeps a file from deletion while `reader_id` reads it. Several readers may pin one file.
void set_read_pin(ClusterState& state, const std::string& file_name, const std::string& reader_id, bool is_set);
bool is_pinned(const ClusterState& state, const std::string& file_name);

}  // namespace paulimesh
