#include "engine/correlators/correlator_observer.h"

#include <algorithm>

#include "base/charged_allocation.h"
#include "engine/correlators/equal_time_evaluator.h"
#include "engine/correlators/otoc_evaluator.h"
#include "engine/correlators/product_state_evaluator.h"
#include "engine/correlators/two_time_evaluator.h"

namespace paulimesh {

void CorrelatorObserver::select_basis(const Basis& basis) {
  if (evaluator_ && basis_ == &basis) return;
  evaluator_.reset();
  basis_ = &basis;
  const Program& program = context_.program;
  MemoryBudget& budget = context_.terms.context.budget;
  const std::atomic<bool>* cancelled = context_.options.cancelled;
  switch (program.correlator->kind) {
    case CorrelatorKind::kTwoTime:
      evaluator_ =
          make_charged_object<TwoTimeEvaluator>(budget, cancelled, basis, program, context_.terms.orbits.get());
      break;
    case CorrelatorKind::kOutOfTimeOrder:
      evaluator_ = make_charged_object<OtocEvaluator>(budget, cancelled, basis, program);
      break;
    case CorrelatorKind::kEqualTime:
      if (std::ranges::all_of(*program.correlator->product_states, &ProductState::is_stabilizer_state)) {
        evaluator_ = make_charged_object<EqualTimeEvaluator>(budget, cancelled, basis, program);
      } else {
        evaluator_ = make_charged_object<ProductStateEvaluator>(budget, cancelled, basis);
      }
      break;
  }
}

void CorrelatorObserver::read_terms(const ScheduledStep& step, const TermSet& terms) {
  const GrowthStep& growth_step = context_.program.steps[step.program_step];
  if (!growth_step.ends_repetition) return;
  select_basis(*growth_step.basis);
  CorrelatorPass pass(context_, terms);
  const CorrelatorColumn column = evaluator_->evaluate_operator(pass);

  const Correlator& correlator = *context_.program.correlator;
  CorrelatorValues& result = context_.run.result.correlator;
  result.source_norm = correlator.source_norm;
  result.probe_norm = correlator.probe_norm;
  for (size_t state = result.state_purities.size(); state < context_.program.initial_states.size(); ++state)
    result.state_purities.push_back(correlator.product_states ? (*correlator.product_states)[state].compute_purity()
                                                              : 1);
  result.values.resize(column.size());
  result.imaginary_values.resize(correlator.kind == CorrelatorKind::kTwoTime ? column.size() : 0);
  for (size_t row = 0; row < column.size(); ++row) {
    result.values[row].push_back(column[row].real());
    if (!result.imaginary_values.empty()) result.imaginary_values[row].push_back(column[row].imag());
  }
}

}  // namespace paulimesh
