#include "compiler/passes/frame_cursor.h"

#include <utility>

#include "compiler/angle.h"

namespace paulimesh {

FrameCursor::FrameCursor(GateSequence gates, size_t first_gate, uint32_t qubit_count,
                         std::span<const double> parameter_values)
    : gates_(gates),
      parameter_values_(parameter_values),
      position_(first_gate),
      frame_(qubit_count),
      reference_frame_(qubit_count),
      changed_row_counts_(qubit_count),
      is_qubit_stale_(qubit_count) {}

size_t FrameCursor::advance_to_closest_frame(std::span<const size_t> gate_counts) {
  size_t best_index = 0;
  size_t best_row_count = SIZE_MAX;
  for (size_t index = 0; index < gate_counts.size(); ++index) {
    while (position_ < gate_counts[index]) apply_gate(*gates_[position_++], Direction::kForward);
    count_changed_rows();
    if (changed_row_count_ > best_row_count) continue;
    best_index = index;
    best_row_count = changed_row_count_;
  }
  while (position_ > gate_counts[best_index]) apply_gate(*gates_[--position_], Direction::kBackward);
  count_changed_rows();
  if (changed_row_count_ != 0) {
    reference_frame_ = frame_;
    changed_row_counts_.assign(changed_row_counts_.size(), 0);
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
    for (const PauliFactor& factor : rotation.generator) {
      if (std::exchange(is_qubit_stale_[factor.qubit], 1) == 0) stale_qubits_.push_back(factor.qubit);
    }
  }
}

void FrameCursor::count_changed_rows() {
  for (const uint32_t qubit : stale_qubits_) {
    uint8_t count = 0;
    for (const uint32_t component : {2 * qubit, 2 * qubit + 1})
      count += frame_.get_row(component).blocks != reference_frame_.get_row(component).blocks ? 1 : 0;
    changed_row_count_ = changed_row_count_ + count - std::exchange(changed_row_counts_[qubit], count);
    is_qubit_stale_[qubit] = 0;
  }
  stale_qubits_.clear();
}

}  // namespace paulimesh
