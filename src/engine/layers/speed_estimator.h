#pragma once

#include <span>
#include <vector>

namespace paulimesh::layers {

// Shifts the workers' shares toward their measured speeds, as far as those differ by more than their noise.
class SpeedEstimator {
 public:
  // The shares sum to 1, and some may be 0.
  explicit SpeedEstimator(std::vector<double> base_shares);

  // Both are by rank.
  void record_period(std::span<const double> works, std::span<const double> busy_nanoseconds);
  // The result sums to 1.
  [[nodiscard]] std::vector<double> compute_shares() const;

 private:
  std::vector<double> base_shares_;
  // These are sums over the periods, with weights that follow their durations and fall with their age. A deviation is
  // the logarithm of a worker's speed over its base share, less the mean of all workers.
  std::vector<double> deviation_sums_;  // By rank.
  double squared_deviation_sum_ = 0;    // Over all ranks.
  double weight_sum_ = 0;
  double squared_weight_sum_ = 0;
};

}  // namespace paulimesh::layers
