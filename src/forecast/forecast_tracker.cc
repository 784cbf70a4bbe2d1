#include "forecast/forecast_tracker.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "engine/state/schedule.h"
#include "forecast/work.h"

namespace paulimesh {
namespace {

constexpr double kMaxObservedGrowth = 8;
// A deviation from the forecast counts in full once the run has reached this fraction of its time or of its terms.
constexpr double kConclusiveFraction = 0.5;
// A finer cutoff reaches its peak later than the pilots did, by up to about this fraction of the steps.
constexpr double kMaxProfileDelay = 0.125;
// A level of a tolerance takes about this many times the work of all previous ones.
constexpr double kNextLevelWorkRatio = 2;

double get_total_work(const RunForecast& forecast) {
  constexpr double kMinSeconds = 1e-9;  // A report with a number that is not finite fails its attempt.
  return std::max(forecast.thread_seconds, kMinSeconds) / std::max(forecast.seconds_per_work, kMinSeconds);
}

// Returns the fraction nearest to `actual` that the profile has at `position` or, if it is delayed, before that.
double match_fraction(const std::vector<double>& fractions, double position, double actual) {
  const double delay = std::min({kMaxProfileDelay, position / 2, (1 - position) / 2});
  return std::min(std::max(actual, interpolate_fraction(fractions, position - delay)),
                  interpolate_fraction(fractions, position));
}

// Returns the factor for the rest of a quantity, of whose forecast total `actual` was reached in place of `expected`.
// The early steps are small and converge first, so their deviation says little about the large ones.
double compute_correction(double actual, double expected) {
  if (actual <= 0 || expected <= 0) return 1;
  return std::pow(actual / expected, std::min(std::max(actual, expected) / kConclusiveFraction, 1.0));
}

}  // namespace

ForecastTracker::ForecastTracker(const Program& program, const Progress& progress, const RunStatistics& statistics)
    : program_(program), extrapolator_(program), previous_(read_counts(progress, statistics)), present_(previous_) {}

ForecastTracker::Counts ForecastTracker::read_counts(const Progress& progress, const RunStatistics& statistics) {
  return {progress.step_index, std::max(static_cast<double>(progress.stored_term_count), 1.0),
          std::max(static_cast<double>(statistics.peak_stored_term_count), 1.0),
          compute_work(statistics, progress.step_index)};
}

void ForecastTracker::record_step(const Progress& progress, const RunStatistics& statistics) {
  previous_ = std::exchange(present_, read_counts(progress, statistics));
  // The step counts of a tolerance include its earlier levels.
  const uint64_t level_step_count = count_passes(program_) * program_.steps.size();
  const uint64_t remaining_step_count = (progress.step_count - progress.step_index) % level_step_count;
  const uint64_t last_step = level_step_count - remaining_step_count - 1;
  // The layer rule applies several growth steps at once. Their terms and work are interpolated.
  const uint64_t step_count =
      program_.accuracy ? 1 : std::clamp<uint64_t>(present_.step_index - previous_.step_index, 1, last_step + 1);
  const auto count_terms = [&](uint64_t step) {
    if (step == step_count) return progress.stored_term_count;
    return static_cast<uint64_t>(std::lerp(previous_.term_count, present_.term_count,
                                           static_cast<double>(step) / static_cast<double>(step_count)));
  };
  for (uint64_t step = 0; step < step_count; ++step) {
    extrapolator_.record_step(last_step + 1 - step_count + step, count_terms(step), count_terms(step + 1),
                              (present_.work - previous_.work) / static_cast<double>(step_count));
  }
}

RemainingCost ForecastTracker::predict_remaining_cost(const std::optional<RunForecast>& forecast) const {
  const bool is_backward = !program_.accuracy && get_scheduled_step(program_, present_.step_index).is_backward;
  RemainingCost cost{
      .last_step_work = get_last_step_work(),
      .work = extrapolator_.forecast_remaining_work(),
      .seconds_per_work = forecast ? forecast->seconds_per_work : 1,
      .next_growth = is_backward ? 1 : std::clamp(present_.term_count / previous_.term_count, 1.0, kMaxObservedGrowth),
      .peak_stored_term_count = {}};
  if (program_.accuracy) {
    cost.work += kNextLevelWorkRatio * present_.work;
    if (!forecast) return cost;
    cost.work = std::max(cost.work, get_total_work(*forecast) - present_.work);
    cost.peak_stored_term_count = std::max(forecast->peak_stored_term_count, present_.peak_term_count);
  } else if (forecast && forecast->time_fractions.size() > 1 && forecast->term_fractions.size() > 1) {
    apply_profile(*forecast, cost);
    apply_register_limit(cost);
  }
  return cost;
}

void ForecastTracker::apply_register_limit(RemainingCost& cost) const {
  const double max_term_count = std::max(extrapolator_.get_string_count(), present_.peak_term_count);
  if (cost.peak_stored_term_count < max_term_count) return;
  cost.peak_stored_term_count = max_term_count;
  cost.next_growth = std::min(cost.next_growth, max_term_count / present_.peak_term_count);
  if (cost.last_step_work == 0) return;
  const auto step_count = static_cast<double>(count_passes(program_) * program_.steps.size() - present_.step_index);
  cost.work = std::min(cost.work, step_count * cost.last_step_work * max_term_count / present_.term_count);
}

void ForecastTracker::apply_profile(const RunForecast& forecast, RemainingCost& cost) const {
  const double step_fraction = 1 / static_cast<double>(count_passes(program_) * program_.steps.size());
  const double position = static_cast<double>(present_.step_index) * step_fraction;
  // The profile does not resolve the growth within its first segment.
  const bool is_resolved = position * static_cast<double>(forecast.time_fractions.size() - 1) > 0.999;

  const double elapsed_fraction = present_.work / get_total_work(forecast);
  const double time_fraction = match_fraction(forecast.time_fractions, position, elapsed_fraction);
  cost.work = get_total_work(forecast) * (1 - time_fraction);
  cost.peak_stored_term_count = std::max(forecast.peak_stored_term_count, present_.peak_term_count);
  if (!is_resolved) return;
  cost.work *= compute_correction(elapsed_fraction, time_fraction);

  const double term_fraction = interpolate_fraction(forecast.term_fractions, position);
  const double reached_fraction = present_.peak_term_count / std::max(forecast.peak_stored_term_count, 1.0);
  const double correction =
      compute_correction(reached_fraction, match_fraction(forecast.term_fractions, position, reached_fraction));
  cost.peak_stored_term_count = std::max(correction * forecast.peak_stored_term_count, present_.peak_term_count);
  // After the forecast peak, the observed growth shows whether the peak comes later.
  if (term_fraction > 0 && term_fraction < 1)
    cost.next_growth = interpolate_fraction(forecast.term_fractions, position + step_fraction) / term_fraction;
}

}  // namespace paulimesh
