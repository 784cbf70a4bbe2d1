#include "circuit/qasm/gate_modifiers.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <numbers>
#include <tuple>
#include <utility>

#include "circuit/model/input_limits.h"
#include "circuit/model/portable_math.h"
#include "circuit/qasm/syntax.h"

namespace paulimesh::qasm {
namespace {

constexpr double kPi = std::numbers::pi;
// The logarithm lists an eigenphase for each assignment of signs to the independent generators.
constexpr size_t kMaxIndependentGeneratorCount = 12;
// Eigenphases this close to -pi count as pi, and smaller angles as 0.
constexpr double kPhaseTolerance = 1e-13;
// The same relative to the sum of the angles before their reduction, which is a few times their rounding error.
constexpr double kRelativePhaseTolerance = 0x1p-50;

LinearExpression get_angle(const Rotation& rotation) {
  LinearExpression angle = rotation.constant;
  angle.terms = rotation.parameter_terms;
  return angle;
}

void scale_angles(double factor, GateBlock& block) {
  block.phase = block.phase * factor;
  for (UnitaryGate& gate : block.gates) {
    for (Rotation& rotation : gate.rotations) {
      rotation.constant *= factor;
      for (ParameterTerm& term : rotation.parameter_terms) term.scale *= factor;
    }
  }
}

std::vector<Rotation> list_rotations(const GateBlock& block) {
  std::vector<Rotation> rotations;
  for (const UnitaryGate& gate : block.gates)
    rotations.insert(rotations.end(), gate.rotations.begin(), gate.rotations.end());
  return rotations;
}

bool are_commuting(const std::vector<Rotation>& rotations) {
  std::vector<PauliString> strings;
  for (const Rotation& rotation : rotations) {
    const PauliString string(kMaxQubitCount, rotation.generator);
    if (std::ranges::any_of(strings, [&](const PauliString& other) { return string.anticommutes_with(other); })) {
      return false;
    }
    strings.push_back(string);
  }
  return true;
}

// Multiplies the angles by the integer `count`. It omits whole periods of a multiple of pi / 1024, which would only
// multiply the rounding error of pi.
void multiply_angles(double count, GateBlock& block) {
  constexpr double kPeriod = 4096;
  constexpr double kMaxAngle = 1e6;  // A much larger one is such a multiple by its rounding alone.
  const GateBlock original = block;
  scale_angles(count, block);
  const auto reduce_product = [&](double angle, double& product) {
    if (std::abs(angle) <= kMaxAngle &&
        std::abs(std::remainder(angle, 4 * kPi / kPeriod)) <= kRelativePhaseTolerance * std::abs(angle)) {
      product = angle * std::fmod(count, kPeriod);
    }
  };
  reduce_product(original.phase.constant, block.phase.constant);
  for (size_t gate = 0; gate < block.gates.size(); ++gate) {
    for (size_t index = 0; index < block.gates[gate].rotations.size(); ++index) {
      reduce_product(original.gates[gate].rotations[index].constant, block.gates[gate].rotations[index].constant);
    }
  }
}

void raise_to_integer_power(double exponent, const ParseOptions& options, GateBlock& block) {
  if (exponent == 0) {
    block = {};
  } else if (exponent < 0) {
    scale_angles(-1, block);
    std::ranges::reverse(block.gates);
    for (UnitaryGate& gate : block.gates) std::ranges::reverse(gate.rotations);
  }
  const double count = std::abs(exponent);
  if (count <= 1) return;
  if (block.count_rotations() <= kMaxLogarithmRotationCount && are_commuting(list_rotations(block))) {
    // A larger count may have been rounded, and the limit on angles refuses it.
    return (count < 0x1p53 && !options.precedes_version_7() ? multiply_angles : scale_angles)(count, block);
  }
  block.repeat_count = static_cast<uint64_t>(
      std::min(static_cast<double>(block.repeat_count) * count, static_cast<double>(kMaxOperationCount + 1)));
}

[[noreturn]] void throw_unsupported_power() {
  throw QasmError(fmt::format(
      "a power that is no integer needs a gate with constant angles and at most {} rotations, which act on one qubit "
      "or commute and have at most {} independent generators",
      kMaxLogarithmRotationCount, kMaxIndependentGeneratorCount));
}

void apply_hadamard_transform(std::vector<double>& values) {
  for (size_t stride = 1; stride < values.size(); stride *= 2) {
    for (size_t index = 0; index < values.size(); ++index) {
      if ((index & stride) != 0) continue;
      const double difference = values[index] - values[index + stride];
      values[index] += values[index + stride];
      values[index + stride] = difference;
    }
  }
}

// exp(i sum(coefficients[mask] x the product of the generators in mask)), for independent commuting generators.
struct CommutingExponent {
  std::vector<PauliString> generators;
  std::vector<double> coefficients = {0};

