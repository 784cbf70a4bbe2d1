#pragma once

#include <vector>

#include "circuit/job.h"

namespace paulimesh {

// A real linear combination of Pauli strings. Strings may repeat.
using PauliSum = std::vector<ObservableTerm>;

// Returns the sum with distinct strings in ascending order and without zero coefficients.
// Zero is represented by the identity with coefficient 0.
PauliSum merge_terms(PauliSum sum);

}  // namespace paulimesh
