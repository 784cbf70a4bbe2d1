#pragma once

#include <optional>

#include "engine/observers/step_observer.h"

namespace paulimesh {

// Computes ErrorScales::truncated_l2 and effective_l1 for a program with Program::correlator, whose branches are not
// sampled. If the circuit has a hub, each truncated branch counts with its whole magnitude in the latter. Otherwise
// that field stays empty.
class HubLossRecorder final : public StepObserver {
 public:
  explicit HubLossRecorder(const StepContext& context) : context_(context) {}

  void begin_step(const ScheduledStep& step) override;
  void end_step(const ScheduledStep& step) override;

 private:
  [[nodiscard]] bool has_hub_in_first_repetition() const;
  [[nodiscard]] double compute_step_truncated_norm() const;  // Squared.

  StepContext context_;
  std::optional<bool> has_hub_;
  // Those of NormBalance at the start of the step.
  double initial_truncated_norm_ = 0;
  double initial_truncated_l1_ = 0;
};

}  // namespace paulimesh
