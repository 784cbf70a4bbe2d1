#include "compiler/passes/rotation_length.h"

#include <algorithm>
#include <ranges>

#include "compiler/angle.h"
#include "compiler/interruption.h"

namespace paulimesh {

std::optional<size_t> find_max_unsplit_rotation_length(const Circuit& circuit, std::span<const double> parameter_values,
                                                       const Encoding& encoding) {
  const auto visit_rotations = [&](const auto& visit_rotation) {
    for (const Gate& gate : circuit.layers | std::views::join) {
      check_compiler_interruption();
      if (const auto* unitary = std::get_if<UnitaryGate>(&gate))
        std::ranges::for_each(unitary->rotations, visit_rotation);
    }
  };
  bool has_split_angle = false;
  bool has_clifford_gate = false;
  visit_rotations([&](const Rotation& rotation) {
    if (rotation.generator.empty()) return;
    const ReducedAngle angle = reduce_angle(rotation, parameter_values);
    // A half turn changes only signs.
    if (angle.quarter_turns % 2 != 0) (angle.residual != 0 ? has_split_angle : has_clifford_gate) = true;
  });
  if (!has_split_angle || has_clifford_gate) return std::nullopt;
  size_t max_length = 0;
  visit_rotations([&](const Rotation& rotation) {
    if (rotation.generator.size() <= max_length) return;
    const size_t mode_count = encoding.count_modes(BlockString(rotation.generator));
    max_length = std::max(max_length, std::min(rotation.generator.size(), mode_count));
  });
  return max_length;
}

}  // namespace paulimesh
