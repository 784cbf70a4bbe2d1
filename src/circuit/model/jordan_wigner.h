#pragma once

#include <complex>
#include <cstdint>
#include <map>

#include "pauli/pauli_string.h"

// The Jordan-Wigner transformation with mode k on qubit k, where |1> is occupied.
namespace paulimesh {

struct LadderOperator {
  uint32_t mode = 0;
  bool is_creation = false;
};

// Returns Majorana operator `index`: Z...Z X = c+ + c for 2 x mode, and Z...Z Y = i (c+ - c) for 2 x mode + 1.
PauliString make_majorana_operator(uint32_t qubit_count, uint32_t index);

using ComplexPauliSum = std::map<SparsePauli, std::complex<double>>;

// Returns `sum` times `factor`, without zero coefficients.
ComplexPauliSum multiply_by_ladder_operator(const ComplexPauliSum& sum, LadderOperator factor, uint32_t qubit_count);

}  // namespace paulimesh
