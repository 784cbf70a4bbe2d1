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
    parameter_bounds_.resize(point.size(), {HUGE_VAL, -HUGE_VAL});
    for (size_t index = 0; index < point.size(); ++index) {
      auto& [minimum, maximum] = parameter_bounds_[index];
      minimum = std::min(minimum, point[index]);
      maximum = std::max(maximum, point[index]);
    }
  }
}

std::pair<double, double> AngleChecker::compute_bounds(const LinearExpression& expression) const {
  std::pair bounds{expression.constant, expression.constant};
  for (const ParameterTerm& term : expression.terms) {
    const auto [minimum, maximum] = parameter_bounds_.at(term.parameter);
    bounds.first += std::min(term.scale * minimum, term.scale * maximum);
    bounds.second += std::max(term.scale * minimum, term.scale * maximum);
  }
  return bounds;
}

std::optional<std::string> AngleChecker::find_error(const UnitaryGate& gate) {
  // Only terms near the limit that cancel need an evaluation at each point. Beyond this count the compiler checks them.
  constexpr uint64_t kMaxEvaluatedTermCount = 1'000'000'000;
  for (const Rotation& rotation : gate.rotations) {
    double bound = std::abs(rotation.constant);
    for (const ParameterTerm& term : rotation.parameter_terms) {
      const auto [minimum, maximum] = parameter_bounds_.at(term.parameter);
      bound += std::abs(term.scale) * std::max(-minimum, maximum);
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

std::optional<std::string> AngleChecker::find_error(const Circuit& circuit) {
  for (const std::vector<Gate>& layer : circuit.layers) {
    for (const Gate& gate : layer) {
      const auto* unitary = std::get_if<UnitaryGate>(&gate);
      if (unitary == nullptr) continue;
      if (auto message = find_error(*unitary)) return message;
    }
  }
  return std::nullopt;
}

}  // namespace paulimesh
