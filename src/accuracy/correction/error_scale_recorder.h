#pragma once

#include <vector>

#include "engine/operator/worker_operator.h"
#include "engine/state/run_state.h"
#include "engine/state/schedule.h"

namespace paulimesh {

inline constexpr double kMinSensitiveAngle = 1.0 / 16;

// Returns ErrorScales::parameter_sensitivities.
std::vector<double> compute_parameter_sensitivities(const Program& program, const std::atomic<bool>* cancelled);

// Computes RunResult::error_scales.
class ErrorScaleRecorder {
 public:
  ErrorScaleRecorder(const Program& program, const ProgramScales& scales, WorkerOperator& terms, RunState& run)
      : program_(program), operator_scale_(scales.operator_scale), terms_(terms), run_(run) {}

  // Collective. Called before and after each step. They do nothing without Program::computes_corrections.
  void begin_step() { initial_truncated_norm_ = run_.balance.get_truncated_norm(); }
  void end_step(const ScheduledStep& step);

 private:
  void add_dropped_tangents(size_t parameter, WideFixedPoint local_norm);

  const Program& program_;
  double operator_scale_;
  WorkerOperator& terms_;
  RunState& run_;
  std::vector<double> tangent_scales_;  // As in ProbeSettings; empty until the first pass of a parameter.
  double initial_truncated_norm_ = 0;
};

}  // namespace paulimesh
