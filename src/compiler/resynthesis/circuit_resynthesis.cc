#include "compiler/resynthesis/circuit_resynthesis.h"

#include <algorithm>
#include <cmath>

#include "compiler/angle.h"
#include "compiler/resynthesis/phase_balancing.h"
#include "compiler/resynthesis/rotation_recovery.h"

namespace paulimesh {
namespace {

// These constants determine the gates, so they belong to kArithmeticVersion.
constexpr double kMinSynthesizedAngle = 0.15;
constexpr double kCostPerRadian = 10;  // A rotation costs 1 plus this times its residual.
constexpr double kMaxCostRatio = 0.995;
constexpr double kMaxCostRatioWithLargerAngles = 0.9;
constexpr double kMaxCostRatioWithoutRoundingErrors = 0.6;
constexpr double kMaxBalancedCostRatio = 1.05;      // Balanced phases are periodic, which their cost does not show.
constexpr double kMinRoundingErrorFraction = 0.01;  // Of the distinct angles. Fewer are nearly equal by chance.
constexpr size_t kTrialGateCount = 20'000;

// Statistics of the rotations with constant angles.
class AngleSurvey {
 public:
  explicit AngleSurvey(std::span<const Rotation> rotations) { add_rotations(rotations); }
  explicit AngleSurvey(std::span<const Gate> gates) {
    for (const Gate& gate : gates) add_rotations(std::get<UnitaryGate>(gate).rotations);
  }

  [[nodiscard]] double get_cost() const { return cost_; }
  [[nodiscard]] bool has_large_single_qubit_angle() const { return has_large_single_qubit_angle_; }

  [[nodiscard]] bool is_cheaper_than(const AngleSurvey& other, double max_ratio) const {
    const bool has_larger_angles = max_residual_ > other.max_residual_ + kSynthesisTolerance;
    return cost_ < std::min(max_ratio, has_larger_angles ? kMaxCostRatioWithLargerAngles : 1) * other.cost_;
  }

  // Two angles without quarter turns that differ in their last bits are no sign: they are what the user wrote.
  [[nodiscard]] bool has_rounding_errors() const {
    std::vector<Residual> residuals = residuals_;
    std::ranges::sort(residuals);
    residuals.erase(std::unique(residuals.begin(), residuals.end()), residuals.end());
    size_t error_count = 0;
    for (size_t index = 1; index < residuals.size(); ++index) {
      const double difference = residuals[index].magnitude - residuals[index - 1].magnitude;
      const bool has_quarter_turns = residuals[index].has_quarter_turns || residuals[index - 1].has_quarter_turns;
      if (difference > 0 && difference <= kSynthesisTolerance && has_quarter_turns) ++error_count;
    }
    return error_count > kMinRoundingErrorFraction * residuals.size();
  }

 private:
  struct Residual {
    double magnitude = 0;
    bool has_quarter_turns = false;
    auto operator<=>(const Residual&) const = default;
  };

  void add_rotations(std::span<const Rotation> rotations) {
    for (const Rotation& rotation : rotations) {
      if (!rotation.parameter_terms.empty()) continue;
      const ReducedAngle angle = reduce_angle(rotation, {});
      const double residual = std::abs(angle.residual);
      if (residual == 0) continue;
      has_large_single_qubit_angle_ |= rotation.generator.size() == 1 && residual >= kMinSynthesizedAngle;
      max_residual_ = std::max(max_residual_, residual);
      cost_ += 1 + kCostPerRadian * residual;
      residuals_.push_back({residual, angle.quarter_turns != 0});
    }
  }

  std::vector<Residual> residuals_{Residual{}};  // The first stands for the Clifford gates.
  double cost_ = 0;
  double max_residual_ = 0;
  bool has_large_single_qubit_angle_ = false;
};

std::optional<std::vector<Rotation>> recover_if_cheaper(std::span<const Gate> gates, const AngleSurvey& survey,
                                                        uint32_t qubit_count, double max_ratio) {
  const std::optional<BlockCircuit> circuit = collect_blocks(gates, qubit_count);
  if (!circuit) return std::nullopt;
  std::optional<std::vector<Rotation>> recovered = recover_rotations(*circuit);
  if (!recovered) return std::nullopt;
  std::vector<Rotation> rotations = std::move(*recovered);
  std::optional<std::vector<Rotation>> balanced = balance_phases(rotations, qubit_count);
  if (balanced && AngleSurvey(*balanced).get_cost() <= kMaxBalancedCostRatio * AngleSurvey(rotations).get_cost()) {
    rotations = std::move(*balanced);
  }
  if (!AngleSurvey(rotations).is_cheaper_than(survey, max_ratio)) return std::nullopt;
  return rotations;
}

std::vector<Rotation> split_rotations(std::span<const Gate> gates) {
  std::vector<Rotation> rotations;
  for (const Gate& gate : gates) {
    for (const Rotation& rotation : std::get<UnitaryGate>(gate).rotations) {
      if (rotation.parameter_terms.empty()) {
        append_split_rotation(rotation.generator, rotation.constant, rotations);
      } else {
        rotations.push_back(rotation);
      }
    }
  }
  return rotations;
}

// Replaces each cluster of nearly equal residuals by its median.
void equalize_angles(std::span<Rotation> rotations) {
  std::vector<double*> angles;
  for (Rotation& rotation : rotations) {
    if (rotation.parameter_terms.empty() && std::abs(rotation.constant) < kQuarterTurn)
      angles.push_back(&rotation.constant);
  }
  std::ranges::sort(angles, {}, [](const double* angle) { return std::abs(*angle); });
  for (size_t first = 0, end = 0; first < angles.size(); first = end) {
    while (end < angles.size() && std::abs(*angles[end]) - std::abs(*angles[first]) <= kSynthesisTolerance) ++end;
    const double median = *angles[(first + end) / 2];
    for (size_t index = first; index < end; ++index) *angles[index] = std::copysign(median, *angles[index]);
  }
}

}  // namespace

std::optional<std::vector<Rotation>> undo_synthesis(std::span<const Gate> gates, uint32_t qubit_count) {
  if (!std::ranges::all_of(gates, [](const Gate& gate) { return std::holds_alternative<UnitaryGate>(gate); })) {
    return std::nullopt;
  }
  const AngleSurvey survey(gates);
  const bool has_rounding_errors = survey.has_rounding_errors();
  if (!has_rounding_errors && !survey.has_large_single_qubit_angle()) return std::nullopt;
  const double max_ratio = has_rounding_errors ? kMaxCostRatio : kMaxCostRatioWithoutRoundingErrors;
  // A trial on the first gates keeps the time low for long circuits that gain nothing.
  const std::span trial_gates = gates.first(std::min(gates.size(), kTrialGateCount));
  const bool skips_trial = has_rounding_errors || gates.size() <= 2 * kTrialGateCount;
  if (!skips_trial && !recover_if_cheaper(trial_gates, AngleSurvey(trial_gates), qubit_count, max_ratio))
    return std::nullopt;
  std::optional<std::vector<Rotation>> rotations = recover_if_cheaper(gates, survey, qubit_count, max_ratio);
  if (!rotations && has_rounding_errors) rotations = split_rotations(gates);
  if (rotations) equalize_angles(*rotations);
  return rotations;
}

}  // namespace paulimesh
