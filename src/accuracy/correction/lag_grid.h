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

inline constexpr size_t kMaxLagCount = 4096;

// What the Clifford gates of a repetition do to the entries of a reference.
enum class FrameAction : uint8_t {
  kIdentity,
  kPermutation,  // The lanes have consecutive lags, since values are not smooth in the lag.
  kOther,        // Only lag 0 has a lane.
};

// The lags that have a lane, and the interpolation to the others.
class LagGrid {
 public:
  // Has only lag 0.
  LagGrid() = default;
  // `rotation_rate` is the largest total angle of the gates of one repetition that anticommute with one mode.
  LagGrid(double rotation_rate, FrameAction action);

  // In ascending order, from 0.
  [[nodiscard]] const std::vector<uint32_t>& get_lags() const { return lags_; }
  // Returns the number of leading lanes from which interpolate_values computes the lags below `lag_count`.
  [[nodiscard]] size_t count_required_lanes(uint64_t lag_count) const;
  // Returns the number of leading lags that the lanes span and whose weight is 1.
  [[nodiscard]] uint64_t count_complete_lags() const;
  // Returns the value for each lag below `lag_count`, times a weight that falls to 0 as the reference loses its
  // validity. Where the lanes end before that, their last values are continued, since weak terms go on adding up.
  [[nodiscard]] std::vector<double> interpolate_values(const LaneValues& values, size_t lag_count) const;

 private:
  std::vector<uint32_t> lags_ = {0};
  double horizon_ = 1;              // The lag at which the weight reaches 0.
  size_t averaged_lane_count_ = 1;  // The lanes whose mean is continued.
};

}  // namespace paulimesh::correction
