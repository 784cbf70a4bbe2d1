#pragma once

#include <span>
#include <vector>

#include "accuracy/cumulants/fermions/cumulant_equations.h"

namespace paulimesh::cumulants::fermions {

// Advances the cumulants of a BlockSet, with all other cumulants taken to be 0. The set must not grow meanwhile.
// Durations are multiples of the couplings' angles.
class CumulantStepper {
 public:
  // `values` has the cumulant of each row. `period` is the sum of `layers`. All arguments must outlive the stepper.
  CumulantStepper(const BlockSet& blocks, Buffer<float>& values, const Couplings& period,
                  std::span<const Couplings> layers, ChunkRunner& runner, MemoryBudget& budget);

  void apply_hops(size_t layer, float duration);
  void apply_interactions(size_t layer, float duration);
  // Damps each cumulant at the golden-rule rate of its branches outside the set.
  void apply_absorption(float period_count);

 private:
  void compute_absorption_rates(const Couplings& period, const ChunkRunner::Chunk& chunk);
  // Advances values_ by `duration` under the terms that `add_sums(equations, state, sums)` adds. The method of `order`
  // stages is the Taylor series for linear terms, and the midpoint rule for order 2.
  template <typename Adder>
  void integrate_terms(size_t layer, float duration, int order, const Adder& add_sums);

  const BlockSet& blocks_;
  Buffer<float>& values_;
  std::span<const Couplings> layers_;
  ChunkRunner& runner_;
  std::vector<std::vector<CumulantEquations>> equations_;  // By layer and chunk.
  Buffer<float> absorption_rates_;                         // For each period.
  std::array<Buffer<float>, 2> scratch_;
};

}  // namespace paulimesh::cumulants::fermions
