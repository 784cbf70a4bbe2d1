#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <optional>
#include <vector>

#include "engine/operator/round_executor.h"
#include "engine/operator/worker_operator.h"
#include "engine/rounds/scaling_span_cache.h"
#include "engine/state/operator_frame.h"
#include "engine/state/progress.h"
#include "engine/state/run_state.h"
#include "engine/state/schedule.h"
#include "engine/steps/step_extensions.h"

namespace paulimesh {

// Applies the growth steps of a program to a worker's terms, and calls the observers that record their results.
class StepRunner {
 public:
  StepRunner(const StepContext& context, Progress& progress, const StepExtensions& extensions = {});

  // Sets the operator and its norm balance to those of layer 0. Only rank 0 stores terms.
  void load_observable(uint32_t rank);
  // Collective. Applies the step RunState::step_index and increments that.
  void run_step();
  // Collective. Checks the terms against the norm balance and counts them by worker, without changing them.
  void verify_terms();
  // Collective. Leaves all terms in the table.
  void discard_cache() { executor_->release_cache(); }
  // Collective. Must precede any move of terms. `share` is this worker's fraction of the terms after it.
  void prepare_move(double share) {
    executor_->prepare_move(static_cast<uint64_t>(share * static_cast<double>(run_.balance.stored_term_count)));
  }
  // Sets RunState::observer_fields.
  void save_observers();
  // Follows the replacement of the run's state by a saved one. Restores the observers, and lets the empty operator
  // receive terms in the form in which that run held them. Throws std::runtime_error.
  void restore_run();
  // The most terms with which this worker has completed a scaling pass.
  [[nodiscard]] uint64_t get_peak_term_count() const { return peak_term_count_; }
  // The result is valid until the next call that changes or moves the terms.
  [[nodiscard]] TermSet& get_term_set() const { return executor_->get_term_set(); }
  // Returns the frame of the terms between two steps.
  [[nodiscard]] OperatorFrame make_frame() const;
  // May be called from any thread.
  void request_thread_count(uint32_t thread_count) { requested_thread_count_ = thread_count; }

 private:
  // Returns null unless the step's sweep evaluates the terms.
  const Evaluator* prepare_evaluator(const ScheduledStep& step);
  void update_cutoffs();
  [[nodiscard]] bool has_short_tasks() const;
  StepDescription describe_step(const ScheduledStep& step);
  void apply_operations(const ScheduledStep& step);
  void apply_transform(const Operation& operation, bool is_inverse);
  // `position` counts the operations of the step before the scaling span.
  void run_rounds(const ScalingSpan& scaling_span, const ScheduledStep& step, size_t position);
  // Returns the totals of Workspace::sums.
  std::vector<WideFixedPoint> scale_terms(const ScalingContext& context, const std::optional<ScalingKey>& key,
                                          bool precedes_rounds);
  // `end_position` counts the operations of the step that are applied.
  void apply_deferred_scaling(const ScalingSpan& scaling_span, const ScheduledStep& step, size_t end_position);
  void record_statistics(const StepTotals& totals);
  void check_partition_capacity();
  std::vector<uint64_t> count_partition_terms();

  const Program& program_;
  const EngineOptions& options_;
  ProgramScales scales_;
  WorkerOperator& terms_;
  RunState& run_;
  Progress& progress_;
  TruncationPolicy select_cutoffs_;
  std::vector<std::unique_ptr<StepObserver>> observers_;
  std::unique_ptr<RoundExecutor> executor_;
  ScalingSpanCache scaling_spans_;
  std::shared_ptr<const Evaluator> evaluator_;
  std::atomic<uint32_t> requested_thread_count_;
  std::chrono::steady_clock::time_point step_start_time_;
  double step_waiting_seconds_ = 0;
  std::vector<uint64_t> partition_counts_;  // Before the step, if partitions have a capacity.
  std::optional<CapacityError> refusal_;
  uint64_t peak_term_count_ = 0;
};

}  // namespace paulimesh
