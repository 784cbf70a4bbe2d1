#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <optional>
#include <vector>

#include "engine/correction/corrector.h"
#include "engine/operator/round_executor.h"
#include "engine/operator/worker_operator.h"
#include "engine/rounds/scaling_span_cache.h"
#include "engine/state/progress.h"
#include "engine/state/run_state.h"
#include "engine/state/schedule.h"

namespace paulimesh {

// Applies the growth steps of a program to a worker's terms, and records their results in the run's state.
class StepRunner {
 public:
  StepRunner(const Program& program, const EngineOptions& options, const ProgramScales& scales, WorkerOperator& terms,
             RunState& run, Progress& progress);

  // Sets the operator and its norm balance to those of layer 0. Only rank 0 stores terms.
  void load_observable(uint32_t rank);
  // Collective. Applies the step RunState::step_index and increments that.
  void run_step();
  // Collective. Checks the terms against the norm balance and counts them by worker, without changing them.
  void verify_terms();
  // Collective. Leaves all terms in the table.
  void discard_cache() { executor_->release_cache(); }
  // Collective. Must precede any move of terms. `share` is this worker's fraction of the terms after it. Returns the
  // buckets if the terms are not in the table.
  BucketedTerms* prepare_move(double share) {
    return executor_->prepare_move(static_cast<uint64_t>(share * static_cast<double>(run_.balance.stored_term_count)));
  }
  // Lets an empty operator receive terms in the form in which the run of a restored state held them.
  void restore_term_form() {
    if (!run_.streamed_modes.empty()) executor_->create_empty_buckets(run_.streamed_modes);
  }
  // The most terms with which this worker has completed a scaling pass.
  [[nodiscard]] uint64_t get_peak_term_count() const { return peak_term_count_; }
  [[nodiscard]] const BucketedTerms* get_bucketed_terms() const { return executor_->get_bucketed_terms(); }
  // May be called from any thread.
  void request_thread_count(uint32_t thread_count) { requested_thread_count_ = thread_count; }

 private:
  // Returns null unless the step's sweep evaluates the terms.
  const Evaluator* prepare_evaluator(const ScheduledStep& step);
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
  // `sums` are the values of the tangent at the end of a pass of a forward-mode gradient.
  void record_forward_derivatives(const ScheduledStep& step, std::span<const WideFixedPoint> sums,
                                  const ProbeSettings& settings);
  void record_statistics(const StepTotals& totals);
  void check_partition_capacity();
  std::vector<uint64_t> count_partition_terms();

  const Program& program_;
  const EngineOptions& options_;
  ProgramScales scales_;
  WorkerOperator& terms_;
  RunState& run_;
  Progress& progress_;
  Corrector corrector_;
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
