#pragma once

#include "engine/correlators/correlator_pass.h"
#include "pauli/mode_multiplier.h"

namespace paulimesh {

// Evaluates one correlation <A B> from its factors in any product states, whose qubits may be mixed or tilted.
//
// A qubit on which only one factor acts is replaced by its means. Terms that flip different sets of the qubits along Z
// are orthogonal, so they are grouped by that set, and ProductMoment evaluates each group on one thread.
class ProductStateEvaluator final : public CorrelatorEvaluator {
 public:
  explicit ProductStateEvaluator(const Basis& basis) : basis_(basis), multiplier_(basis) {}

  // The correlator has one output, of two different sites, and is not connected.
  [[nodiscard]] CorrelatorColumn evaluate_operator(CorrelatorPass& pass) const override;

 private:
  const Basis& basis_;
  ModeMultiplier multiplier_;
};

}  // namespace paulimesh
