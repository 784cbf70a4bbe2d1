#pragma once

#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

// Both functions simulate the first observable and parameter point of a unitary job, on the qubits that its gates and
// observable act on. There may be at most 20 of those, anywhere in the register.

// Returns the exact values, indexed [state][repetition].
std::vector<std::vector<double>> compute_exact_values(const Job& job);

// Returns the derivatives of the last values by the parameter-shift rule, indexed [state][parameter].
std::vector<std::vector<double>> compute_exact_gradients(const Job& job);

}  // namespace paulimesh
