#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "engine/layers/rebuild_policy.h"
#include "engine/layers/stage_runner.h"
#include "engine/layers/store_map_planner.h"
#include "engine/layers/sweeper.h"

namespace paulimesh::layers {

// The totals of all workers for one period.
struct PeriodTotals {
  StageTotals stages;
  SweepTotals sweep;
};

// One worker's part of an operator under the layer rule. Methods that name other workers are collective.
class LayerOperator {
 public:
  // `plan` and `evaluator` must outlive the operator.
  LayerOperator(const matrix::MatrixContext& context, const LayerPlan& plan, const Evaluator& evaluator,
                uint64_t index_ceiling);

  // Terms may be appended to its store until the first call of join_workers.
  [[nodiscard]] LayerContext& get_context() { return context_; }
  // Moves the terms so that they follow `shares`, which has an element for each worker. Returns the totals of all
  // workers.
  ValueTotals join_workers(std::span<const double> shares);
  // Frees all but the store. Only join_workers may follow.
  void release_tables();
  // Moves terms among the workers if that pays. Returns whether it has.
  bool review_map(uint64_t remaining_period_count);
  // Throws AccountingError if a contribution of any worker is missing, repeated or altered.
  PeriodTotals run_period(uint64_t period_index);
  // Returns the value of all workers' terms in each state, in their unit. It follows run_period.
  [[nodiscard]] std::vector<double> compute_values();

  // By rank, after the last collective call.
  [[nodiscard]] const std::vector<WorkerLoad>& get_loads() const { return loads_; }
  [[nodiscard]] uint64_t get_cache_bytes() const { return stages_ ? stages_->get_cache_bytes() : 0; }
  [[nodiscard]] uint64_t get_slot_count() const { return uint64_t{context_.store->get_block_count()} * kBlockSize; }
  // The number of terms that this worker has sent since the previous call.
  uint64_t take_moved_count() { return std::exchange(moved_count_, 0); }

 private:
  void rebuild_terms(std::optional<matrix::TermMap> map);
  // Sums `totals` over the workers, and collects their loads.
  template <typename Totals>
  Totals gather_totals(const Totals& totals, const WorkerLoad& load);
  void reserve_growth();

  LayerContext context_;
  const Evaluator& evaluator_;
  std::optional<StageRunner> stages_;
  std::optional<Sweeper> sweeper_;
  StoreMapPlanner planner_;
  RebuildPolicy policy_;
  std::vector<WorkerLoad> loads_;
  ValueTotals totals_;  // Of all workers.
  uint64_t moved_count_ = 0;
  uint64_t new_slot_count_ = 0;  // Of the last period.
  bool has_period_loads_ = false;
};

}  // namespace paulimesh::layers
