#pragma once

#include <memory>
#include <utility>

#include "accuracy/sampling/value_sampler.h"
#include "engine/observers/step_observer.h"

namespace paulimesh::sampling {

// Computes RunResult::sampled_values. It reads no term, and exchanges no message.
class SampleRecorder final : public StepObserver {
 public:
  SampleRecorder(const StepContext& context, std::shared_ptr<ValueSampler> sampler)
      : program_(context.program), run_(context.run), sampler_(std::move(sampler)) {}

  void end_step(const ScheduledStep& step) override;

 private:
  const Program& program_;
  RunState& run_;
  std::shared_ptr<ValueSampler> sampler_;
};

}  // namespace paulimesh::sampling
