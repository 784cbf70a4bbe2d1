#pragma once

#include <cstddef>
#include <vector>

#include "circuit/model/linear_expression.h"
#include "circuit/model/pauli_sum.h"

namespace paulimesh {

// A real coefficient of a Hamiltonian, which may depend on the job's parameters and on the Trotter step.
struct Coefficient {
  std::vector<LinearExpression> values = {0};  // One for each step, or one for all.

  [[nodiscard]] const LinearExpression& get_value(size_t step) const { return values[values.size() == 1 ? 0 : step]; }
  [[nodiscard]] bool is_zero() const;
  // Returns whether it depends on neither parameters nor the step.
  [[nodiscard]] bool is_constant() const { return values.size() == 1 && values[0].terms.empty(); }
  // The largest magnitude of an offset or a scale.
  [[nodiscard]] double get_magnitude() const;
  // The number of offsets and scales.
  [[nodiscard]] size_t count_numbers() const;
  void add_scaled(const Coefficient& addend, double factor);
};

struct OperatorTerm {
  SparsePauli pauli;
  Coefficient coefficient;
};

}  // namespace paulimesh
