#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "engine/propagation.h"
#include "engine/support/memory_budget.h"
#include "job/job_result.h"

namespace paulimesh {

// One propagation in this process. It holds the final or refused operator until it is destroyed.
class LocalRun {
 public:
  // The engine's result with its spare capacity, and the copies that are made of it when the run ends.
  static constexpr uint64_t kResultCopyCount = 9;

  // Called before each growth step. Returns the thread count for that step.
  using StepCallback = std::function<uint32_t(const Progress& progress)>;

  LocalRun(std::shared_ptr<const Program> program, const EngineOptions& options, MemoryBudget& budget);

  // Propagates to the end, or returns the refusal of a growth step. A refusal releases the operator.
  std::optional<CapacityError> propagate_operator(const StepCallback& before_step);

  // Recomputes the operator at the layer that the refusal names. Memory use is not exactly reproducible, so the
  // replay may be refused earlier; it then starts again with that refusal.
  void replay_to_refusal(const StepCallback& before_step);

  // Applies from the next round on. Any thread may call it.
  void set_thread_count(uint32_t thread_count);

  [[nodiscard]] const RunOutcome& get_outcome() const { return outcome_; }
  // Null if there is no operator, as when the observable itself exceeds a limit.
  [[nodiscard]] Propagation* get_propagation() { return propagation_.get(); }

 private:
  // Returns false after a refusal, which it records.
  bool advance_to_step(uint64_t step_index, const StepCallback& before_step);
  void replace_propagation(std::unique_ptr<Propagation> propagation);

  std::shared_ptr<const Program> program_;
  EngineOptions options_;
  MemoryBudget& budget_;
  std::mutex mutex_;  // Guards the replacement of `propagation_`.
  std::unique_ptr<Propagation> propagation_;
  bool is_observable_loaded_ = false;
  RunOutcome outcome_;
};

}  // namespace paulimesh
