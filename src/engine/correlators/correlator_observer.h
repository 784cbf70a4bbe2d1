#pragma once

#include <memory>

#include "engine/correlators/correlator_pass.h"
#include "engine/observers/step_observer.h"

namespace paulimesh {

// Appends to RunResult::correlator after each repetition, for a program with Program::correlator.
class CorrelatorObserver final : public StepObserver {
 public:
  explicit CorrelatorObserver(const StepContext& context) : context_(context) {}

  void read_terms(const ScheduledStep& step, const TermSet& terms) override;

 private:
  void select_basis(const Basis& basis);

  StepContext context_;
  const Basis* basis_ = nullptr;  // Of evaluator_.
  std::shared_ptr<const CorrelatorEvaluator> evaluator_;
};

}  // namespace paulimesh
