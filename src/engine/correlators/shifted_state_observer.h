#pragma once

#include <vector>

#include "engine/observers/step_observer.h"

namespace paulimesh {

// Adds the derivatives of the initial states to RunResult::gradients. It evaluates the final operator in
// Program::shifted_states, and must follow the GradientObserver.
class ShiftedStateObserver final : public StepObserver {
 public:
  explicit ShiftedStateObserver(const StepContext& context) : context_(context) {}

  void record_pass(const ScalingPass& pass, std::span<const WideFixedPoint> sums) override;
  void read_terms(const ScheduledStep& step, const TermSet& terms) override;
  void save_state(nlohmann::json& fields) const override;
  void restore_state(const nlohmann::json& fields) override;

 private:
  // Collective. Returns the derivative of the value of `terms`, by rotation and then by initial state.
  [[nodiscard]] std::vector<double> evaluate_terms(const Basis& basis, const TermSet& terms) const;

  StepContext context_;
  std::vector<std::vector<double>> pending_derivatives_;  // [state][parameter]; a row is cleared once it is added.
};

}  // namespace paulimesh
