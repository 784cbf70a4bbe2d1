#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

// The fields are described in docs/api.md.
struct JobStatus {
  std::string id;
  std::string name;
  std::string user;
  int32_t priority = 0;
  std::set<std::string> tags;
  JobState state = JobState::kQueued;
  std::string message;
  uint64_t repeat = 0;
  uint64_t layer = 0;
  uint64_t layer_count = 0;
  std::optional<uint64_t> saved_layer;
  uint64_t term_count = 0;
  std::vector<std::string> workers;
  uint32_t thread_count = 0;
  uint64_t memory_bytes = 0;
  uint32_t run_count = 0;
  uint32_t finished_run_count = 0;
  double progress = 0;
  uint64_t recovery_count = 0;
  double submitted_at = 0;
  std::optional<double> started_at;
  std::optional<double> finished_at;
  std::optional<double> estimated_end_at;
  nlohmann::json error;
  uint32_t arithmetic_version = 0;
  std::optional<uint32_t> recomputed_from_arithmetic_version;
  std::optional<AccuracySettings> accuracy;
  uint32_t refinement_count = 0;
  size_t previous_result_count = 0;
  std::vector<std::string> lost_data;
};

JobState get_job_state(const ClusterState& state, const JobRecord& record);
JobStatus build_job_status(const ClusterState& state, const JobRecord& record);
// Returns the document of GET /v1/cluster, without the leader's name.
nlohmann::json build_cluster_status(const ClusterState& state);

void to_json(nlohmann::json& json, const JobStatus& status);

}  // namespace paulimesh
