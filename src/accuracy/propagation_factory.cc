#include "accuracy/propagation_factory.h"

#include "accuracy/budget/budget_propagation.h"
#include "accuracy/correction/corrector.h"
#include "accuracy/correction/hub_loss_recorder.h"
#include "accuracy/refinement/refined_propagation.h"
#include "accuracy/sampling/sample_recorder.h"
#include "engine/correlators/correlator_observer.h"
#include "engine/correlators/shifted_state_observer.h"
#include "engine/cutoff_propagation.h"
#include "engine/layers/switching_propagation.h"

namespace paulimesh {
namespace {

// `sampler` may be null.
std::unique_ptr<Propagation> assemble_propagation(std::shared_ptr<const Program> program, const EngineOptions& options,
                                                  MemoryBudget& budget,
                                                  const std::shared_ptr<sampling::ValueSampler>& sampler) {
  if (program->accuracy) {
    const auto create_level = [sampler](std::shared_ptr<const Program> level_program,
                                        const EngineOptions& level_options, MemoryBudget& level_budget) {
      return assemble_propagation(std::move(level_program), level_options, level_budget, sampler);
    };
    return std::make_unique<RefinedPropagation>(std::move(program), options, budget, create_level);
  }
  if (program->truncation.max_term_count)
    return std::make_unique<BudgetPropagation>(std::move(program), options, budget);
  if (layers::may_use_layers(*program))
    return std::make_unique<SwitchingPropagation>(std::move(program), options, budget);
  StepExtensions extensions;
  extensions.observer_factories.emplace_back([](const StepContext& context) -> std::unique_ptr<StepObserver> {
    if (context.program.correlator) return std::make_unique<CorrelatorObserver>(context);
    return std::make_unique<Corrector>(context);
  });
  if (program->correlator) {
    extensions.observer_factories.emplace_back(
        [](const StepContext& context) { return std::make_unique<HubLossRecorder>(context); });
  }
  if (program->shifted_states) {
    extensions.observer_factories.emplace_back(
        [](const StepContext& context) { return std::make_unique<ShiftedStateObserver>(context); });
  }
  if (sampler) {
    extensions.observer_factories.emplace_back(
        [sampler](const StepContext& context) { return std::make_unique<sampling::SampleRecorder>(context, sampler); });
  }
  return std::make_unique<CutoffPropagation>(std::move(program), options, budget, extensions);
}

}  // namespace

std::unique_ptr<Propagation> create_propagation(std::shared_ptr<const Program> program, const EngineOptions& options,
                                                MemoryBudget& budget) {
  const auto sampler = program->computes_corrections
                           ? std::make_shared<sampling::ValueSampler>(program, budget, options.cancelled)
                           : nullptr;
  return assemble_propagation(std::move(program), options, budget, sampler);
}

std::unique_ptr<Propagation> create_pilot_propagation(std::shared_ptr<const Program> program,
                                                      const EngineOptions& options, MemoryBudget& budget) {
  return assemble_propagation(std::move(program), options, budget, nullptr);
}

}  // namespace paulimesh
