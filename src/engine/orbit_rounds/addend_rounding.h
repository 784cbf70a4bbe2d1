#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "engine/state/truncation_rule.h"

namespace paulimesh {

// Rounds the values up to kMaxUnitCount units to multiples of a unit. Larger values stay exact.
struct RoundingGrid {
  static constexpr int kMaxUnitCount = 2047;

  // Rounds no value.
  RoundingGrid() = default;
  // The unit is the largest power of two up to `max_unit`.
  explicit RoundingGrid(double max_unit)
      : unit(std::ldexp(1, std::ilogb(max_unit))),
        inverse_unit(1 / unit),
        offset(0x1.8p52 * unit),
        limit(kMaxUnitCount * unit) {}

  [[nodiscard]] bool is_in_range(double value) const { return std::abs(value) <= limit; }
  [[nodiscard]] double round_value(double value) const { return is_in_range(value) ? value + offset - offset : value; }

  double unit = 0;
  double inverse_unit = 0;
  double offset = 0;  // Its last bit has the weight `unit`.
  double limit = 0;
};

// The rounding of what each string of a pair adds to the other one. It lets a crossing pair take four bytes instead of
// twenty, and applies to local pairs too, so that the bits do not depend on the workers. Stored values are not
// rounded. The grids belong to kArithmeticVersion.
struct AddendRounding {
  // The error of an addend is at most this times the cutoff, half of it from each grid.
  static constexpr double kMaxRelativeError = 1.0 / 32;

  // Rounds no addend.
  AddendRounding() = default;
  // `max_sine` is the largest of the round group. Both arguments are positive.
  AddendRounding(double cutoff, double max_sine)
      : operands(kMaxRelativeError * cutoff / max_sine), addends(kMaxRelativeError * cutoff) {}

  [[nodiscard]] double compute_addend(double weight, double operand) const {
    return addends.round_value(weight * operands.round_value(operand));
  }

  RoundingGrid operands;
  RoundingGrid addends;
};

// An announcement estimates an addend one sub-round early, from an estimate of its source's value. The errors below are
// those of coefficients. A value's estimate lacks or wrongly includes at most one branch that fails the branch test,
// and has the error of one addend. An addend's estimate has that of its source times the sine, and its rounding.
struct AddendEstimation {
  // `max_sine` is the largest of the round group.
  AddendEstimation(const Truncation& truncation, double max_sine) {
    const double rounding_error = AddendRounding::kMaxRelativeError * truncation.cutoff;
    if (rounding_error > 0) grid = RoundingGrid(rounding_error);
    max_value_error =
        (truncation.branch_cutoff * (1 + AddendRounding::kMaxRelativeError) + 2 * rounding_error) / (1 - max_sine);
    max_addend_error = max_sine * max_value_error + 2 * rounding_error;
    min_unit_count = static_cast<uint8_t>(
        std::clamp((truncation.branch_cutoff - max_sine * max_addend_error) * grid.inverse_unit, 0.0, 255.0));
  }

  RoundingGrid grid;
  double max_value_error;
  double max_addend_error;
  uint8_t min_unit_count;  // Few announced addends are smaller.
};

}  // namespace paulimesh
