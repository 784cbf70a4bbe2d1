#pragma once

#include <atomic>
#include <vector>

#include "base/cancellation.h"
#include "compiler/program.h"

namespace paulimesh::correction {

// Calls `visit_term` with each gate of `program` and each of its derivatives.
template <typename Visitor>
void visit_parameter_terms(const Program& program, const std::atomic<bool>* cancelled, const Visitor& visit_term) {
  for (const GrowthStep& step : program.steps) {
    check_cancellation(cancelled);
    for (const Operation& operation : *step.operations) {
      const auto* round = std::get_if<Round>(&operation);
      if (round == nullptr) continue;
      for (const CompiledGate& gate : round->gates) {
        for (const ParameterTerm& term : gate.derivatives) visit_term(gate, term);
      }
    }
  }
}

// Converts the truncated branches of tangents to ErrorScales::source_derivative_l1.
struct TangentWeights {
  // A tangent counts as far as it exceeds this multiple of its coefficient. Up to there, the error of a derivative is
  // that of the value times ErrorScales::parameter_sensitivities.
  double typical_ratio = 0;
  std::vector<double> derivative_ratios;  // [parameter]: the derivative that a unit of that excess stands for.
  // [parameter]: the share of the excess that counts without a hub. Only a small angle creates a derivative without a
  // coefficient. At a larger one, most of the excess is from the raise of tangents that cancel.
  std::vector<double> excess_shares;
};

TangentWeights compute_tangent_weights(const Program& program, const std::atomic<bool>* cancelled);

}  // namespace paulimesh::correction
