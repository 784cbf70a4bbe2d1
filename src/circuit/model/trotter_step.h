#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "circuit/model/job.h"
#include "circuit/model/linear_expression.h"
#include "circuit/model/pauli_sum.h"

namespace paulimesh {

// coefficient x factor x pauli.
struct HamiltonianTerm {
  SparsePauli pauli;
  LinearExpression coefficient;
  double factor = 1;
};

// Terms that commute with each other.
using TermLayer = std::vector<HamiltonianTerm>;

// Appends `coefficient` times `sum` to `layer`.
void append_terms(PauliSum sum, const LinearExpression& coefficient, TermLayer& layer);

// Returns the sum of all terms. Without `parameter_values`, all parameters are 0.
PauliSum sum_layers(const std::vector<TermLayer>& layers, std::span<const double> parameter_values = {});

// Order 1 applies each layer for `time_step`. Order 2 applies all but the last for half of it, the last, and the others
// again in reverse. There is at least one layer.
std::vector<std::vector<Gate>> make_trotter_step(const std::vector<TermLayer>& layers, double time_step,
                                                 uint32_t order);

}  // namespace paulimesh
