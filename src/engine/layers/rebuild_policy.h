#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/layers/layer_context.h"
#include "engine/layers/speed_estimator.h"

namespace paulimesh::layers {

// What one worker has done in a period.
struct WorkerLoad {
  uint64_t term_count = 0;
  uint64_t slot_count = 0;
  uint64_t work = 0;  // Modelled nanoseconds of one core.
  uint64_t busy_nanoseconds = 0;
  uint64_t has_spare_memory = 0;
  uint64_t needs_larger_index = 0;  // For the next period.
  uint64_t needs_compaction = 0;    // The same.
  uint64_t sent_bytes = 0;          // Without those of moves.
  uint64_t moved_count = 0;         // Of the terms that it has sent.
  uint64_t move_nanoseconds = 0;    // Of a move of slices before the period, with its plan.
  uint64_t peak_memory_bytes = 0;
};

std::vector<double> list_loads(std::span<const WorkerLoad> loads, uint64_t WorkerLoad::*field);

uint64_t estimate_period_work(const StageTotals& totals, uint64_t slot_count, uint64_t new_slot_count,
                              size_t stage_count);

// Decides when it pays to move slices, or to rebuild the stores under a new map or without their absent terms. All
// workers give it the same input.
class RebuildPolicy {
 public:
  // The shares may be 0, and have any sum.
  explicit RebuildPolicy(std::span<const double> base_shares = {});

  void record_period(std::span<const WorkerLoad> loads);
  // `loads` are those of the period after a move. A slow network makes later moves of slices less frequent.
  void record_move(std::span<const WorkerLoad> loads);
  // The next two require a recorded period.
  [[nodiscard]] bool is_slice_move_due(uint64_t remaining_period_count) const;
  // If the map `has_slices`, uneven work alone is no reason.
  [[nodiscard]] bool is_rebuild_due(uint64_t remaining_period_count, bool has_slices) const;
  // Like start_rebuild, for a move of slices.
  std::vector<double> start_slice_move();
  // Returns the shares of the next map: the base shares, shifted toward the measured speeds.
  std::vector<double> start_rebuild();
  // Labels that suit a much smaller operator give more ghosts. While it still grows quickly, a move costs little.
  [[nodiscard]] bool has_outgrown_labels(uint64_t remaining_period_count) const;
  // Like start_rebuild, for a map with new labels.
  std::vector<double> start_relabeling();

 private:
  [[nodiscard]] std::vector<double> compute_target_shares() const;
  [[nodiscard]] bool lacks_memory() const;
  // Returns the modelled work of a move of slices after the last recorded period.
  [[nodiscard]] double estimate_move_work() const;

  std::vector<double> base_shares_;
  std::vector<WorkerLoad> loads_;
  SpeedEstimator speeds_;
  std::vector<double> planned_shares_;
  double labeled_term_count_ = 0;   // In the first period under the present labels.
  bool has_lacked_memory_ = false;  // The shares then no longer follow the speeds.
  double growth_ = 1;               // Of the term count in the last period.
  double imbalance_ = 0;  // The largest relative excess of a worker's work over its target share, in the last period.
  double lost_work_ = 0;  // What the workers have spent on waiting for the most loaded one since the last move.
  double planned_move_nanoseconds_ = 0;  // The modelled time of the last move of slices.
  double move_cost_factor_ = 1;          // The measured time of recent moves of slices over their modelled one.
};

}  // namespace paulimesh::layers
