#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/correlators/mode_actions.h"
#include "pauli/symmetry_group.h"

namespace paulimesh {

// The symmetries that map each string to one that flips the same qubits of the state, such as those of the particle
// numbers. A string's images under them add up to a multiple of the string's own amplitude, which is mostly 0, so only
// one element of each coset has to be applied.
class PhaseSubgroup {
 public:
  // One byte for each qubit, and one more. All are 0 between calls.
  using QubitFlags = std::array<uint8_t, kMaxQubitCount + 1>;

  PhaseSubgroup(const ModeActions& actions, const SymmetryGroup& group);

  // The indices of one element of each coset, starting with the identity.
  [[nodiscard]] const std::vector<uint32_t>& get_coset_elements() const { return coset_elements_; }
  // Returns the real and the imaginary part of that multiple for the product of `modes`.
  [[nodiscard]] std::array<int32_t, 2> sum_image_phases(std::span<const Mode> modes, QubitFlags& flags) const;

 private:
  static constexpr size_t kMaxOrder = 16;
  static constexpr uint32_t kNoQubit = kMaxQubitCount;
  // For each element, an exponent of i, modulo 4.
  using Exponents = uint8_t __attribute__((vector_size(kMaxOrder)));

  struct ModeExponents {
    // That of the first mode of a string to flip the qubit, and of the second.
    std::array<Exponents, 2> exponents{};
    uint32_t qubit = kNoQubit;
  };

  // Returns false if a mode flips several qubits, or a qubit has more than two modes.
  bool assign_qubits(const ModeActions& actions);
  [[nodiscard]] bool preserves_flips(const ModeActions& actions, const ModePermutation& element) const;
  void add_element(const ModeActions& actions, const ModePermutation& element);

  std::vector<ModeExponents> modes_;
  Exponents observable_exponents_{};
  size_t order_ = 1;
  std::vector<uint32_t> coset_elements_{0};
};

}  // namespace paulimesh
