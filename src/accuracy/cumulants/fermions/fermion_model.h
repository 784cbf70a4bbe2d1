#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "accuracy/cumulants/fermions/block_selector.h"
#include "accuracy/cumulants/fermions/couplings.h"
#include "accuracy/cumulants/fermions/initial_cumulants.h"
#include "accuracy/cumulants/fermions/state_symmetry.h"

namespace paulimesh::cumulants::fermions {

// What determines the reference of one initial state.
struct FermionModel {
  // The gates of `circuit_period` have 2 or 4 modes.
  FermionModel(const Program& program, const matrix::Period& circuit_period, size_t state_index);

  Couplings period;
  // In circuit order. With `max_step_periods`, the sum of all layers.
  std::vector<Couplings> layers;
  bool is_palindromic = false;          // The lanes are then at the ends of periods, and not within their last layer.
  std::optional<Couplings> last_layer;  // Set with `max_step_periods`, unless `is_palindromic`.
  // Set if the angles are so small that the order of a period's layers is negligible: the periods of one time step.
  std::optional<double> max_step_periods;
  std::vector<uint32_t> lags;       // Empty if the angles are too large, or all 0.
  std::vector<float> mode_weights;  // From 1 at the observable to 0 far from it.
  RowCounts max_row_counts;
  std::vector<Cumulant> initial_cumulants;
  std::optional<StateSymmetry> symmetry;  // Set unless `lags` is empty.
};

}  // namespace paulimesh::cumulants::fermions
