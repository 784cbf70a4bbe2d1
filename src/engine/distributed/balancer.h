#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/worker_operator.h"

namespace paulimesh {

// Decides which worker owns which terms, and moves them there. All methods are collective and run between steps.
class Balancer {
 public:
  Balancer(WorkerOperator& state, const Program& program, const EngineOptions& options);

  // Plans a map for the present workers and `shares`. `step_index` is the program's step that runs next.
  void join_workers(std::span<const double> shares, uint64_t term_count, size_t step_index);
  void fix_map(const PartitionMap& map);
  // Distributes the observable, which rank 0 has loaded again for the next initial state.
  void restart_pass(uint64_t term_count);
  // Plans again if the operator has grown much or become uneven. Returns whether it did.
  bool rebalance_terms(const Progress& progress, size_t step_index);

  // The largest ratio of a worker's term count to its share.
  [[nodiscard]] double compute_imbalance(std::span<const uint64_t> worker_term_counts) const;
  // The number of terms that this worker has sent away since the previous call.
  uint64_t take_moved_count();

 private:
  void agree_on_map();
  void plan_map(uint64_t term_count, size_t step_index);
  // The result is complete on rank 0 only.
  std::vector<uint64_t> locate_partitions(PartitionMap& map);

  WorkerOperator& state_;
  const Program& program_;
  uint32_t partition_count_;
  bool has_random_hash_;
  bool is_map_fixed_ = false;
  std::vector<double> shares_ = {1};
  uint64_t planned_term_count_ = 0;
  uint64_t steps_since_plan_ = 0;
  uint64_t min_steps_between_plans_ = 1;
  uint64_t moved_count_ = 0;
};

}  // namespace paulimesh
