#include "forecast/tolerance_forecaster.h"

#include <algorithm>
#include <cmath>

namespace paulimesh {
namespace {

constexpr size_t kMaxPilotCount = 6;
constexpr double kErrorExponent = 0.8;  // Error bars are about proportional to this power of the cutoff.
constexpr double kMaxTermExponent = 2;

}  // namespace

void ToleranceForecaster::record_pilot(const CutoffCost& cost, RunResult result) {
  pilots_.push_front({cost.cutoff, std::move(result)});
  if (pilots_.size() > kMaxPilotCount) pilots_.pop_back();
  std::vector<ComparedRun> runs;
  runs.reserve(pilots_.size());
  for (const Level& level : pilots_) runs.push_back({level.cutoff, &level.result});
  const ErrorEstimates estimates = estimate_errors(runs, model_);
  Level& pilot = pilots_.front();
  double error = 0;
  double term_count = 1;
  for (size_t repetition = 0; repetition < pilot.result.steps.size(); ++repetition) {
    for (const auto& errors : estimates.errors) error = std::max(error, errors[repetition]);
    term_count = std::max(term_count, static_cast<double>(pilot.result.steps[repetition].term_count) / cost.orbit_size);
    pilot.errors.push_back(error);
    pilot.stored_term_counts.push_back(term_count);
  }
  // The derivatives belong to the last repetition, and have to meet the tolerance too.
  for (const auto& errors : estimates.gradient_errors) {
    for (const double gradient_error : errors) pilot.errors.back() = std::max(pilot.errors.back(), gradient_error);
  }
}

// Returns the last pilot's cutoff over the one that `repetition` needs, or 1 if it needs no smaller one.
double ToleranceForecaster::predict_cutoff_ratio(size_t repetition) const {
  if (target_.tolerance == 0) {
    const double term_ratio = static_cast<double>(target_.max_term_count) / pilots_[0].stored_term_counts[repetition];
    return pilots_[0].result.steps[repetition].truncated_l1 > 0
               ? std::pow(std::max(1.0, term_ratio), 1 / kMaxTermExponent)
               : 1;
  }
  return std::pow(std::max(1.0, pilots_[0].errors[repetition] / target_.tolerance), 1 / kErrorExponent);
}

double ToleranceForecaster::predict_cutoff() const {
  return pilots_[0].cutoff / predict_cutoff_ratio(pilots_[0].errors.size() - 1);
}

uint64_t ToleranceForecaster::predict_trusted_count() const {
  const Level& last = pilots_[0];
  const Level& reference = pilots_[std::min<size_t>(2, pilots_.size() - 1)];
  for (size_t repetition = 0; repetition < last.errors.size(); ++repetition) {
    const double growth = last.stored_term_counts[repetition] / reference.stored_term_counts[repetition];
    const double exponent =
        &last == &reference ? kMaxTermExponent : std::log(growth) / std::log(reference.cutoff / last.cutoff);
    const double term_count = last.stored_term_counts[repetition] *
                              std::pow(predict_cutoff_ratio(repetition), std::clamp(exponent, 0.0, kMaxTermExponent));
    if (term_count > static_cast<double>(target_.max_term_count)) return repetition;
  }
  return last.errors.size();
}

}  // namespace paulimesh
