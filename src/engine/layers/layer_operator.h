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
  // `check_growth` is called before the sweep, when the operator is largest.
  PeriodTotals run_period(uint64_t period_index, bool computes_values = false,
                          const std::function<void()>& check_growth = {});
  // After a period that has computed them: the value of all workers' terms in each state, in their unit.
  [[nodiscard]] const std::vector<double>& get_values() const { return values_; }
  // Collective, after a period. Moves slices so that the work follows `shares`, and returns whether any has moved.
  // Requires a map with uniform labels.
  bool shift_shares(std::span<const double> shares);

  // By rank, after the last collective call.
  [[nodiscard]] const std::vector<WorkerLoad>& get_loads() const { return loads_; }
  [[nodiscard]] uint64_t get_cache_bytes() const {
    return (stages_ ? stages_->get_cache_bytes() : 0) + (sweeper_ ? sweeper_->get_cache_bytes() : 0);
  }
  [[nodiscard]] uint64_t get_slot_count() const { return uint64_t{context_.store->get_block_count()} * kBlockSize; }

 private:
  void rebuild_terms(std::optional<matrix::TermMap> map);
  // Sums `totals` and `value_sums` over the workers, and completes and collects their loads, in one operation.
  template <typename Totals>
  Totals gather_totals(const Totals& totals, WorkerLoad load, std::span<const WideFixedPoint> value_sums = {});
  void reserve_growth();
  // Returns whether the slots of absent terms could make one of the next periods exceed a limit. `peak_term_count` is
  // this worker's in the last period.
  [[nodiscard]] bool needs_compaction(uint64_t peak_term_count) const;

  LayerContext context_;
  const Evaluator& evaluator_;
  std::optional<StageRunner> stages_;
  std::optional<Sweeper> sweeper_;
  StoreMapPlanner planner_;
  RebuildPolicy policy_;
  std::vector<WorkerLoad> loads_;
  ValueTotals totals_;  // Of all workers.
  std::vector<double> values_;
  uint64_t moved_count_ = 0;       // Since the last gather_totals.
  uint64_t move_nanoseconds_ = 0;  // The same.
  uint64_t new_slot_count_ = 0;    // Of the last period.
  bool has_period_loads_ = false;
  bool has_complete_lists_ = false;  // Whether a period has run since the last move.
};

}  // namespace paulimesh::layers
