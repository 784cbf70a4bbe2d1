#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "engine/correction/image_maps.h"
#include "engine/correction/reference_tables.h"
#include "engine/run_state.h"
#include "engine/schedule.h"
#include "engine/worker_operator.h"

namespace paulimesh {

// Computes RunResult::corrections; see docs/accuracy-correction.md. What a growth step truncates is the exact image of
// the operator before it less the operator after it, so this class only reads the terms between steps. All that it
// needs across a checkpoint is RunState::pending_corrections.
class Corrector {
 public:
  Corrector(const Program& program, const EngineOptions& options, const ProgramScales& scales, WorkerOperator& terms,
            RunState& run);

  // Collective. Called before and after each step; they do nothing without Program::computes_corrections.
  void begin_step(const ScheduledStep& step);
  void end_step(const ScheduledStep& step);

 private:
  // Returns false if no reference applies to the repetition of `program_step`.
  bool select_reference(size_t program_step);
  // Adds the value of the operator's image under the step, or without a threshold subtracts that of the operator.
  // Returns false if that takes too many evaluations.
  bool add_operator_values(std::optional<double> expansion_threshold);
  // Returns this worker's sums by lane, followed by the number of evaluations.
  std::vector<uint64_t> sum_local_terms(size_t state_index, std::optional<double> expansion_threshold,
                                        uint64_t max_evaluation_count);
  [[nodiscard]] double choose_expansion_threshold() const;
  void stop_corrections();

  const Program& program_;
  const EngineOptions& options_;
  double operator_scale_;
  double sum_scale_;  // Keeps the sums over the scaled operator within the fixed-point range.
  WorkerOperator& terms_;
  RunState& run_;
  std::unique_ptr<correction::ReferenceTables> reference_;
  bool is_periodic_ = false;  // A repetition ends in the basis that it starts in, so one reference serves all.
  size_t first_reference_step_ = 0;
  std::vector<std::vector<correction::ImageMap>> image_maps_;  // By initial state.
};

}  // namespace paulimesh
