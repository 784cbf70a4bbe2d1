#pragma once

#include <optional>
#include <span>

#include <nlohmann/json.hpp>

#include "accuracy/budget/budget_corrector.h"
#include "engine/matrix/matrix_operator.h"
#include "engine/matrix/state_values.h"
#include "engine/state/run_result.h"

namespace paulimesh {

// Takes one worker's part of a MatrixOperator and its corrector through the windows of a program, and records each
// repetition. After any exception the object can only be destroyed.
class BudgetStepper {
 public:
  // `program` and the objects of `context` must outlive the stepper.
  BudgetStepper(const Program& program, const matrix::MatrixContext& context, matrix::SelectionRule rule);

  [[nodiscard]] matrix::MatrixOperator& get_operator() { return terms_; }
  // Null without a correction, and until prepare_references.
  [[nodiscard]] matrix::TermAttachments* get_attachments() { return corrector_ ? &*corrector_ : nullptr; }
  uint64_t take_evaluation_work() { return corrector_ ? corrector_->take_evaluation_work() : 0; }

  // Everything but the terms.
  [[nodiscard]] nlohmann::json save_state() const;
  void restore_state(const nlohmann::json& state);
  [[nodiscard]] uint64_t count_state_bytes() const;

  // Computes the references unless it has done so. It must precede run_step, and join_workers if further steps follow
  // one that has run.
  void prepare_references();
  // These two are collective.
  void join_workers(std::span<const double> shares);
  // Applies the step `step_index`, and adds to `result` what is complete afterwards.
  matrix::TermTotals run_step(uint64_t step_index, RunResult& result, std::vector<uint64_t>& worker_term_counts);

 private:
  [[nodiscard]] bool is_window_complete() const {
    return applied_segment_count_ == window_.segments.size() * window_.repeat_count;
  }
  void begin_window();
  // Returns true if the segment ends a growth step.
  bool apply_next_segment(bool is_last_step);
  void record_repetition(const GrowthStep& step, const matrix::TermTotals& totals, RunResult& result);
  void record_corrections(RunResult& result);

  const Program& program_;
  matrix::MatrixContext context_;
  matrix::LayerSchedule schedule_;
  matrix::MatrixOperator terms_;
  matrix::Window window_;
  uint64_t window_count_ = 0;           // That have begun.
  uint64_t applied_segment_count_ = 0;  // Of the window.
  CorrectorState corrector_state_;
  bool has_prepared_references_ = false;
  std::optional<BudgetCorrector> corrector_;
  std::optional<Evaluator> evaluator_;
  std::optional<matrix::StateValues> state_values_;
};

}  // namespace paulimesh
