#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "circuit/states/prepared_state.h"
#include "pauli/pauli_string.h"

namespace paulimesh {

// The unitary G that moves qubit q to images[q], or the fermionic mode q under the Jordan-Wigner transformation.
struct QubitPermutation {
  std::vector<uint16_t> images;
  bool is_fermionic = false;

  // Sets `image` to G string G+, with its phase.
  void map_string(const PauliString& string, PauliString& image) const;
};

// Returns the qubits on which `string` acts, or the modes of its Majorana operators, in ascending order.
std::vector<uint32_t> list_support(const PauliString& string, bool is_fermionic);

// Returns G+ state G, in which each operator has the value that its image has in `state`.
std::shared_ptr<const PreparedState> permute_state(std::shared_ptr<const PreparedState> state,
                                                   std::shared_ptr<const QubitPermutation> permutation);

}  // namespace paulimesh
