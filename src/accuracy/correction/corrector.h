#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "accuracy/correction/error_scale_recorder.h"
#include "accuracy/correction/reference_tables.h"
#include "accuracy/correction/residual_recorder.h"
#include "accuracy/correction/term_expander.h"
#include "accuracy/correction/term_sample.h"
#include "engine/kernels/evaluator.h"
#include "engine/observers/step_observer.h"

namespace paulimesh {

// Computes RunResult::corrections; see docs/accuracy.md. What a growth step truncates is the exact image of
// the operator before it less the operator after it, so this class only reads the terms between steps.
class Corrector final : public StepObserver {
 public:
  explicit Corrector(const StepContext& context);

  // These do nothing without Program::computes_corrections.
  void begin_step(const ScheduledStep& step) override;
  void end_step(const ScheduledStep& step) override;
  [[nodiscard]] bool reads_table(const ScheduledStep& step) const override { return residuals_.is_recorded(step); }
  void save_state(nlohmann::json& fields) const override;
  void restore_state(const nlohmann::json& fields) override;

 private:
  // Adds the value of the operator's image under the step or, without a threshold, subtracts that of the operator.
  struct OperatorPass {
    std::optional<double> expansion_threshold;
    uint64_t max_evaluation_count = UINT64_MAX;
    bool evaluates_sample = false;  // Also sums the exact values of the sampled terms.
  };
  // The sums by lane, the number of evaluations, the exact value of the sample, the position errors by lane, and
  // the words of their variances by lane.
  using PassSums = std::vector<uint64_t>;
  using SumsByLag = std::vector<std::vector<double>>;

  // Adds the value of the exact image of the operator under `step`, or ends the corrections.
  void add_step_image(const ScheduledStep& step);
  // Returns false if no reference applies to the repetition of `program_step`.
  bool select_reference(size_t program_step);
  // `step_count` is the number of steps that the operator has passed. Returns whether the sample omits strings that
  // have a value in an initial state.
  bool prepare_sample(size_t step_count, bool is_subtracted);
  [[nodiscard]] double choose_expansion_threshold() const;
  [[nodiscard]] uint64_t choose_evaluation_limit(size_t program_step) const;
  // Returns the factor that keeps the squares of the branches of `pass` within the fixed-point resolution.
  [[nodiscard]] double compute_deviation_scale(const OperatorPass& pass) const;
  void add_position_errors(const OperatorPass& pass, const PassSums& sums, size_t state_index);
  // Returns false if the pass takes too many evaluations.
  bool add_operator_values(const OperatorPass& pass);
  [[nodiscard]] PassSums sum_local_terms(const OperatorPass& pass, size_t state_index) const;
  // Returns the exact value of the terms if OperatorPass::evaluates_sample is set.
  FixedPoint add_terms(const OperatorPass& pass, size_t state_index, const correction::SampleChunk& chunk,
                       correction::TermExpander& expander) const;
  void stop_corrections();

  const Program& program_;
  const EngineOptions& options_;
  double operator_scale_;
  double sum_scale_;  // Keeps the sums over the scaled operator within the fixed-point range.
  WorkerOperator& terms_;
  RunState& run_;
  ErrorScaleRecorder error_scales_;
  ResidualRecorder residuals_;
  std::unique_ptr<correction::ReferenceTables> reference_;
  size_t first_reference_step_ = 0;
  std::shared_ptr<const Evaluator> evaluator_;
  correction::TermSample sample_;
  // The saved state: [state][lag], for the repetitions that are not complete. Empty if no further correction follows.
  SumsByLag pending_corrections_;
  SumsByLag pending_position_errors_;     // For ErrorScales::position_errors.
  SumsByLag pending_position_variances_;  // Their sampling variances, for the scaled operator.
};

}  // namespace paulimesh
