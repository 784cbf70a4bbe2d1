#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace paulimesh::correction {

// A lag is the number of repetitions between a truncation and a value that it affects. Each lane of a vector holds a
// quantity for one lag.
inline constexpr size_t kLaneCount = 16;
using LaneValues = std::array<double, kLaneCount>;

// The lags that have a lane, and the interpolation to the others.
class LagGrid {
 public:
  // Has only lag 0.
  LagGrid() = default;
  // `rotation_rate` is the largest total angle of the gates of one repetition that anticommute with one mode.
  // Without `is_smooth`, which Clifford gates rule out, the lags are consecutive.
  LagGrid(double rotation_rate, bool is_smooth);

  // In ascending order, from 0.
  [[nodiscard]] const std::vector<uint32_t>& get_lags() const { return lags_; }
  // Returns the number of leading lanes from which interpolate_values computes the lags below `lag_count`.
  [[nodiscard]] size_t count_required_lanes(uint64_t lag_count) const;
  // Returns the value for each lag up to the last, times a weight that falls to 0 as the reference loses its validity.
  [[nodiscard]] std::vector<double> interpolate_values(const LaneValues& values) const;

 private:
  std::vector<uint32_t> lags_ = {0};
  double horizon_ = 1;  // The lag at which the weight reaches 0.
};

}  // namespace paulimesh::correction
