#pragma once

// Changes of the field `accuracy` in a stored job text: the conversion of a time limit, and `refine`.

#include <optional>
#include <string>
#include <string_view>

#include "circuit/model/job.h"
#include "coordinator/state/cluster_state.h"
#include "forecast/circuit_profile.h"

namespace paulimesh {

// The fields that `refine` sets. The others keep their values.
struct RefinementRequest {
  std::optional<double> tolerance{};
  std::optional<uint64_t> max_term_count{};
  std::optional<double> max_work{};
  std::optional<double> max_seconds{};  // Replaces the term limit, up to `max_term_count`.
};

// What one job of a user can expect of the cluster.
struct ExpectedResources {
  double thread_count = 0;  // Weighted by speed.
  double memory_bytes = 0;
  double worker_count = 0;
};

// Throws RequestError for a cluster without workers.
ExpectedResources get_expected_resources(const ClusterState& state, const std::string& user,
                                         std::optional<uint32_t> max_worker_count);

// Returns the target of `job`, which has `accuracy`, after `request`. A time limit of either becomes a term limit.
AccuracySettings apply_refinement(Job job, const CircuitProfile& circuit, const RefinementRequest& request,
                                  const ExpectedResources& resources);
// Returns whether `accuracy` is the outcome of `request`.
bool is_refinement_applied(const AccuracySettings& accuracy, const RefinementRequest& request);
// Throws InvalidInput unless `refined` asks for more than `base`, and in no field for less.
void check_refinement(const AccuracySettings& base, const AccuracySettings& refined);

// Returns the job text with the fields of `accuracy`, and without a time limit.
std::string set_accuracy(std::string_view text, const AccuracySettings& accuracy);

}  // namespace paulimesh
