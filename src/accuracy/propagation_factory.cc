#include "accuracy/propagation_factory.h"

#include "accuracy/budget/budget_propagation.h"
#include "accuracy/correction/corrector.h"
#include "accuracy/correction/hub_loss_recorder.h"
#include "accuracy/refinement/refined_propagation.h"
#include "engine/correlators/correlator_observer.h"
#include "engine/cutoff_propagation.h"
#include "engine/layers/switching_propagation.h"

namespace paulimesh {

std::unique_ptr<Propagation> create_propagation(std::shared_ptr<const Program> program, const EngineOptions& options,
                                                MemoryBudget& budget) {
  if (program->accuracy)
    return std::make_unique<RefinedPropagation>(std::move(program), options, budget, create_propagation);
  if (program->truncation.max_term_count)
    return std::make_unique<BudgetPropagation>(std::move(program), options, budget);
  // A partition capacity refers to the partitions of orbit rounds.
  if (!options.partition_capacity && layers::may_use_layers(*program))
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
  return std::make_unique<CutoffPropagation>(std::move(program), options, budget, extensions);
}

}  // namespace paulimesh
