#pragma once

#include "engine/state/run_state.h"
#include "engine/state/schedule.h"

namespace paulimesh {

// Computes RunResult::error_scales.
class ErrorScaleRecorder {
 public:
  ErrorScaleRecorder(const Program& program, const ProgramScales& scales, RunState& run)
      : program_(program), operator_scale_(scales.operator_scale), run_(run) {}

  // Called before and after each step. They do nothing without Program::computes_corrections.
  void begin_step() { initial_truncated_norm_ = run_.balance.get_truncated_norm(); }
  void end_step(const ScheduledStep& step);

 private:
  const Program& program_;
  double operator_scale_;
  RunState& run_;
  double initial_truncated_norm_ = 0;
};

}  // namespace paulimesh
