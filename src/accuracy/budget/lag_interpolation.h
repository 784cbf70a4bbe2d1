#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "accuracy/cumulants/reference_state.h"

namespace paulimesh {

// Evaluates the polynomial through the lanes nearest to one lag.
class LagInterpolator {
 public:
  LagInterpolator(const std::vector<uint32_t>& lags, double lag);

  [[nodiscard]] double interpolate_lanes(const std::array<double, cumulants::kLaneCount>& lane_values) const {
    double sum = 0;
    for (size_t index = 0; index < kPointCount; ++index) sum += weights_[index] * lane_values[first_lane_ + index];
    return sum;
  }

 private:
  static constexpr size_t kPointCount = 6;  // It belongs to kArithmeticVersion.

  std::array<double, kPointCount> weights_{};
  size_t first_lane_;
};

inline void add_multiple(cumulants::Lanes& sum, float factor, const cumulants::Lanes& addend) {
#pragma GCC unroll 1
  for (size_t lane = 0; lane < cumulants::kLaneCount; ++lane) sum.values[lane] += factor * addend.values[lane];
}

// Differentiates the polynomials of LagInterpolator by the lag.
class LagDerivative {
 public:
  explicit LagDerivative(const std::vector<uint32_t>& lags);

  [[nodiscard]] cumulants::Lanes differentiate_lanes(const cumulants::Lanes& lanes) const {
    cumulants::Lanes derivative;
    for (size_t lane = 0; lane < cumulants::kLaneCount; ++lane)
      add_multiple(derivative, lanes.values[lane], weights_[lane]);
    return derivative;
  }

 private:
  std::array<cumulants::Lanes, cumulants::kLaneCount> weights_;  // Of each lane, in the derivatives of all lanes.
};

}  // namespace paulimesh
