#pragma once

#include <cstdint>
#include <optional>

#include "engine/kernels/evaluator.h"

namespace paulimesh {

struct Workspace;

// ScalingContext describes the members.
struct TermEvaluation {
  const Evaluator* evaluator = nullptr;
  double value_scale = 1;
  std::optional<size_t> adjoint_state{};
  const OrbitMap* orbits = nullptr;
};

// Adds the expectation values of the term with the string Workspace::modes, and of the rest of its orbit, to
// Workspace::sums. Returns the term's adjoint, which is 0 without TermEvaluation::adjoint_state.
double add_expectations(const TermEvaluation& evaluation, double coefficient, uint64_t orbit_size,
                        Workspace& workspace);

}  // namespace paulimesh
