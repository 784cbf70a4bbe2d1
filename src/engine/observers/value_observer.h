#pragma once

#include "engine/observers/step_observer.h"

namespace paulimesh {

// Appends to RunResult::values and RunResult::steps after each repetition of the first pass.
class ValueObserver final : public StepObserver {
 public:
  explicit ValueObserver(const StepContext& context) : context_(context) {}

  void record_pass(const ScalingPass& pass, std::span<const WideFixedPoint> sums) override;

 private:
  StepContext context_;
};

}  // namespace paulimesh
