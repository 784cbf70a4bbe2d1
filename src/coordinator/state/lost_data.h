#pragma once

// Which files of a job no worker has any more. This is derived from the workers' inventories and not stored, so it ends
// when a copy returns.

#include <cstdint>
#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

struct LostData {
  bool has_lost_input = false;
  bool has_lost_result = false;
  bool has_lost_batch = false;  // Of the finished runs of a job that has ended without success.
  bool has_lost_previous_result = false;
  bool has_lost_operator = false;
  bool has_lost_saved_layer = false;
  std::vector<uint32_t> run_indices;  // Of the lost operators and saved layers.

  [[nodiscard]] bool is_empty() const { return list_kinds().empty(); }
  // Returns the elements of a status's `lost_data`.
  [[nodiscard]] std::vector<std::string> list_kinds() const;
};

// Whether all known workers are up and have reported all their files, and none has seen a write that etcd lacks.
bool has_complete_inventories(const ClusterState& state);
// Whether no worker has `file`, although all known workers are up and have reported all their files. While one is down
// and not forgotten, a file without a holder is only unavailable.
bool is_file_lost(const ClusterState& state, const FileReference& file);
// Omits what an active job recomputes by itself: its batches, and the saved layers of runs that compute or have
// finished.
LostData find_lost_data(const ClusterState& state, const JobRecord& record);
// Names the lost data and the remedy.
std::string describe_lost_data(const LostData& lost);

// These throw a RequestError of kind kDataLost. The first does so if `blob` is lost and its job still refers to it.
void check_blob_exists(const ClusterState& state, const FileReference& blob);
[[noreturn]] void throw_data_lost(const ClusterState& state, const std::string& job_id, const std::string& file_name);

}  // namespace paulimesh
