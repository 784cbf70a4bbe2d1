#include "compiler/resynthesis/phase_segments.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "compiler/angle.h"
#include "compiler/resynthesis/block_circuit.h"

namespace paulimesh {
namespace {

bool is_single_qubit_residual(const Rotation& rotation) {
  return rotation.generator.size() == 1 && rotation.parameter_terms.empty() &&
         std::abs(rotation.constant) < kQuarterTurn;
}

// Returns the constant rotations at the start of `rotations` that act on the same two qubits, or else the first one.
std::span<const Rotation> get_first_block(std::span<const Rotation> rotations) {
  const auto end = std::ranges::find_if(rotations, [&](const Rotation& rotation) {
    return rotation.generator.size() != 2 || !rotation.parameter_terms.empty() ||
           !std::ranges::equal(rotation.generator, rotations.front().generator, {}, &PauliFactor::qubit,
                               &PauliFactor::qubit);
  });
  return rotations.first(std::max<size_t>(end - rotations.begin(), 1));
}

struct JointRotation {
  std::array<Axis, 2> axes{};
  double second_sign = 1;
};

// Returns the rotation that an exchange block commutes with. An isotropic block gets `preferred_axis`.
std::optional<JointRotation> find_joint_rotation(std::span<const Rotation> block, Axis preferred_axis) {
  if (block.size() < 2) return std::nullopt;
  Vector3 angles{};
  std::array<std::optional<Axis>, 3> second_axes;
  for (const Rotation& rotation : block) {
    const Axis first = convert_to_axis(rotation.generator[0].pauli);
    const Axis second = convert_to_axis(rotation.generator[1].pauli);
    for (Axis axis = 0; axis < 3; ++axis) {
      if (second_axes[axis] && (axis == first) != (*second_axes[axis] == second)) return std::nullopt;
    }
    second_axes[first] = second;
    angles[first] += rotation.constant;
  }
  for (Axis shift = 0; shift < 3; ++shift) {
    const Axis axis = (preferred_axis + shift) % 3;
    const Axis next = (axis + 1) % 3;
    const Axis last = (axis + 2) % 3;
    if (!second_axes[next] || !second_axes[last]) continue;
    const double next_angle = std::remainder(angles[next], 4 * kQuarterTurn);
    const double last_angle = std::remainder(angles[last], 4 * kQuarterTurn);
    if (std::abs(std::abs(next_angle) - std::abs(last_angle)) > kSynthesisTolerance) continue;
    const bool is_cyclic = *second_axes[last] == (*second_axes[next] + 1) % 3;
    return JointRotation{{axis, 3 - *second_axes[next] - *second_axes[last]},
                         is_cyclic == (next_angle * last_angle > 0) ? 1.0 : -1.0};
  }
  return std::nullopt;
}

class PhaseGraphBuilder {
 public:
  PhaseGraphBuilder(std::span<const Rotation> rotations, uint32_t qubit_count)
      : rotations_(rotations), open_segments_(qubit_count), last_interactions_(qubit_count) {
    std::array<size_t, 3> axis_counts{};
    for (size_t position = 0; position < rotations.size(); ++position) {
      const SparsePauli& generator = rotations[position].generator;
      if (is_single_qubit_residual(rotations[position])) ++axis_counts[convert_to_axis(generator.front().pauli)];
      if (generator.size() == 1) continue;
      for (const PauliFactor& factor : generator) last_interactions_[factor.qubit] = position;
    }
    preferred_axis_ = std::ranges::max_element(axis_counts) - axis_counts.begin();
  }

  PhaseGraph build_graph() {
    graph_.incoming_segments.resize(1);
    for (size_t position = 0; position < rotations_.size();) {
      const std::span block = get_first_block(rotations_.subspan(position));
      if (const std::optional<JointRotation> joint_rotation = find_joint_rotation(block, preferred_axis_)) {
        add_exchange_block(*joint_rotation, position);
      } else {
        for (const Rotation& rotation : block) add_rotation(&rotation - rotations_.data());
      }
      position += block.size();
    }
    for (uint32_t qubit = 0; qubit < open_segments_.size(); ++qubit)
      close_segment({qubit, Pauli::kI}, {}, rotations_.size());
    return std::move(graph_);
  }

 private:
  void add_rotation(size_t position) {
    const Rotation& rotation = rotations_[position];
    for (const PauliFactor& factor : rotation.generator) select_axis(factor, position);
    if (!is_single_qubit_residual(rotation)) return;
    PhaseSegment& segment = open_segments_[rotation.generator.front().qubit];
    segment.rotations.push_back(position);
    segment.angle += rotation.constant;
  }

  void add_exchange_block(const JointRotation& joint_rotation, size_t position) {
    const uint32_t block = graph_.incoming_segments.size();
    graph_.incoming_segments.emplace_back();
    for (size_t side = 0; side < 2; ++side) {
      const PauliFactor axis{rotations_[position].generator[side].qubit, convert_to_pauli(joint_rotation.axes[side])};
      select_axis(axis, position);
      graph_.incoming_segments[block][side] = graph_.segments.size();
      close_segment(axis, {block, side == 0 ? 1 : joint_rotation.second_sign}, position);
    }
  }

  void select_axis(PauliFactor axis, size_t position) {
    if (open_segments_[axis.qubit].axis != axis) close_segment(axis, {}, position);
  }

  // Ends the segment of a qubit at `terminal`, and starts one about `next_axis` there.
  void close_segment(PauliFactor next_axis, PhaseTerminal terminal, size_t position) {
    PhaseSegment& segment = open_segments_[next_axis.qubit];
    segment.end = terminal;
    segment.end_position = position;
    segment.is_final = position > last_interactions_[next_axis.qubit];
    if (segment.start.block != 0 || segment.end.block != 0) graph_.segments.push_back(std::move(segment));
    segment = {next_axis, terminal, {}, {}, 0, 0, false};
  }

  std::span<const Rotation> rotations_;
  std::vector<PhaseSegment> open_segments_;  // For each qubit.
  std::vector<size_t> last_interactions_;    // Likewise, the position of its last rotation with another qubit.
  Axis preferred_axis_ = 0;
  PhaseGraph graph_;
};

}  // namespace

PhaseGraph build_phase_graph(std::span<const Rotation> rotations, uint32_t qubit_count) {
  return PhaseGraphBuilder(rotations, qubit_count).build_graph();
}

}  // namespace paulimesh
