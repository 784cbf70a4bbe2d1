#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "circuit/states/prepared_state.h"

namespace paulimesh {

// A Gaussian state, or a mixture of such states, by the indices of its Majorana operators.
class MajoranaMoments {
 public:
  virtual ~MajoranaMoments() = default;

  // Returns <product of the operators> / i^(count / 2) for an even number of ascending `indices`.
  [[nodiscard]] virtual double compute_moment(std::span<const uint32_t> indices) const = 0;
  // The state has every symmetry that this many antisymmetric matrices share.
  [[nodiscard]] virtual size_t get_matrix_count() const = 0;
  // Stores a row of one of them.
  virtual void copy_row(size_t matrix_index, uint32_t row, std::span<double> entries) const = 0;
};

// Returns null unless each mode of `basis` is one of the `operator_count` operators, up to its sign. `moments` must
// outlive the result.
std::unique_ptr<const OrbitEvaluator> make_gaussian_orbit_evaluator(const MajoranaMoments& moments,
                                                                    size_t operator_count, const Basis& basis,
                                                                    const SymmetryGroup& group);

}  // namespace paulimesh
