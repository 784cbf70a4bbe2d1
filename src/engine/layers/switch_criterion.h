#pragma once

#include <cstdint>

#include "engine/layers/layer_plan.h"
#include "engine/operator/execution_context.h"
#include "engine/operator/term_set.h"

namespace paulimesh::layers {

// Collective. Returns whether the paths that the layer rule omits would weigh little beside the branches that every
// rule truncates. That fails while most terms are far above the cutoff. `factor` converts coefficients to the plan's
// unit.
bool is_dominated_by_truncation(ExecutionContext& context, const TermSet& terms, const LayerPlan& plan, double factor);

// Detects that the omitted paths amplify some terms, as with weak interactions on a small lattice, or damp them, as
// with a uniform potential. Both norms are sums over the periods, with a weight that falls with their age.
struct GainMonitor {
  void record_period(double period_gained_norm, double period_truncated_norm);
  // If so, the run returns to the rule of single gates.
  [[nodiscard]] bool is_change_excessive() const;

  uint64_t period_count = 0;
  double gained_norm = 0;
  double truncated_norm = 0;
};

}  // namespace paulimesh::layers
