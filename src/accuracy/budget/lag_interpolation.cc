#include "accuracy/budget/lag_interpolation.h"

#include <algorithm>

namespace paulimesh {

LagInterpolator::LagInterpolator(const std::vector<uint32_t>& lags, double lag) {
  const size_t count = std::min(kPointCount, lags.size());
  const size_t next_lane = std::ranges::upper_bound(lags, lag) - lags.begin();
  first_lane_ = std::min(next_lane - std::min(next_lane, count / 2), lags.size() - count);
  const uint32_t* const points = &lags[first_lane_];
  for (size_t index = 0; index < count; ++index) {
    weights_[index] = 1;
    for (size_t other = 0; other < count; ++other) {
      if (other != index)
        weights_[index] *= (lag - points[other]) / (static_cast<double>(points[index]) - points[other]);
    }
  }
}

LagDerivative::LagDerivative(const std::vector<uint32_t>& lags) {
  for (size_t source = 0; source < lags.size(); ++source) {
    std::array<double, cumulants::kLaneCount> unit_vector{};
    unit_vector[source] = 1;
    for (size_t lane = 0; lane < lags.size(); ++lane) {
      weights_[source].values[lane] = 2 * (LagInterpolator(lags, lags[lane] + 0.25).interpolate_lanes(unit_vector) -
                                           LagInterpolator(lags, lags[lane] - 0.25).interpolate_lanes(unit_vector));
    }
  }
}

}  // namespace paulimesh
