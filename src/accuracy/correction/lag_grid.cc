#include "accuracy/correction/lag_grid.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

namespace paulimesh::correction {
namespace {

// Lags in units of kAngleUnit / rotation_rate.
constexpr std::array<double, kLaneCount> kLanePositions = {0, 1, 3, 5, 7, 10, 13, 16, 19, 22, 26, 30, 34, 38, 42, 46};
constexpr double kHorizonPosition = 47;
constexpr double kAngleUnit = 0.1;
// Bounds the cost of evolving the reference for very small angles.
constexpr double kMaxRepetitionsPerUnit = 8;
// The weight falls linearly over this fraction of the horizon.
constexpr double kTaperFraction = 1.0 / 3;
constexpr ptrdiff_t kStencilSize = 6;

}  // namespace

LagGrid::LagGrid(double rotation_rate, FrameAction action) {
  const double unit = kAngleUnit / std::max(rotation_rate, kAngleUnit / kMaxRepetitionsPerUnit);
  constexpr double kHorizonAngle = kHorizonPosition * kAngleUnit;
  horizon_ = std::max(kHorizonAngle / std::max(rotation_rate, kHorizonAngle / kMaxLagCount), 1.0);
  if (action == FrameAction::kOther) return;
  const bool is_smooth = action == FrameAction::kIdentity;
  for (size_t lane = 1; lane < kLaneCount && lags_.back() + 1 < horizon_; ++lane) {
    const uint32_t lag = is_smooth ? static_cast<uint32_t>(std::round(kLanePositions[lane] * unit)) : 0;
    lags_.push_back(std::max(lag, lags_.back() + 1));
  }
  if (!is_smooth) averaged_lane_count_ = (lags_.size() + 1) / 2;
}

size_t LagGrid::count_required_lanes(uint64_t lag_count) const {
  if (lag_count == 1) return 1;
  const ptrdiff_t next_lane = std::ranges::lower_bound(lags_, lag_count) - lags_.begin();
  return std::min(std::max(next_lane + kStencilSize / 2, kStencilSize), std::ssize(lags_));
}

uint64_t LagGrid::count_complete_lags() const {
  return std::min<uint64_t>(lags_.back(), static_cast<uint64_t>((1 - kTaperFraction) * horizon_)) + 1;
}

std::vector<double> LagGrid::interpolate_values(const LaneValues& values, size_t lag_count) const {
  const ptrdiff_t stencil_size = std::min(kStencilSize, std::ssize(lags_));
  std::vector<double> interpolated(std::min<size_t>(lags_.back() + 1, lag_count));
  for (uint32_t lag = 0; lag < interpolated.size(); ++lag) {
    const ptrdiff_t next_lane = std::ranges::upper_bound(lags_, lag) - lags_.begin();
    const ptrdiff_t first = std::clamp<ptrdiff_t>(next_lane - stencil_size / 2, 0, std::ssize(lags_) - stencil_size);
    for (ptrdiff_t lane = first; lane < first + stencil_size; ++lane) {
      double lagrange_term = values[lane];
      for (ptrdiff_t other = first; other < first + stencil_size; ++other) {
        const double other_lag = lags_[other];
        if (other != lane) lagrange_term *= (lag - other_lag) / (lags_[lane] - other_lag);
      }
      interpolated[lag] += lagrange_term;
    }
  }
  const auto last_values = std::span(values).first(lags_.size()).last(averaged_lane_count_);
  interpolated.resize(
      std::min(static_cast<size_t>(std::ceil(horizon_)), lag_count),
      std::accumulate(last_values.begin(), last_values.end(), 0.0) / static_cast<double>(last_values.size()));
  for (uint32_t lag = 0; lag < interpolated.size(); ++lag)
    interpolated[lag] *= std::min((horizon_ - lag) / (kTaperFraction * horizon_), 1.0);
  return interpolated;
}

}  // namespace paulimesh::correction
