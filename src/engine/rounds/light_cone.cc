#include "engine/rounds/light_cone.h"

#include <algorithm>

#include "pauli/mode_products.h"

namespace paulimesh {

LightCone::LightCone(const Program& program)
    : algebra_(program.initial_basis->algebra), first_positions_(program.initial_basis->modes.size(), {SIZE_MAX, 0}) {
  size_t absent_mode_count = first_positions_.size();
  const auto add_modes = [&](const ModeList& modes, Position position) {
    for (const Mode mode : modes) {
      if (first_positions_[mode].first == SIZE_MAX) --absent_mode_count;
      first_positions_[mode] = std::min(first_positions_[mode], position);
    }
  };
  for (const CompiledTerm& term : program.observable) add_modes(term.modes, {0, 0});
  for (size_t step = 0; step < program.steps.size(); ++step) {
    const std::vector<Operation>& operations = *program.steps[step].operations;
    for (size_t index = 0; index < operations.size(); ++index) {
      const auto* round = std::get_if<Round>(&operations[index]);
      if (round == nullptr || absent_mode_count == 0) {
        end_position_ = {step, index};
        return;
      }
      // The gates of a round commute, so none of them brings another into the light cone.
      for (const CompiledGate& gate : round->gates) {
        if (contains_gate(gate, {step, index})) add_modes(gate.generator, {step, index + 1});
      }
    }
  }
}

bool LightCone::contains_gate(const CompiledGate& gate, Position position) const {
  bool is_contained = position >= end_position_;
  if (is_contained) return true;
  visit_anticommuting_modes(gate.generator, algebra_, static_cast<uint32_t>(first_positions_.size()),
                            [&](uint32_t mode) { is_contained |= first_positions_[mode] <= position; });
  return is_contained;
}

}  // namespace paulimesh
