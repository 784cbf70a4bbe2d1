#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <vector>

#include <nlohmann/json.hpp>

#include "accuracy/budget/lag_interpolation.h"
#include "engine/state/run_result.h"

namespace paulimesh {

// The correction is a midpoint rule, whose relative error is this multiple of the squared rotation of a period. It
// belongs to kArithmeticVersion.
inline constexpr double kMidpointErrorFactor = 4;

// The correction of one initial state after each period, from the reference values of what the operator has lost.
class CorrectionSeries {
 public:
  using LaneValues = std::array<double, cumulants::kLaneCount>;

  CorrectionSeries() = default;
  // The arguments are those of the cumulants::ReferenceState.
  CorrectionSeries(std::vector<uint32_t> lags, std::vector<double> lane_weights)
      : lags_(std::move(lags)), lane_weights_(std::move(lane_weights)) {}

  [[nodiscard]] const std::vector<uint32_t>& get_lags() const { return lags_; }
  // Adds what has left the operator after `half_period_count` half periods, in the units of the observable. The counts
  // do not descend. `mean_string_length` is the mean number of Majorana operators in a stored term, and 0 for spins.
  void add_loss(uint64_t half_period_count, const LaneValues& values, double mean_string_length = 0);
  // All losses of the first `period_count` periods must have been added. The counts do not descend.
  double compute_correction(uint64_t period_count);
  // `period_count` is that of the last call of compute_correction, and `period_rotation` is matrix::Period::rotation.
  [[nodiscard]] LossScale compute_loss_scale(uint64_t period_count, double period_rotation) const;
  [[nodiscard]] uint64_t count_bytes() const {
    return losses_.size() * sizeof(Loss) + interpolators_.size() * sizeof(LagInterpolator);
  }

  friend void to_json(nlohmann::json& document, const CorrectionSeries& series);
  friend void from_json(const nlohmann::json& document, CorrectionSeries& series);

 private:
  struct Loss {
    uint64_t half_period_count;
    LaneValues values;
    double mean_string_length;
  };

  // Returns the mean over the lanes, without their weights.
  [[nodiscard]] double compute_mean_magnitude(const Loss& loss) const;
  // Returns the share of a loss that the correction includes at a lag below the horizon.
  [[nodiscard]] double compute_taper(uint64_t half_lag) const;
  // Returns the share of `loss` for which the reference is unreliable after `period_count` periods, at a lag below the
  // horizon.
  [[nodiscard]] double compute_faded_share(const Loss& loss, uint64_t period_count) const;

  std::vector<uint32_t> lags_;
  std::vector<double> lane_weights_;
  double expired_magnitude_ = 0;                // The sum of the mean magnitudes of the losses beyond the horizon.
  std::deque<Loss> losses_;                     // Those within the reference's horizon.
  std::vector<LagInterpolator> interpolators_;  // By lag in half periods, as far as they were needed.
};

}  // namespace paulimesh
