#pragma once

#include <vector>

#include "circuit/sites/qubit_permutation.h"
#include "circuit/states/initial_state.h"

namespace paulimesh {

// Recognizes equal images G+ rho G of one initial state rho. It may miss some, and knows none of a state after a
// preparation circuit.
class StateComparer {
 public:
  StateComparer() = default;
  // `prepared` is null for a product of Pauli eigenstates. Both arguments must outlive the comparer.
  StateComparer(const InitialState& state, const PreparedState* prepared, bool is_fermionic);

  // Returns the Bloch vectors of a product state whose image has the permuted vectors, and otherwise nothing.
  [[nodiscard]] const std::vector<BlochVector>& get_bloch_vectors() const { return bloch_vectors_; }
  // For singlets and for free fermions.
  [[nodiscard]] bool has_equal_images(const QubitPermutation& first, const QubitPermutation& second) const;

 private:
  std::vector<BlochVector> bloch_vectors_;
  const PreparedState* prepared_ = nullptr;
  std::vector<PauliString> stabilizers_;  // Up to their signs.
  const ComplexMatrix* correlations_ = nullptr;
};

}  // namespace paulimesh