  // Gaussian elimination: the pivot of a generator is its first factor's X component, or else its Z component.
  void add_rotation(const Rotation& rotation) {
    PauliString remainder(kMaxQubitCount, rotation.generator);
    size_t mask = 0;
    for (size_t index = 0; index < generators.size(); ++index) {
      const PauliFactor pivot = generators[index].list_factors().front();
      const uint8_t component = pivot.pauli == Pauli::kZ ? 2 : 1;
      if ((static_cast<uint8_t>(remainder.get_pauli(pivot.qubit)) & component) == 0) continue;
      remainder *= generators[index];
      mask |= size_t{1} << index;
    }
    const double sign = remainder.phase == 0 ? 1 : -1;
    if (!remainder.list_factors().empty()) {
      if (generators.size() == kMaxIndependentGeneratorCount) throw_unsupported_power();
      mask |= size_t{1} << generators.size();
      remainder.phase = 0;
      generators.push_back(remainder);
      coefficients.resize(2 * coefficients.size());
    }
    coefficients[mask] -= sign * rotation.constant / 2;
  }

  void wrap_eigenphases(double tolerance) {
    apply_hadamard_transform(coefficients);
    for (double& phase : coefficients) {
      phase = std::remainder(phase, 2 * kPi);
      if (phase < -kPi + tolerance) phase += 2 * kPi;
    }
    apply_hadamard_transform(coefficients);
    for (double& coefficient : coefficients) coefficient /= static_cast<double>(coefficients.size());
  }
};

// Appends the power of exp(i phase) times the commuting `rotations` to `gate`, and returns the power's phase.
LinearExpression append_commuting_power(const std::vector<Rotation>& rotations, double phase, double tolerance,
                                        const LinearExpression& exponent, UnitaryGate& gate) {
  CommutingExponent logarithm;
  logarithm.coefficients[0] = phase;
  for (const Rotation& rotation : rotations) logarithm.add_rotation(rotation);
  logarithm.wrap_eigenphases(tolerance);
  for (size_t mask = 1; mask < logarithm.coefficients.size(); ++mask) {
    if (std::abs(logarithm.coefficients[mask]) < kPhaseTolerance) continue;
    PauliString product(kMaxQubitCount);
    for (size_t index = 0; index < logarithm.generators.size(); ++index) {
      if ((mask >> index & 1) != 0) product *= logarithm.generators[index];
    }
    append_rotation(product.list_factors(), exponent * ((product.phase == 0 ? -2 : 2) * logarithm.coefficients[mask]),
                    gate);
  }
  return exponent * logarithm.coefficients[0];
}

// The same for rotations of one qubit, whose product is a rotation about Z in a rotated frame.
LinearExpression append_single_qubit_power(const std::vector<Rotation>& rotations, double phase, double tolerance,
                                           const LinearExpression& exponent, UnitaryGate& gate) {
  // The product is scalar - i (vector . (X, Y, Z)).
  double scalar = 1;
  std::array<double, 3> vector{};
  for (const Rotation& rotation : rotations) {
    const Pauli pauli = rotation.generator[0].pauli;
    const size_t axis = pauli == Pauli::kX ? 0 : (pauli == Pauli::kY ? 1 : 2);
    const double cosine = portable_math::compute_cos(rotation.constant / 2);
    const double sine = portable_math::compute_sin(rotation.constant / 2);
    const auto rotate_pair = [&](double& first, double& second) {
      std::tie(first, second) = std::pair(cosine * first - sine * second, cosine * second + sine * first);
    };
    rotate_pair(scalar, vector[axis]);
    rotate_pair(vector[(axis + 1) % 3], vector[(axis + 2) % 3]);
  }
  const auto [x, y, z] = vector;
  const double azimuth = portable_math::compute_atan2(y, x);
  const double polar_angle = portable_math::compute_atan2(std::sqrt(x * x + y * y), z);
  const double angle = 2 * portable_math::compute_atan2(std::sqrt(x * x + y * y + z * z), scalar);
  const uint32_t qubit = rotations[0].generator[0].qubit;
  append_rotation({{qubit, Pauli::kZ}}, -azimuth, gate);
  append_rotation({{qubit, Pauli::kY}}, -polar_angle, gate);
  LinearExpression power_phase =
      append_commuting_power({{{{qubit, Pauli::kZ}}, angle, {}}}, phase, tolerance, exponent, gate);
  append_rotation({{qubit, Pauli::kY}}, polar_angle, gate);
  append_rotation({{qubit, Pauli::kZ}}, azimuth, gate);
  return power_phase;
}

// Appends exp(-i angle generator x projector / 2), where the projector has a factor (1 -+ Z) / 2 for each control.
void append_controlled_rotation(std::span<const Control> controls, const SparsePauli& generator,
                                const LinearExpression& angle, UnitaryGate& gate) {
  const size_t subset_count = size_t{1} << controls.size();
  for (size_t subset = 0; subset < subset_count; ++subset) {
    SparsePauli factors = generator;
    double scale = 1 / static_cast<double>(subset_count);
    for (size_t index = 0; index < controls.size(); ++index) {
      if ((subset >> index & 1) == 0) continue;
      factors.push_back({controls[index].qubit, Pauli::kZ});
      if (!controls[index].is_negative) scale = -scale;
    }
    append_rotation(std::move(factors), angle * scale, gate);
  }
}

}  // namespace

uint64_t GateBlock::count_rotations() const {
  uint64_t count = 0;
  for (const UnitaryGate& gate : gates) count += gate.rotations.size();
  return count;
}

void check_modified_rotation_count(double rotation_count) {
  if (rotation_count > kMaxQasmModifiedRotationCount) {
    throw QasmError(
        fmt::format("a gate with modifiers exceeds the limit of {} rotations; each control doubles their number",
                    kMaxQasmModifiedRotationCount));
  }
}

void raise_to_power(const LinearExpression& exponent, const ParseOptions& options, GateBlock& block) {
  if (!(std::abs(exponent.constant) <= kMaxMagnitude)) {
    throw QasmError(fmt::format("the exponent of pow evaluates to {}", exponent.constant));
  }
  if (exponent.terms.empty() && exponent.constant == std::floor(exponent.constant)) {
    return raise_to_integer_power(exponent.constant, options, block);
  }
  if (block.count_rotations() * block.repeat_count > kMaxLogarithmRotationCount) throw_unsupported_power();
  const std::vector<Rotation> period = list_rotations(block);
  std::vector<Rotation> rotations;
  for (uint64_t index = 0; index < block.repeat_count; ++index)
    rotations.insert(rotations.end(), period.begin(), period.end());
  const auto has_parameters = [](const Rotation& rotation) { return !rotation.parameter_terms.empty(); };
  if (!block.phase.terms.empty() || std::ranges::any_of(rotations, has_parameters)) throw_unsupported_power();
  const auto is_on_first_qubit = [&](const Rotation& rotation) {
    return rotation.generator.size() == 1 && rotation.generator[0].qubit == rotations[0].generator[0].qubit;
  };
  const bool is_commuting = are_commuting(rotations);
  if (!is_commuting && !std::ranges::all_of(rotations, is_on_first_qubit)) throw_unsupported_power();
  const double phase = block.phase.constant * static_cast<double>(block.repeat_count);
  double angle_sum = std::abs(phase);
  for (const Rotation& rotation : rotations) angle_sum += std::abs(rotation.constant);
  const double tolerance =
      std::max(kPhaseTolerance, options.precedes_version_5() ? 0 : kRelativePhaseTolerance * angle_sum);
  block = {};
  block.phase = (is_commuting ? append_commuting_power : append_single_qubit_power)(
      rotations, phase, tolerance, exponent, block.gates.emplace_back());
}

void add_controls(std::span<const Control> controls, GateBlock& block) {
  if (controls.empty()) return;
  const int control_count = static_cast<int>(controls.size());
  for (UnitaryGate& gate : block.gates) {
    for (const Rotation& rotation : std::exchange(gate.rotations, {})) {
      append_controlled_rotation(controls, rotation.generator, get_angle(rotation), gate);
    }
  }
  if (block.gates.empty()) block.gates.emplace_back();
  append_controlled_rotation(controls, {}, block.phase * -2, block.gates.back());
  block.phase = block.phase * std::ldexp(1.0, -control_count);
}

}  // namespace paulimesh::qasm
