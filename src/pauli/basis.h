#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "pauli/pauli_string.h"

namespace paulimesh {

using Mode = uint16_t;

// The modes whose product is a Pauli string, in ascending order. The empty list is the identity.
using ModeList = std::vector<Mode>;

enum class Algebra : uint8_t {
  kPauli,     // Modes 2q and 2q + 1 anticommute; all other pairs commute.
  kMajorana,  // All distinct modes anticommute.
};

// Returns h, the parity of the number of anticommuting pairs in `modes`.
// A mode list stands for the Hermitian operator i^h times the product of its modes in ascending order.
bool has_imaginary_phase(Algebra algebra, std::span<const Mode> modes);

// 2n Hermitian Pauli strings (phase 0 or 2) on n qubits that generate all strings and obey `algebra`.
// A Clifford gate changes the basis and leaves the mode lists of the operator's terms unchanged.
struct Basis {
  Algebra algebra = Algebra::kPauli;
  std::vector<PauliString> modes;

  [[nodiscard]] uint32_t get_qubit_count() const { return static_cast<uint32_t>(modes.size() / 2); }
  // Stores the operator that `mode_list` stands for in `result`, reusing its memory. The phase is 0 or 2.
  void multiply_modes(std::span<const Mode> mode_list, PauliString& result) const;
  bool operator==(const Basis&) const = default;
};

}  // namespace paulimesh
