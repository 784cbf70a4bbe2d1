#pragma once

#include <cstddef>

#include "circuit/model/job.h"
#include "pauli/basis.h"
#include "pauli/tableau.h"

namespace paulimesh {

// A Hermitian string, equal to `sign` times the operator that `modes` stands for.
struct SignedModeList {
  ModeList modes;
  double sign = 1;
};

// The inverse of a Basis. `tableau` maps the user's strings to a register whose modes are canonical: X_q and Z_q for
// the Pauli algebra, and the Jordan-Wigner strings Z_0 ... Z_(q-1) X_q and Z_0 ... Z_(q-1) Y_q for the Majorana
// algebra.
struct Encoding {
  Algebra algebra = Algebra::kPauli;
  Tableau tableau;

  [[nodiscard]] SignedModeList encode_pauli(const BlockString& pauli) const;
  [[nodiscard]] size_t count_modes(const BlockString& pauli) const;
  [[nodiscard]] Basis build_basis() const;
};

// Returns the modes of `pauli` under the Jordan-Wigner transformation in qubit order, with mode m as component m.
BlockString list_majorana_bits(const BlockString& pauli);

// The inverse of Encoding::build_basis.
Encoding derive_encoding(const Basis& basis);

// Returns true if `pauli`, a string on the user's qubits, exceeds one of `limits`.
bool exceeds_weight_limit(const BlockString& pauli, const WeightLimits& limits);

}  // namespace paulimesh
