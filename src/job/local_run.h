#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "base/memory_budget.h"
#include "compiler/program.h"
#include "engine/propagation.h"
#include "engine/state/engine_options.h"
#include "job/job_result.h"

namespace paulimesh {

// One propagation in this process. It holds the final or refused operator until it is destroyed.
class LocalRun {
 public:
  // The engine's result with its spare capacity, and the copies that are made of it when the run ends.
  static constexpr uint64_t kResultCopyCount = 9;

  // Called before each growth step. Returns the thread count for that step.
  using StepCallback = std::function<uint32_t(const Progress& progress)>;

  // `series_state`, unless it is empty, is a result of save_series_state for another AccuracyTarget, or for the same.
  // The run reuses its levels, and may then end without an operator.
  LocalRun(std::shared_ptr<const Program> program, const EngineOptions& options, MemoryBudget& budget,
           std::string series_state = {});

  // Propagates to the end, or returns the refusal of a growth step. A refusal releases the operator.
  std::optional<CapacityError> propagate_operator(const StepCallback& before_step);

  // Recomputes the operator at the layer that the refusal names. Memory use is not exactly reproducible, so the
  // replay may be refused earlier; it then starts again with that refusal.
  void replay_to_refusal(const StepCallback& before_step);

  // Applies from the next round on. Any thread may call it.
  void set_thread_count(uint32_t thread_count);

  // Requires a run with Program::accuracy that has ended without a refusal.
  [[nodiscard]] std::string save_series_state() { return propagator_->save_state(); }
  [[nodiscard]] const RunOutcome& get_outcome() const { return outcome_; }
  // Null if there is no operator, as when the observable itself exceeds a limit.
  [[nodiscard]] Propagator* get_propagator() { return propagator_.get(); }

 private:
  // Returns false after a refusal, which it records.
  bool advance_to_step(uint64_t step_index, const StepCallback& before_step);
  void replace_propagator(std::unique_ptr<Propagation> propagator);

  std::shared_ptr<const Program> program_;
  EngineOptions options_;
  MemoryBudget& budget_;
  std::string series_state_;
  std::mutex mutex_;  // Guards the replacement of `propagator_`.
  std::unique_ptr<Propagation> propagator_;
  bool is_observable_loaded_ = false;
  RunOutcome outcome_;
};

}  // namespace paulimesh
