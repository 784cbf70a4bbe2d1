#pragma once

#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

// Returns the exact values of the first observable, indexed [state][repetition], from the Kraus operators of each
// gate. The job has constant angles and at most 6 qubits.
std::vector<std::vector<double>> compute_noisy_values(const Job& job);

}  // namespace paulimesh
