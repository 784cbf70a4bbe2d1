#include "circuit/model/angle_limit.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

namespace paulimesh {

std::string describe_excessive_angle(const Rotation& rotation, double angle) {
  return fmt::format("the rotation about \"{}\" has angle {}; its magnitude must be at most {}",
                     format_pauli(rotation.generator), angle, kMaxAngleMagnitude);
}

AngleChecker::AngleChecker(const std::vector<std::vector<double>>& parameter_points)
    : parameter_points_(&parameter_points) {
  for (const std::vector<double>& point : parameter_points) {
    max_magnitudes_.resize(point.size());
    for (size_t index = 0; index < point.size(); ++index) {
      max_magnitudes_[index] = std::max(max_magnitudes_[index], std::abs(point[index]));
    }
  }
}

std::optional<std::string> AngleChecker::find_error(const UnitaryGate& gate) {
  // Only terms near the limit that cancel need an evaluation at each point. Beyond this count the compiler checks them.
  constexpr uint64_t kMaxEvaluatedTermCount = 1'000'000'000;
  for (const Rotation& rotation : gate.rotations) {
    double bound = std::abs(rotation.constant);
    for (const ParameterTerm& term : rotation.parameter_terms) {
      bound += std::abs(term.scale) * max_magnitudes_.at(term.parameter);
    }
    if (bound <= kMaxAngleMagnitude) continue;
    if (rotation.parameter_terms.empty()) return describe_excessive_angle(rotation, rotation.constant);
    if (evaluated_term_count_ > kMaxEvaluatedTermCount) continue;
    evaluated_term_count_ += parameter_points_->size() * rotation.parameter_terms.size();
    for (const std::vector<double>& point : *parameter_points_) {
      double angle = rotation.constant;
      for (const ParameterTerm& term : rotation.parameter_terms) angle += term.scale * point[term.parameter];
      if (!(std::abs(angle) <= kMaxAngleMagnitude)) return describe_excessive_angle(rotation, angle);
    }
  }
  return std::nullopt;
}

void AngleChecker::check_circuit(const Circuit& circuit) {
  for (const std::vector<Gate>& layer : circuit.layers) {
    for (const Gate& gate : layer) {
      const auto* unitary = std::get_if<UnitaryGate>(&gate);
      if (unitary == nullptr) continue;
      if (const auto message = find_error(*unitary)) throw InvalidInput("circuit: " + *message);
    }
  }
}

}  // namespace paulimesh
