#pragma once

// For tests: compares a simulated cluster with the promises of docs/guarantees.md and the scheduler's invariants.

#include <map>
#include <string>
#include <vector>

#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {

class PromiseChecker {
 public:
  // Returns a description of each violation. Call it after every tick.
  std::vector<std::string> list_violations(const SimulatedCluster& cluster);

 private:
  void check_saved_layers(const SimulatedCluster& cluster);
  void check_outcomes(const SimulatedCluster& cluster, const JobRecord& record);
  void check_pause(const SimulatedCluster& cluster, const JobRecord& record);
  void check_spread_attempts(const SimulatedCluster& cluster);

  std::map<std::string, std::pair<std::string, CheckpointRecord>> checkpoints_;  // By key, encoded and decoded.
  std::vector<std::string> violations_;
  std::set<std::pair<std::string, std::optional<double>>> checked_ends_;  // Job ids, with `finished_at`.
  std::map<std::string, double> blocked_since_;  // By job: since when it cannot run, and does not say so.
};

}  // namespace paulimesh
