#include "worker/speed_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "partition/shares.h"

namespace paulimesh {
namespace {

constexpr double kMinPeriodSeconds = 0.5;
constexpr double kMinExcessRatio = 1.08;  // Of the largest busy time over the balanced one.
// A first period has none to confirm it, so a share moves only if it is off by this factor, or another one is.
constexpr double kMinUnconfirmedRatio = 1.3;
constexpr double kMoveStepCount = 2;  // What a move costs, in mean steps.
constexpr double kMinMoveGainRatio = 2;
constexpr double kMinBusySeconds = 1e-3;

}  // namespace

void SpeedMeter::discard_period() {
  std::ranges::fill(busy_seconds_, 0);
  wall_seconds_ = 0;
  step_count_ = 0;
}

std::vector<double> SpeedMeter::update_speeds(const std::vector<double>& shares) {
  std::vector<double> speeds(shares.size());
  for (size_t rank = 0; rank < shares.size(); ++rank)
    speeds[rank] = shares[rank] / std::max(busy_seconds_[rank], kMinBusySeconds);
  speeds = normalize_shares(speeds);
  const std::vector<double> previous_speeds = std::exchange(previous_speeds_, speeds);
  if (previous_speeds.empty()) return speeds;
  // The median of both speeds and the present share is that share unless both periods deviate in the same direction.
  for (size_t rank = 0; rank < shares.size(); ++rank) {
    const auto [lower, upper] = std::minmax({speeds[rank], previous_speeds[rank]});
    speeds[rank] = std::clamp(shares[rank], lower, upper);
  }
  return normalize_shares(speeds);
}

std::optional<std::vector<double>> SpeedMeter::record_step(const std::vector<double>& busy_seconds,
                                                           const std::vector<double>& shares, double step_seconds,
                                                           const CycleTiming& timing) {
  for (size_t rank = 0; rank < shares.size(); ++rank) busy_seconds_[rank] += busy_seconds[rank];
  wall_seconds_ += step_seconds;
  ++step_count_;
  if (!timing.ends_cycle) return std::nullopt;
  if (step_count_ % timing.step_count != 0) {
    discard_period();
    return std::nullopt;
  }
  const double max_busy_seconds = std::ranges::max(busy_seconds_);
  if (max_busy_seconds < kMinPeriodSeconds) return std::nullopt;

  const double min_ratio = previous_speeds_.empty() ? kMinUnconfirmedRatio : kMinExcessRatio;
  std::vector<double> speeds = update_speeds(shares);
  double excess_ratio = 1;
  for (size_t rank = 0; rank < shares.size(); ++rank)
    excess_ratio = std::max(excess_ratio, shares[rank] / speeds[rank]);
  const double remaining_step_count = timing.remaining_cycle_count * static_cast<double>(timing.step_count);
  // Both are for all steps of the period, whose count cancels.
  const double gain_seconds = remaining_step_count * max_busy_seconds * (1 - 1 / excess_ratio);
  const double move_seconds = kMoveStepCount * wall_seconds_;
  discard_period();
  if (excess_ratio < min_ratio || gain_seconds < kMinMoveGainRatio * move_seconds) return std::nullopt;
  return speeds;
}

}  // namespace paulimesh
