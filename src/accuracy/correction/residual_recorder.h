#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "accuracy/correction/basis_segment.h"
#include "accuracy/correction/damping_bound.h"
#include "accuracy/correction/path_continuation.h"
#include "accuracy/correction/reference_tables.h"
#include "accuracy/correction/shifted_state_tracer.h"
#include "accuracy/correction/tangent_weights.h"
#include "accuracy/correction/term_sample.h"
#include "engine/state/run_state.h"
#include "engine/state/schedule.h"

namespace paulimesh {

// Computes ErrorScales::effective_l1 and residual_l1; see docs/accuracy.md. It lists the truncated branches of a sample
// of the terms and adds their magnitudes, so unlike a correction it depends on no cancellation and on no evolved state.
class ResidualRecorder {
 public:
  ResidualRecorder(const Program& program, const EngineOptions& options, const ProgramScales& scales,
                   WorkerOperator& terms, RunState& run);

  // Whether the next two methods read the term table for `step`. Otherwise they do nothing.
  [[nodiscard]] bool is_recorded(const ScheduledStep& step) const;
  // Collective. Called before and after each step. `reference` is null if the step has no correction.
  void begin_step(const ScheduledStep& step, const correction::ReferenceTables* reference);
  void end_step(const ScheduledStep& step, const correction::ReferenceTables* reference);

 private:
  struct WeightedNorms {
    double effective_l1 = 0;
    double residual_l1 = 0;
    double final_l1 = 0;  // `effective_l1` with the values at the end of a PathContinuation.
    // Only with amplitude damping: the 1-norm of the listed strings, and the same weighted by their DampingBound.
    double listed_l1 = 0;
    double damping_l1 = 0;
  };
  class BranchScanner;

  void select_segment(correction::ProgramPosition position, const correction::ReferenceTables* reference);
  correction::PathContinuation& prepare_repetition_continuation(size_t step);
  correction::PathContinuation& prepare_program_continuation();
  // Returns the largest correlation of two qubits that `reference` lacks in an initial state, from a sample of pairs.
  [[nodiscard]] double measure_missing_correlation(const correction::ReferenceTables& reference) const;
  // The same for the pairs that the parities of a state suggest, which a sample of pairs can miss.
  [[nodiscard]] double measure_missing_pair_correlation(const correction::ReferenceTables& reference) const;
  // Returns the root of the largest correlation of two qubits that `reference` may lack by the end of the repetition.
  [[nodiscard]] double bound_correlation(const correction::ReferenceTables* reference) const;
  [[nodiscard]] size_t count_sums() const;
  // Returns the size of the sums that all threads hold during measure_norms.
  [[nodiscard]] size_t count_scan_bytes() const;
  void add_swept_terms(const correction::ReferenceTables* reference, WeightedNorms& norms) const;
  // Returns the mean DampingBound of the strings that the growth step `step` truncated. `norms` is from its end.
  [[nodiscard]] double compute_mean_damping_bound(size_t step, const WeightedNorms& norms) const;
  // Returns the largest norms over the states, for the operations of the step that are in the segment of `position`.
  // With kCoefficientColumn as `column`, it adds the sums for a gradient to the run's ErrorScales.
  // `truncated_l1` is that of the step, or 0 to trace no paths.
  WeightedNorms measure_norms(correction::ProgramPosition position, const correction::ReferenceTables* reference,
                              double truncated_l1, uint32_t column = kCoefficientColumn);
  // Adds the truncated branches of the tangents to ErrorScales::source_derivative_l1.
  void add_tangent_branches(const ScheduledStep& step);
  // Adds the derivatives that later gates can give truncated strings of the 1-norm `l1_norm` at a hub.
  void add_hub_derivatives(double l1_norm);

  const Program& program_;
  const EngineOptions& options_;
  double operator_scale_;
  WorkerOperator& terms_;
  RunState& run_;
  size_t observable_qubit_count_ = 0;  // The most of any term.
  correction::BasisSegment segment_;
  std::shared_ptr<const Evaluator> evaluator_;  // Of the segment's basis.
  std::vector<correction::StateClass> state_classes_;
  std::unique_ptr<correction::DampingBound> damping_bound_;  // Null until the first segment is selected.
  std::optional<double> missing_correlation_;                // Of the segment, if it has a hub.
  // Null until their first use. A value belongs to the end of its repetition, and a gradient to that of the program.
  std::unique_ptr<correction::PathContinuation> repetition_continuation_;
  std::unique_ptr<correction::PathContinuation> program_continuation_;
  std::optional<correction::ShiftedStateTracer> shifted_state_tracer_;  // Empty until its first use.
  correction::TermSample sample_;
  correction::TangentWeights tangent_weights_;  // Empty until their first use.
  std::vector<double> parameter_scales_;        // The largest derivative of an angle; the unit of the parameter's sums.
  // Of the present step.
  size_t repetition_ = 0;
  double initial_truncated_l1_ = 0;
  double initial_dropped_norm_ = 0;
  WeightedNorms initial_norms_;
};

}  // namespace paulimesh
