#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "circuit/model/correlator.h"
#include "pauli/basis.h"

namespace paulimesh {

// The modes of a basis after the rotations of single qubits that map a product of Pauli eigenstates to |0...0>.
// Each is i^phase X^x Z^z. The basis's qubits after those of the state are tag qubits, which are 0.
class ModeActions {
 public:
  using Mask = std::array<uint64_t, kMaxQubitCount / 64>;

  struct Flip {
    uint32_t phase = 0;
    uint32_t factor = 0;  // The exclusive or of the indices of the tag qubits with a Z.
  };

  ModeActions(const Basis& basis, const ProductState& state);

  [[nodiscard]] size_t get_mode_count() const { return flips_.size(); }
  [[nodiscard]] uint32_t get_phase(Mode mode) const { return flips_[mode].phase; }
  // Returns the qubits in `x` of `mode`.
  [[nodiscard]] std::vector<uint32_t> list_flipped_qubits(Mode mode) const;
  // Returns whether `second` has the `x` of `first`, and its `z` after adding that `x` if `adds_x`.
  [[nodiscard]] bool has_same_flip(Mode first, Mode second, bool adds_x) const;

  // Applies the plain product of `modes`, in any order, to |0...0>. The result is i^phase |mask>.
  Flip apply_product(std::span<const Mode> modes, Mask& mask) const;

 private:
  static constexpr size_t kBlockWordCount = 8;
  static constexpr size_t kBlockQubitCount = 64 * kBlockWordCount;
  using Block = std::array<uint64_t, kBlockWordCount>;

  struct ModeBlock {
    Block x{};
    Block z{};
  };

  std::vector<Flip> flips_;
  std::vector<ModeBlock> blocks_;  // By block of qubits and then by mode.
};

}  // namespace paulimesh
