#include "engine/correlators/mode_actions.h"

#include <algorithm>
#include <bit>

namespace paulimesh {
namespace {

struct RotatedPauli {
  bool has_x = false;
  bool has_z = false;
  uint32_t phase = 0;
};

// A cyclic permutation of the axes maps the state's axis to Z. For the eigenvalue -1, a conjugation by X follows.
RotatedPauli rotate_to_zero_state(Pauli pauli, const std::array<double, 3>& bloch_vector) {
  const size_t state_axis = std::ranges::find_if(bloch_vector, std::identity()) - bloch_vector.begin();
  const size_t axis = (get_axis_index(pauli) + 2 - state_axis) % 3;
  return {axis != 2, axis != 0, (axis == 1 ? 1U : 0U) + (axis != 0 && bloch_vector[state_axis] < 0 ? 2U : 0U)};
}

}  // namespace

ModeActions::ModeActions(const Basis& basis, const ProductState& state)
    : flips_(basis.modes.size()),
      blocks_((basis.get_qubit_count() + kBlockQubitCount - 1) / kBlockQubitCount * flips_.size()) {
  const auto qubit_count = static_cast<uint32_t>(state.bloch_vectors.size());
  for (size_t mode = 0; mode < flips_.size(); ++mode) {
    Flip& flip = flips_[mode];
    flip.phase = basis.modes[mode].phase;
    for (const auto& [qubit, pauli] : basis.modes[mode].list_factors()) {
      const RotatedPauli rotated =
          rotate_to_zero_state(pauli, qubit < qubit_count ? state.bloch_vectors[qubit] : std::array{0.0, 0.0, 1.0});
      ModeBlock& block = blocks_[qubit / kBlockQubitCount * flips_.size() + mode];
      block.x[qubit / 64 % kBlockWordCount] |= static_cast<uint64_t>(rotated.has_x) << qubit % 64;
      block.z[qubit / 64 % kBlockWordCount] |= static_cast<uint64_t>(rotated.has_z) << qubit % 64;
      flip.phase = (flip.phase + rotated.phase) % 4;
      if (qubit >= qubit_count && rotated.has_z) flip.factor ^= qubit - qubit_count;
    }
  }
}

std::vector<uint32_t> ModeActions::list_flipped_qubits(Mode mode) const {
  std::vector<uint32_t> qubits;
  uint32_t first_qubit = 0;
  for (size_t offset = 0; offset < blocks_.size(); offset += flips_.size()) {
    for (uint64_t bits : blocks_[offset + mode].x) {
      for (; bits != 0; bits &= bits - 1) qubits.push_back(first_qubit + std::countr_zero(bits));
      first_qubit += 64;
    }
  }
  return qubits;
}

bool ModeActions::has_same_flip(Mode first, Mode second, bool adds_x) const {
  for (size_t offset = 0; offset < blocks_.size(); offset += flips_.size()) {
    ModeBlock block = blocks_[offset + first];
    if (adds_x) std::ranges::transform(block.z, block.x, block.z.begin(), std::bit_xor());
    if (block.x != blocks_[offset + second].x || block.z != blocks_[offset + second].z) return false;
  }
  return true;
}

ModeActions::Flip ModeActions::apply_product(std::span<const Mode> modes, Mask& mask) const {
  Flip flip;
  for (const Mode mode : modes) {
    flip.phase += flips_[mode].phase;
    flip.factor ^= flips_[mode].factor;
  }
  uint64_t parity = 0;
  uint64_t* mask_words = mask.data();
  for (size_t offset = 0; offset < blocks_.size(); offset += flips_.size()) {
    Block flipped{};
    for (size_t position = modes.size(); position-- > 0;) {
      const ModeBlock& block = blocks_[offset + modes[position]];
      for (size_t word = 0; word < kBlockWordCount; ++word) {
        parity ^= block.z[word] & flipped[word];
        flipped[word] ^= block.x[word];
      }
    }
    mask_words = std::ranges::copy(flipped, mask_words).out;
  }
  flip.phase += 2 * __builtin_parityll(parity);
  return flip;
}

}  // namespace paulimesh
