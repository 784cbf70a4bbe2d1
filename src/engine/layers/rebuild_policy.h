#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/layers/layer_context.h"

namespace paulimesh::layers {

// What one worker has done in a period.
struct WorkerLoad {
  uint64_t term_count = 0;
  uint64_t slot_count = 0;
  uint64_t work = 0;  // Modelled nanoseconds of one core.
  uint64_t busy_nanoseconds = 0;
  uint64_t has_spare_memory = 0;
};

uint64_t estimate_period_work(const StageTotals& totals, uint64_t slot_count, uint64_t new_slot_count,
                              size_t stage_count);

// Decides when rebuilding the stores pays, under a new map or without their absent terms. All workers give it the same
// input.
class RebuildPolicy {
 public:
  // The shares may be 0, and have any sum.
  explicit RebuildPolicy(std::span<const double> base_shares = {});

  void record_period(std::span<const WorkerLoad> loads);
  [[nodiscard]] bool is_rebuild_due(uint64_t remaining_period_count) const;
  // Returns the shares of the next map: the base shares, shifted toward the measured speeds.
  std::vector<double> start_rebuild();
  // Labels that suit a much smaller operator give more ghosts. While it still grows quickly, a move costs little.
  [[nodiscard]] bool has_outgrown_labels(uint64_t remaining_period_count) const;
  // Like start_rebuild, for a map with new labels.
  std::vector<double> start_relabeling();

 private:
  [[nodiscard]] std::vector<double> compute_target_shares() const;

  std::vector<double> base_shares_;
  std::vector<WorkerLoad> loads_;
  // By rank, summed over the periods with weights that fall with their age.
  std::vector<double> works_;
  std::vector<double> busy_times_;
  std::vector<double> planned_shares_;
  double labeled_term_count_ = 0;  // In the first period under the present labels.
  double growth_ = 1;              // Of the term count in the last period.
  double excess_work_ = 0;         // What the workers have spent in the last period on waiting for the most loaded one.
  double lost_work_ = 0;           // The same since the last rebuild.
};

}  // namespace paulimesh::layers
