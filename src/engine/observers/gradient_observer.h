#pragma once

#include <vector>

#include "engine/observers/step_observer.h"

namespace paulimesh {

// Computes RunResult::gradients, in backward passes or in forward mode. Without Program::gradient it does nothing.
class GradientObserver final : public StepObserver {
 public:
  explicit GradientObserver(const StepContext& context)
      : program_(context.program), scales_(context.scales), terms_(context.terms), run_(context.run) {}

  void configure_pass(const ScalingPass& pass, ScalingContext& scaling) override;
  void record_pass(const ScalingPass& pass, std::span<const WideFixedPoint> sums) override;
  void save_state(nlohmann::json& fields) const override;
  void restore_state(const nlohmann::json& fields) override;

 private:
  // `sums` are the values of the tangent at the end of a pass.
  void record_forward_derivatives(const ScalingPass& pass, std::span<const WideFixedPoint> sums);
  void record_backward_derivatives(const ScalingPass& pass, std::span<const WideFixedPoint> sums);

  const Program& program_;
  ProgramScales scales_;
  WorkerOperator& terms_;
  RunState& run_;
  std::vector<double> partial_gradient_;  // Of the present backward pass, or [parameter][state] in forward mode.
};

}  // namespace paulimesh
