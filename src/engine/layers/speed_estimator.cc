#include "engine/layers/speed_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "partition/shares.h"

namespace paulimesh::layers {

SpeedEstimator::SpeedEstimator(std::vector<double> base_shares)
    : base_shares_(std::move(base_shares)), deviation_sums_(base_shares_.size()) {}

void SpeedEstimator::record_period(std::span<const double> works, std::span<const double> busy_nanoseconds) {
  constexpr double kEarlierPeriodWeight = 0.85;
  // A longer pause counts as this deviation.
  constexpr double kMaxPeriodDeviation = 1.2;
  std::vector<double> deviations(base_shares_.size());
  double deviation_sum = 0;
  double time_sum = 0;
  double rank_count = 0;
  for (size_t rank = 0; rank < deviations.size(); ++rank) {
    if (base_shares_[rank] == 0) continue;
    if (works[rank] == 0 || busy_nanoseconds[rank] == 0) return;
    deviation_sum += deviations[rank] = std::log(works[rank] / busy_nanoseconds[rank] / base_shares_[rank]);
    time_sum += std::log(busy_nanoseconds[rank]);
    ++rank_count;
  }
  const double weight = std::exp(time_sum / rank_count);
  weight_sum_ = kEarlierPeriodWeight * weight_sum_ + weight;
  squared_weight_sum_ = kEarlierPeriodWeight * kEarlierPeriodWeight * squared_weight_sum_ + weight * weight;
  squared_deviation_sum_ *= kEarlierPeriodWeight;
  for (size_t rank = 0; rank < deviations.size(); ++rank) {
    if (base_shares_[rank] == 0) continue;
    const double deviation =
        std::clamp(deviations[rank] - deviation_sum / rank_count, -kMaxPeriodDeviation, kMaxPeriodDeviation);
    deviation_sums_[rank] = kEarlierPeriodWeight * deviation_sums_[rank] + weight * deviation;
    squared_deviation_sum_ += weight * deviation * deviation;
  }
}

std::vector<double> SpeedEstimator::compute_shares() const {
  // A shorter time is mostly overhead. A member that is slower than the bound is left to the ShareBalancer.
  constexpr double kMinMeasuredNanoseconds = 2e8;
  constexpr double kMinPeriodCount = 2.5;
  constexpr double kMinShareFactor = 0.4;
  // A larger share could exceed what the scheduler has reserved.
  constexpr double kMaxShareFactor = 1.3;
  // Successive periods share some of their noise.
  constexpr double kNoiseFactor = 2;
  if (weight_sum_ < kMinMeasuredNanoseconds) return base_shares_;
  const double period_count = weight_sum_ * weight_sum_ / squared_weight_sum_;
  double squared_means = 0;
  for (const double sum : deviation_sums_) squared_means += sum * sum / (weight_sum_ * weight_sum_);
  if (period_count < kMinPeriodCount || squared_means == 0) return base_shares_;
  // The mean deviations shrink by the part of their squares that the variation between periods explains.
  const double noise = kNoiseFactor * (squared_deviation_sum_ / weight_sum_ - squared_means) / (period_count - 1);
  const double factor = std::clamp(1 - noise / squared_means, 0.0, 1.0) / weight_sum_;
  std::vector<double> shares = base_shares_;
  for (size_t rank = 0; rank < shares.size(); ++rank)
    shares[rank] *= std::clamp(std::exp(factor * deviation_sums_[rank]), kMinShareFactor, kMaxShareFactor);
  shares = normalize_shares(shares);
  double max_factor = kMaxShareFactor;
  for (size_t rank = 0; rank < shares.size(); ++rank) {
    if (base_shares_[rank] > 0) max_factor = std::max(max_factor, shares[rank] / base_shares_[rank]);
  }
  for (size_t rank = 0; rank < shares.size(); ++rank)
    shares[rank] = std::lerp(base_shares_[rank], shares[rank], (kMaxShareFactor - 1) / (max_factor - 1));
  return shares;
}

}  // namespace paulimesh::layers
