#include "accuracy/budget/correction_series.h"

#include <algorithm>
#include <cmath>

#include "base/base64.h"
#include "base/bytes.h"

namespace paulimesh {
namespace {

// The loss of a period is a midpoint rule. If its integrand has the frequency f and grows at the rate k, the relative
// error is up to (f + k)^2 / 24. Returns the part of that which k adds, at most 1, for a loss of `magnitude` after
// losses of `previous_total`. See journal/bug-1061-first-losses-of-large-steps.md.
double compute_growth_share(double magnitude, double previous_total, double period_rotation) {
  constexpr double kMidpointDivisor = 24;
  if (previous_total == 0) return 1;
  // The square of this rate is the relative second difference of a geometric sequence with the totals' ratio.
  const double root_ratio = std::sqrt(1 + magnitude / previous_total);
  const double rate = root_ratio - 1 / root_ratio;
  const double frequency = std::sqrt(kMidpointDivisor * kMidpointErrorFactor) * period_rotation;
  return std::min(rate * (rate + 2 * frequency) / kMidpointDivisor, 1.0);
}

}  // namespace

void CorrectionSeries::add_loss(uint64_t half_period_count, const LaneValues& values, double mean_string_length) {
  if (std::ranges::any_of(values, [](double value) { return value != 0; }))
    losses_.push_back({half_period_count, values, mean_string_length});
}

double CorrectionSeries::compute_mean_magnitude(const Loss& loss) const {
  double sum = 0;
  double weight_sum = 0;
  for (size_t lane = 0; lane < lags_.size(); ++lane) {
    sum += std::abs(loss.values[lane]);
    weight_sum += lane_weights_[lane];
  }
  return sum / weight_sum;
}

double CorrectionSeries::compute_taper(uint64_t half_lag) const {
  // The correction fades linearly from this share of the reference's horizon on. It belongs to kArithmeticVersion.
  constexpr double kTaperStart = 0.7;
  const uint64_t half_horizon = 2 * uint64_t{lags_.back()};
  const double taper_slope = 1 / (static_cast<double>(half_horizon) * (1 - kTaperStart));
  return std::min(1.0, static_cast<double>(half_horizon - half_lag) * taper_slope);
}

// The reference's relative error grows like the cube of the lag, and reaches 1 at the horizon. It also grows with the
// length of a string, and so with the periods before its loss. A larger budget loses longer strings at shorter lags,
// which is no gain. So the lag counts as at least the mean of both times, which is half of `period_count`.
//
// A fermion reference lacks the cumulants of 6 modes, whose number in a string grows like the sixth power of its
// length. So does the error, from the length at which the cube was calibrated on. These rules belong to
// kArithmeticVersion; journal/bug-1060-late-losses-exceed-bar.md has the measurements.
double CorrectionSeries::compute_faded_share(const Loss& loss, uint64_t period_count) const {
  constexpr double kCalibratedStringLength = 8;
  const double lag = 0.5 * static_cast<double>(2 * period_count - loss.half_period_count);
  const size_t lane = std::ranges::upper_bound(lags_, lag) - lags_.begin() - 1;
  const double fraction = (lag - lags_[lane]) / (lags_[lane + 1] - lags_[lane]);
  const double weight = lane_weights_[lane] + fraction * (lane_weights_[lane + 1] - lane_weights_[lane]);
  const double length_ratio = std::max(loss.mean_string_length / kCalibratedStringLength, 1.0);
  const double effective_lag = std::max(lag, 0.5 * static_cast<double>(period_count)) * length_ratio * length_ratio;
  const double relative_lag = std::min(effective_lag / lags_.back(), 1.0);
  return 1 - weight * (1 - relative_lag * relative_lag * relative_lag);
}

double CorrectionSeries::compute_correction(uint64_t period_count) {
  while (!losses_.empty() && losses_.front().half_period_count + 2 * uint64_t{lags_.back()} <= 2 * period_count) {
    expired_magnitude_ += compute_mean_magnitude(losses_.front());
    losses_.pop_front();
  }
  double correction = 0;
  for (const Loss& loss : losses_) {
    if (loss.half_period_count >= 2 * period_count) break;
    const uint64_t half_lag = 2 * period_count - loss.half_period_count;
    while (interpolators_.size() <= half_lag)
      interpolators_.emplace_back(lags_, 0.5 * static_cast<double>(interpolators_.size()));
    correction += interpolators_[half_lag].interpolate_lanes(loss.values) * compute_taper(half_lag);
  }
  return correction;
}

LossScale CorrectionSeries::compute_loss_scale(uint64_t period_count, double period_rotation) const {
  LossScale scale{.total = expired_magnitude_, .faded = expired_magnitude_};
  for (const Loss& loss : losses_) {
    if (loss.half_period_count >= 2 * period_count) break;
    const double magnitude = compute_mean_magnitude(loss);
    // A selection's loss, which has an even count, is no integral over a period.
    const double growth_share =
        loss.half_period_count % 2 != 0 ? compute_growth_share(magnitude, scale.total, period_rotation) : 0;
    scale.total += magnitude;
    scale.faded += magnitude * std::max(compute_faded_share(loss, period_count), growth_share);
  }
  return scale;
}

void to_json(nlohmann::json& document, const CorrectionSeries& series) {
  std::string losses;
  append_array(losses, std::vector(series.losses_.begin(), series.losses_.end()));
  document = {{"lags", series.lags_},
              {"lane_weights", series.lane_weights_},
              {"expired_magnitude", series.expired_magnitude_},
              {"losses", convert_to_base64(losses)}};
}

void from_json(const nlohmann::json& document, CorrectionSeries& series) {
  series = CorrectionSeries(document.at("lags").get<std::vector<uint32_t>>(),
                            document.at("lane_weights").get<std::vector<double>>());
  document.at("expired_magnitude").get_to(series.expired_magnitude_);
  const auto losses = ByteReader(convert_from_base64(document.at("losses").get_ref<const std::string&>()))
                          .read_array<CorrectionSeries::Loss>();
  series.losses_.assign(losses.begin(), losses.end());
}

}  // namespace paulimesh
