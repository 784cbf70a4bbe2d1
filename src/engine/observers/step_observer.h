#pragma once

#include <span>

#include <nlohmann/json_fwd.hpp>

#include "engine/operator/term_set.h"
#include "engine/operator/worker_operator.h"
#include "engine/state/run_state.h"
#include "engine/state/schedule.h"

namespace paulimesh {

// The parts of one worker's propagation. They outlive every object that receives them.
struct StepContext {
  const Program& program;
  const EngineOptions& options;
  ProgramScales scales;
  WorkerOperator& terms;
  RunState& run;
};

// The scaling pass after a scaling span of `step`.
struct ScalingPass {
  const ScheduledStep& step;
  const ScalingSpan& scaling_span;
  bool ends_step = false;
  const Evaluator* evaluator = nullptr;  // Set if the pass evaluates the terms.
};

// Derives a part of RunState::result from the steps of a run. All methods but the last two are collective, and the
// observers are called in a fixed order, so one may read what an earlier one has recorded.
class StepObserver {
 public:
  virtual ~StepObserver() = default;

  virtual void begin_step(const ScheduledStep& /*step*/) {}
  // Selects the columns that the pass reads and writes.
  virtual void configure_pass(const ScalingPass& /*pass*/, ScalingContext& /*scaling*/) {}
  // `sums` are the totals of Workspace::sums over all workers: one for each initial state, or in a backward pass for
  // each gate.
  virtual void record_pass(const ScalingPass& /*pass*/, std::span<const WideFixedPoint> /*sums*/) {}
  // Precedes end_step. `terms` are those after the step, in the storage that its rounds have left them in.
  virtual void read_terms(const ScheduledStep& /*step*/, const TermSet& /*terms*/) {}
  // Whether end_step needs the terms in WorkerOperator::table.
  [[nodiscard]] virtual bool reads_table(const ScheduledStep& /*step*/) const { return false; }
  virtual void end_step(const ScheduledStep& /*step*/) {}

  // Adds what the observer keeps between steps, which is equal on all workers, to RunState::observer_fields.
  virtual void save_state(nlohmann::json& /*fields*/) const {}
  // `fields` is an object. Throws nlohmann::json::exception.
  virtual void restore_state(const nlohmann::json& /*fields*/) {}
};

}  // namespace paulimesh
