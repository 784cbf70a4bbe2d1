#include "compiler/frame_cursor.h"

#include "compiler/angle.h"

namespace paulimesh {

FrameCursor::FrameCursor(GateSequence gates, size_t first_gate, uint32_t qubit_count,
                         std::span<const double> parameter_values)
    : gates_(gates),
      parameter_values_(parameter_values),
      position_(first_gate),
      frame_(qubit_count),
      reference_frame_(qubit_count),
      is_row_changed_(2 * size_t{qubit_count}) {}

size_t FrameCursor::advance_to_closest_frame(std::span<const size_t> gate_counts) {
  size_t best_index = 0;
  size_t best_row_count = SIZE_MAX;
  for (size_t index = 0; index < gate_counts.size(); ++index) {
    while (position_ < gate_counts[index]) apply_gate(*gates_[position_++], Direction::kForward);
    if (changed_row_count_ > best_row_count) continue;
    best_index = index;
    best_row_count = changed_row_count_;
  }
  while (position_ > gate_counts[best_index]) apply_gate(*gates_[--position_], Direction::kBackward);
  if (changed_row_count_ != 0) {
    reference_frame_ = frame_;
    is_row_changed_.assign(is_row_changed_.size(), false);
    changed_row_count_ = 0;
  }
  return best_index;
}

void FrameCursor::apply_gate(const Gate& gate, Direction direction) {
  const auto* unitary = std::get_if<UnitaryGate>(&gate);
  if (unitary == nullptr) return;
  const bool is_forward = direction == Direction::kForward;
  const size_t rotation_count = unitary->rotations.size();
  for (size_t index = 0; index < rotation_count; ++index) {
    const Rotation& rotation = unitary->rotations[is_forward ? rotation_count - 1 - index : index];
    const uint32_t quarter_turns = reduce_angle(rotation, parameter_values_).quarter_turns;
    if (quarter_turns == 0) continue;
    frame_.prepend_rotation(rotation.generator, is_forward ? quarter_turns : 4 - quarter_turns);
    update_changed_rows(rotation.generator);
  }
}

void FrameCursor::update_changed_rows(const SparsePauli& generator) {
  for (const PauliFactor& factor : generator) {
    for (const uint32_t component : {2 * factor.qubit, 2 * factor.qubit + 1}) {
      const bool is_changed = frame_.get_row(component).blocks != reference_frame_.get_row(component).blocks;
      if (is_changed == is_row_changed_[component]) continue;
      is_row_changed_[component] = is_changed;
      changed_row_count_ = is_changed ? changed_row_count_ + 1 : changed_row_count_ - 1;
    }
  }
}

}  // namespace paulimesh
