#pragma once

#include <cstdint>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

// A real linear combination of Pauli strings. Strings may repeat.
using PauliSum = std::vector<ObservableTerm>;

// Returns the sum with distinct strings in ascending order and without zero coefficients.
// Zero is represented by the identity with coefficient 0.
PauliSum merge_terms(PauliSum sum);

// Adds `factor` times `addend` to `sum`.
void add_scaled(PauliSum addend, double factor, PauliSum& sum);

// Every string of `left` commutes with every string of `right`, so the product is Hermitian.
PauliSum multiply_commuting(const PauliSum& left, const PauliSum& right);

// Fermionic operators under the Jordan-Wigner transformation in qubit order, where |1> is occupied.

// Returns whether `sum` commutes with the particle number, up to rounding.
bool conserves_particle_number(const PauliSum& sum);

// c+_mode c_mode.
PauliSum make_number_operator(uint32_t mode);
// c+_first c_second + h.c., for distinct modes.
PauliSum make_hopping_operator(uint32_t first, uint32_t second);
// i (c+_target c_source - h.c.), for distinct modes.
PauliSum make_current_operator(uint32_t source, uint32_t target);

}  // namespace paulimesh
