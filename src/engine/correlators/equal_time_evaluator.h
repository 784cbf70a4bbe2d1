#pragma once

#include <vector>

#include "engine/correlators/correlator_pass.h"
#include "engine/correlators/state_action.h"

namespace paulimesh {

// Evaluates <A_i A_j> as the inner product of the vectors A_i|psi> and A_j|psi>. Their components along |psi> are the
// means, and the others give the connected part, which is exactly 0 for factors that flip no common set of qubits.
class EqualTimeEvaluator final : public CorrelatorEvaluator {
 public:
  EqualTimeEvaluator(const Basis& basis, const Program& program);

  [[nodiscard]] CorrelatorColumn evaluate_operator(CorrelatorPass& pass) const override;

 private:
  static constexpr uint32_t kNoRow = UINT32_MAX;

  // Returns a row of the factors' means, and then for each source a row of its connected parts.
  [[nodiscard]] std::vector<double> sum_inner_products(CorrelatorPass& pass, const StateAction& action) const;

  std::vector<StateAction> actions_;  // By state.
  std::vector<uint32_t> rows_;        // By factor; kNoRow unless it is a source.
  uint32_t row_count_ = 1;
};

}  // namespace paulimesh
