#include "compiler/resynthesis/rotation_recovery.h"

#include <algorithm>
#include <cmath>

#include "compiler/angle.h"
#include "compiler/resynthesis/frame_alignment.h"

namespace paulimesh {
namespace {

// An interaction that is this close to Pauli rotations needs no alignment, and one beyond the second bound is an error.
constexpr double kAlignedInteractionError = kSynthesisTolerance / 10;
constexpr double kMaxInteractionError = kSynthesisTolerance * 10;
// A rotation costs 1 plus its angle. The source circuit is likely to have rotations that get these discounts.
constexpr double kKnownAngleDiscount = 0.4;
constexpr double kSharedRoundDiscount = 0.3;
// Of equivalent sequences, one without Clifford gates leaves the axes of the qubit as they are.
constexpr double kQuarterTurnCost = 0.01;

using GatePair = std::array<Quaternion, 2>;
using SequencePair = std::array<RotationSequence, 2>;

// The rotations of a canonical form, moved before single-qubit gates.
struct PauliInteraction {
  std::array<Axis, 3> second_axes{};  // For each axis of the first qubit.
  Vector3 angles{};
  double error = 0;  // The largest angle about any other pair of axes.
};

PauliInteraction move_interaction(const Vector3& angles, const GatePair& gates) {
  std::array<Vector3, 3> matrix{};
  for (Axis axis = 0; axis < 3; ++axis) {
    if (angles[axis] == 0) continue;
    const Vector3 first = gates[0].compute_preimage(axis);
    const Vector3 second = gates[1].compute_preimage(axis);
    for (Axis row = 0; row < 3; ++row) {
      for (Axis column = 0; column < 3; ++column) matrix[row][column] += angles[axis] * first[row] * second[column];
    }
  }
  PauliInteraction best{{}, {}, INFINITY};
  std::array<Axis, 3> columns{0, 1, 2};
  do {
    PauliInteraction candidate{columns, {}, 0};
    for (Axis row = 0; row < 3; ++row) {
      candidate.angles[row] = matrix[row][columns[row]];
      for (const Axis shift : {1, 2}) {
        candidate.error = std::max(candidate.error, std::abs(matrix[row][(columns[row] + shift) % 3]));
      }
    }
    if (candidate.error < best.error) best = candidate;
  } while (std::ranges::next_permutation(columns).found);
  return best;
}

class RotationRecovery {
 public:
  explicit RotationRecovery(const BlockCircuit& circuit) : forms_(circuit.forms), wires_(circuit.final_gates.size()) {
    for (const CanonicalForm& form : forms_) {
      for (const double angle : form.angles) {
        if (const double residual = get_residual(angle); residual != 0) known_angles_.push_back(residual);
      }
    }
    std::ranges::sort(known_angles_);
  }

  [[nodiscard]] bool add_block(const TwoQubitBlock& block) {
    const CanonicalForm& form = forms_[block.form];
    GatePair gates;
    for (size_t side = 0; side < 2; ++side) gates[side] = form.before[side] * wires_[block.qubits[side]].pending_gate;
    PauliInteraction interaction = move_interaction(form.angles, gates);
    if (interaction.error > kAlignedInteractionError) {
      const SequencePair sequences = align_interaction(block, gates);
      for (size_t side = 0; side < 2; ++side)
        gates[side] = emit_sequence(block.qubits[side], sequences[side], gates[side]);
      interaction = move_interaction(form.angles, gates);
      if (!(interaction.error <= kMaxInteractionError)) return false;
    }
    const auto [first, second] = block.qubits;
    for (Axis axis = 0; axis < 3; ++axis) {
      if (std::abs(interaction.angles[axis]) <= kSynthesisTolerance) continue;
      emit_rotation({{first, convert_to_pauli(axis)}, {second, convert_to_pauli(interaction.second_axes[axis])}},
                    interaction.angles[axis]);
    }
    if (form.swaps_qubits) {
      for (const Pauli letter : {Pauli::kX, Pauli::kY, Pauli::kZ})
        rotations_.push_back({{{first, letter}, {second, letter}}, kQuarterTurn, {}});
      std::swap(gates[0], gates[1]);
      std::swap(wires_[first], wires_[second]);
    }
    for (size_t side = 0; side < 2; ++side) {
      wires_[block.qubits[side]].pending_gate = (form.after[side] * gates[side]).get_normalized();
    }
    return true;
  }

