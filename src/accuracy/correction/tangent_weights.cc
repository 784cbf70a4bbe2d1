#include "accuracy/correction/tangent_weights.h"

#include <algorithm>
#include <cmath>

#include "accuracy/correction/error_scale_recorder.h"
#include "engine/rounds/probes.h"

namespace paulimesh::correction {
namespace {

constexpr double kTypicalTangentDeviationCount = 3;
constexpr double kMinExcessShare = 1.0 / 8;

}  // namespace

TangentWeights compute_tangent_weights(const Program& program, const std::atomic<bool>* cancelled) {
  TangentWeights weights{.derivative_ratios = compute_derivative_ratios(program, cancelled),
                         .excess_shares = std::vector<double>(program.parameter_count, 1)};
  if (has_forward_mode_gradient(program)) return weights;
  const std::vector<double> sensitivities = compute_parameter_sensitivities(program, cancelled);
  double variance = 0;  // The probes of the parameters have independent signs.
  for (size_t parameter = 0; parameter < sensitivities.size(); ++parameter) {
    if (weights.derivative_ratios[parameter] == 0) continue;
    const double tangent_ratio = sensitivities[parameter] / weights.derivative_ratios[parameter];
    variance += tangent_ratio * tangent_ratio;
  }
  weights.typical_ratio = kTypicalTangentDeviationCount * std::sqrt(variance);
  std::ranges::fill(weights.excess_shares, kMinExcessShare);
  visit_parameter_terms(program, cancelled, [&](const CompiledGate& gate, const ParameterTerm& term) {
    double& share = weights.excess_shares[term.parameter];
    share = std::max(share, kMinSensitiveAngle / std::max(std::abs(gate.angle), kMinSensitiveAngle));
  });
  return weights;
}

}  // namespace paulimesh::correction
