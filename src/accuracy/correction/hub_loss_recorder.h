#pragma once

#include <optional>

#include "engine/observers/step_observer.h"

namespace paulimesh {

// Computes ErrorScales::effective_l1 for a program with Program::correlator, whose branches are not sampled. If the
// circuit has a hub, each truncated branch counts with its whole magnitude. Otherwise the field stays empty.
class HubLossRecorder final : public StepObserver {
 public:
  explicit HubLossRecorder(const StepContext& context) : context_(context) {}

  void begin_step(const ScheduledStep& step) override;
  void end_step(const ScheduledStep& step) override;

 private:
  [[nodiscard]] bool has_hub_in_first_repetition() const;

  StepContext context_;
  std::optional<bool> has_hub_;
};

}  // namespace paulimesh