  [[nodiscard]] bool add_block(const OpaqueRotation& block) {
    Rotation rotation = *block.rotation;
    for (size_t index = 0; index < block.before.size(); ++index) {
      auto& [qubit, pauli] = rotation.generator[index];
      Quaternion& gate = wires_[qubit].pending_gate;
      gate = block.before[index] * gate;
      gate = emit_sequence(qubit, align_axis(qubit, gate, convert_to_axis(pauli)), gate);
      const Vector3 vector = gate.compute_preimage(convert_to_axis(pauli));
      const Axis axis = find_nearest_axis(vector);
      pauli = convert_to_pauli(axis);
      wires_[qubit].last_axis = axis;
      if (vector[axis] > 0) continue;
      rotation.constant = -rotation.constant;
      for (ParameterTerm& term : rotation.parameter_terms) term.scale = -term.scale;
    }
    if (rotation.parameter_terms.empty()) {
      emit_rotation(rotation.generator, rotation.constant);
    } else {
      rotations_.push_back(std::move(rotation));
    }
    return true;
  }

  std::vector<Rotation> add_final_gates(std::span<const Quaternion> final_gates) {
    for (uint32_t qubit = 0; qubit < wires_.size(); ++qubit) {
      Quaternion gate = final_gates[qubit].get_normalized() * wires_[qubit].pending_gate;
      gate = emit_sequence(qubit, align_frame(qubit, gate), gate);
      emit_sequence(qubit, find_nearest_clifford(gate), gate);
    }
    return std::move(rotations_);
  }

 private:
  struct Wire {
    Quaternion pending_gate;        // The circuit so far is the emitted rotations, followed by these gates.
    std::optional<Axis> last_axis;  // Of the last emitted rotation.
  };

  // Returns the distance of `angle` from a quarter turn, or 0 within the tolerance.
  static double get_residual(double angle) {
    const double residual = std::abs(reduce_angle(angle).residual);
    return residual <= kSynthesisTolerance ? 0 : residual;
  }

  [[nodiscard]] double compute_cost(uint32_t qubit, const RotationSequence& sequence) const {
    double cost = 0;
    for (const auto& [axis, angle] : sequence.rotations) {
      if (reduce_angle(angle).quarter_turns != 0) cost += kQuarterTurnCost;
      const double residual = get_residual(angle);
      if (residual == 0) continue;
      if (cost == 0 && wires_[qubit].last_axis == axis) cost -= kSharedRoundDiscount;
      const auto known = std::ranges::lower_bound(known_angles_, residual - kSynthesisTolerance);
      if (known != known_angles_.end() && *known <= residual + kSynthesisTolerance) cost -= kKnownAngleDiscount;
      cost += 1 + residual;
    }
    return cost;
  }

  // Returns the first of the cheapest candidates, so that rounding errors do not decide between equivalent ones.
  template <typename Candidate, typename CostFunction>
  static Candidate select_cheapest(const std::vector<Candidate>& candidates, const CostFunction& compute_cost) {
    const Candidate* best = nullptr;
    double best_cost = INFINITY;
    for (const Candidate& candidate : candidates) {
      const double cost = compute_cost(candidate);
      if (best != nullptr && cost > best_cost - 1e-9) continue;
      best = &candidate;
      best_cost = cost;
    }
    return *best;
  }

