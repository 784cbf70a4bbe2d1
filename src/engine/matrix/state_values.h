#pragma once

#include <vector>

#include "engine/kernels/evaluator.h"
#include "engine/matrix/term_list.h"

namespace paulimesh::matrix {

// The terms of a selection whose orbits have a value in an initial state. They are evaluated once for all its steps.
class StateValues {
 public:
  // `terms` must outlive the object, and keep its keys.
  StateValues(const MatrixContext& context, const Evaluator& evaluator, const TermList& terms);

  // Collective. Returns the present value of all workers' terms in each state, in their unit.
  [[nodiscard]] std::vector<double> compute_values() const;

 private:
  struct Part {
    explicit Part(MemoryBudget& budget) : indices(budget), expectations(budget) {}

    Buffer<uint32_t> indices;
    Buffer<double> expectations;  // [term][state], summed over the orbit.
  };

  MatrixContext context_;
  const TermList& terms_;
  size_t state_count_;
  std::vector<Part> parts_;
};

}  // namespace paulimesh::matrix
