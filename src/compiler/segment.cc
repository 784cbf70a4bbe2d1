#include "compiler/segment.h"

#include <unordered_map>

#include "compiler/angle.h"

namespace paulimesh {

Segment lower_gates(GateSequence gates, uint32_t qubit_count, std::span<const double> parameter_values) {
  Segment segment{gates, {}, {}, Tableau(qubit_count)};
  std::unordered_multimap<size_t, uint32_t> generators_by_hash;
  PauliString image;
  const auto intern_image = [&] {
    const size_t hash = PauliStringHash()(image);
    for (auto [entry, end] = generators_by_hash.equal_range(hash); entry != end; ++entry) {
      if (segment.generators[entry->second] == image) return entry->second;
    }
    segment.generators.push_back(image);
    return generators_by_hash.emplace(hash, segment.generators.size() - 1)->second;
  };
  for (uint32_t gate_index = 0; gate_index < gates.size(); ++gate_index) {
    const auto add_instruction = [&](const SparsePauli& pauli, double angle, const Rotation* rotation) {
      segment.frame.map_pauli(pauli, image);
      const double sign = image.phase == 0 ? 1 : -1;
      image.phase = 0;
      segment.instructions.push_back({gate_index, intern_image(), sign, angle, rotation});
    };
    if (const auto* unitary = std::get_if<UnitaryGate>(gates[gate_index])) {
      for (size_t index = unitary->rotations.size(); index-- > 0;) {
        const Rotation& rotation = unitary->rotations[index];
        if (rotation.generator.empty()) continue;  // A global phase.
        const ReducedAngle angle = reduce_angle(rotation, parameter_values);
        if (angle.quarter_turns != 0) segment.frame.prepend_rotation(rotation.generator, angle.quarter_turns);
        // A parameterised gate keeps its round at angle 0, so that the gate order is the same with a gradient.
        if (angle.residual != 0 || !rotation.parameter_terms.empty()) {
          add_instruction(rotation.generator, angle.residual, &rotation);
        }
      }
    } else if (const auto* channel = std::get_if<PauliChannel>(gates[gate_index])) {
      for (const PauliChannel::Error& error : channel->errors) add_instruction(error.pauli, 0, nullptr);
    } else {
      const uint32_t qubit = std::get<AmplitudeDamping>(*gates[gate_index]).qubit;
      for (const Pauli letter : {Pauli::kX, Pauli::kZ}) add_instruction({{qubit, letter}}, 0, nullptr);
    }
  }
  return segment;
}

}  // namespace paulimesh
