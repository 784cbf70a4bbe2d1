#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace paulimesh {

inline constexpr uint32_t kMaxQubitCount = 4096;

// Bit 0 is the X component and bit 1 is the Z component.
enum class Pauli : uint8_t { kI = 0, kX = 1, kZ = 2, kY = 3 };

struct PauliFactor {
  uint32_t qubit = 0;
  Pauli pauli = Pauli::kI;
  auto operator<=>(const PauliFactor&) const = default;
};

// The non-identity factors of a Pauli string, in ascending qubit order.
using SparsePauli = std::vector<PauliFactor>;

// i^phase times a tensor product of I, X, Y and Z. Bit q of `x` and `z` describes qubit q; both set means Y.
struct PauliString {
  std::vector<uint64_t> x;
  std::vector<uint64_t> z;
  uint8_t phase = 0;

  PauliString() = default;
  explicit PauliString(uint32_t qubit_count, const SparsePauli& factors = {});

  [[nodiscard]] Pauli get_pauli(uint32_t qubit) const;
  void set_pauli(uint32_t qubit, Pauli pauli);
  [[nodiscard]] SparsePauli list_factors() const;
  [[nodiscard]] bool anticommutes_with(const PauliString& other) const;
  // Multiplies by `right` from the right. Both strings have the same qubit count.
  PauliString& operator*=(const PauliString& right);
  bool operator==(const PauliString&) const = default;
};

// Returns the job file notation, such as "X0 Z1 X2", and "I" for the identity.
std::string format_pauli(const SparsePauli& factors);

}  // namespace paulimesh
