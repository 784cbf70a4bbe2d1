#pragma once

#include <array>
#include <optional>

#include "compiler/resynthesis/quaternion.h"

namespace paulimesh {

// Angles that differ by at most this are taken as equal. Qiskit's synthesis leaves errors of up to about 1e-12.
inline constexpr double kSynthesisTolerance = 2e-11;

// The KAK decomposition, in circuit order: `before`; rotations about XX, YY and ZZ; a swap, if any; and `after`.
struct CanonicalForm {
  std::array<Quaternion, 2> before;
  Vector3 angles{};  // All in [0, pi/2] or all in [-pi/2, 0]. At most one is within kSynthesisTolerance of +-pi/2.
  bool swaps_qubits = false;
  std::array<Quaternion, 2> after;
};

// A two-qubit gate up to a global phase, as a matrix in the magic basis. There a column is a complex quaternion x, and
// the single-qubit gates p and q map it to p x q*.
class TwoQubitUnitary {
 public:
  TwoQubitUnitary();

  void append_local_gates(const Quaternion& first, const Quaternion& second);
  // Appends exp(-i angle P Q / 2), where P and Q are the Pauli operators of the axes.
  void append_interaction(Axis first, Axis second, double angle);
  // Returns nothing if the result fails its numerical check.
  [[nodiscard]] std::optional<CanonicalForm> compute_canonical_form() const;

 private:
  std::array<Quaternion, 4> real_columns_;
  std::array<Quaternion, 4> imaginary_columns_;
};

}  // namespace paulimesh