  [[nodiscard]] RotationSequence select_sequence(uint32_t qubit, const std::vector<RotationSequence>& sequences) const {
    return select_cheapest(sequences, [&](const RotationSequence& sequence) { return compute_cost(qubit, sequence); });
  }
  [[nodiscard]] RotationSequence align_axis(uint32_t qubit, const Quaternion& gate, Axis axis) const {
    return select_sequence(qubit, list_axis_alignments(gate.compute_preimage(axis)));
  }
  [[nodiscard]] RotationSequence align_frame(uint32_t qubit, const Quaternion& gate) const {
    return select_sequence(qubit, list_frame_alignments(gate));
  }

  // Returns rotations to split off the start of `gates`, such that the remainders map the interaction to Pauli
  // rotations. Equal angles give the interaction a continuous symmetry, which the remainders may contain.
  [[nodiscard]] SequencePair align_interaction(const TwoQubitBlock& block, const GatePair& gates) const {
    const Vector3& angles = forms_[block.form].angles;
    const auto [first, second] = block.qubits;
    std::vector<Axis> symmetry_axes;
    for (Axis axis = 0; axis < 3; ++axis) {
      if (std::abs(angles[(axis + 1) % 3] - angles[(axis + 2) % 3]) <= kSynthesisTolerance)
        symmetry_axes.push_back(axis);
    }
    if (symmetry_axes.empty()) return {align_frame(first, gates[0]), align_frame(second, gates[1])};
    const Axis axis = symmetry_axes.front();
    if (std::abs(angles[(axis + 1) % 3]) <= kSynthesisTolerance) {
      return {align_axis(first, gates[0], axis), align_axis(second, gates[1], axis)};
    }
    // The symmetry rotates both qubits alike, so one qubit has to follow the other.
    std::vector<SequencePair> candidates(2);
    for (size_t leader = 0; leader < 2; ++leader) {
      SequencePair& sequences = candidates[leader];
      if (symmetry_axes.size() == 1) sequences[leader] = align_axis(block.qubits[leader], gates[leader], axis);
      const Quaternion relative_gate = sequences[leader].product * gates[leader].get_conjugate() * gates[1 - leader];
      sequences[1 - leader] = align_frame(block.qubits[1 - leader], relative_gate);
    }
    return select_cheapest(candidates, [&](const SequencePair& sequences) {
      return compute_cost(block.qubits[0], sequences[0]) + compute_cost(block.qubits[1], sequences[1]);
    });
  }

  void emit_rotation(const SparsePauli& generator, double angle) {
    const size_t old_count = rotations_.size();
    append_split_rotation(generator, angle, rotations_);
    if (rotations_.size() == old_count) return;
    for (const auto& [qubit, pauli] : generator) wires_[qubit].last_axis = convert_to_axis(pauli);
  }

  // Returns what remains of `gate` after `sequence`.
  Quaternion emit_sequence(uint32_t qubit, const RotationSequence& sequence, const Quaternion& gate) {
    for (const auto& [axis, angle] : sequence.rotations) emit_rotation({{qubit, convert_to_pauli(axis)}}, angle);
    return (gate * sequence.product.get_conjugate()).get_normalized();
  }

  std::span<const CanonicalForm> forms_;
  std::vector<Wire> wires_;
  std::vector<double> known_angles_;  // The residuals of all interactions, in ascending order.
  std::vector<Rotation> rotations_;
};

}  // namespace

void append_split_rotation(const SparsePauli& generator, double angle, std::vector<Rotation>& rotations) {
  const auto [quarter_turns, residual] = reduce_angle(angle);
  if (quarter_turns != 0) rotations.push_back({generator, quarter_turns * kQuarterTurn, {}});
  if (std::abs(residual) > kSynthesisTolerance) rotations.push_back({generator, residual, {}});
}

std::optional<std::vector<Rotation>> recover_rotations(const BlockCircuit& circuit) {
  RotationRecovery recovery(circuit);
  for (const auto& block : circuit.blocks) {
    if (!std::visit([&](const auto& alternative) { return recovery.add_block(alternative); }, block))
      return std::nullopt;
  }
  return recovery.add_final_gates(circuit.final_gates);
}

}  // namespace paulimesh
