#include "worker/save_schedule.h"

#include <algorithm>
#include <cmath>

// A save that costs C seconds, in blocking and in slower steps during its copy, recurs at most every min(20 C, max(10
// C, sqrt(1200 C))) seconds. That is 5% of the time up to C = 3, then optimal for one failure in ten minutes, and 10%
// from C = 12. It comes sooner while all saves together cost under 5%, or the one before the last did, and after a
// first save that cost over 120 ns for each term.
//
// After an interruption the default interval is a quarter to a half of the time for which the lost attempt had
// computed, at least 2 s, and grows with the new attempt's age.

namespace paulimesh {
namespace {

constexpr double kMaxUnsavedSeconds = 60;
constexpr double kEarlyMaxUnsavedSeconds = 20;
constexpr double kMaxCostFraction = 0.05;
// Young's interval, sqrt(2 * cost * this), minimizes the cost of saves plus the expected repeated work. With this time
// between failures, it is kMaxUnsavedSeconds for a save that costs kMaxCostFraction of that.
constexpr double kSecondsBetweenFailures = kMaxUnsavedSeconds / (2 * kMaxCostFraction);
// Young's interval spends an unbounded fraction of the time on saves as their cost grows. This fraction caps it.
constexpr double kMaxCostlySaveFraction = 0.1;
// The durations of a small save are mostly fixed cost and noise, so they are scaled up by at most this factor.
constexpr double kMaxSizeRatio = 2;
// For the terms beyond that factor, and for a first save: 12 bytes each at 50 MB/s; see journal/checkpoint-cost.md.
constexpr double kDefaultCommitSecondsPerTerm = 12 / 50e6;
constexpr double kDefaultCostSecondsPerTerm = 30e-9;
// A save that takes more than this multiple of a default time may have been delayed by another cause.
constexpr double kMaxPlausibleCostFactor = 4;
constexpr double kMaxWorkGrowth = 10;
// The shortest interval after an interruption, which bounds the leader's writes.
constexpr double kMinRecoveryIntervalSeconds = 2;

double divide_or_zero(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

}  // namespace

void SaveSchedule::record_save(uint64_t layer, Clock::time_point start_time) {
  earlier_cost_seconds_ += get_cost_seconds();
  if (step_before_save_.term_count > 0) previous_cost_per_term_ = get_cost_seconds() / step_before_save_.term_count;
  last_layer_ = layer;
  last_time_ = start_time;
  step_before_save_ = last_step_;
  steps_during_copy_ = {};
  blocking_seconds_ = slowdown_seconds_ = commit_seconds_ = 0;
}

void SaveSchedule::record_commit(Clock::time_point time) {
  commit_seconds_ = std::max(0.0, std::chrono::duration<double>(time - last_time_).count());
  slowdown_seconds_ = std::min(slowdown_seconds_, commit_seconds_);
}

void SaveSchedule::record_step(const Step& step, bool is_save_pending) {
  work_growth_ = std::clamp(divide_or_zero(step.work, last_step_.work), 1.0, kMaxWorkGrowth);
  last_step_ = step;
  if (step.follows_move) return;
  if (is_save_pending) {
    steps_during_copy_.seconds += step.seconds;
    steps_during_copy_.work += step.work;
    slowdown_seconds_ = estimate_slowdown(step_before_save_);
  } else if (steps_during_copy_.seconds > 0) {
    // A slowdown that outlasts the copy has another cause.
    slowdown_seconds_ = std::min(slowdown_seconds_, estimate_slowdown(step));
    steps_during_copy_ = {};
  }
}

double SaveSchedule::estimate_slowdown(const Step& reference) const {
  const double expected_seconds = steps_during_copy_.work * divide_or_zero(reference.seconds, reference.work);
  return std::max(0.0, steps_during_copy_.seconds - expected_seconds);
}

bool SaveSchedule::is_save_due(uint64_t layer, double remaining_work, Clock::time_point now) const {
  if (layer == last_layer_) return false;
  const double seconds = std::chrono::duration<double>(now - last_time_).count();
  if (settings_.interval_layers && layer - last_layer_ >= *settings_.interval_layers) return true;
  if (settings_.interval_seconds) return seconds >= *settings_.interval_seconds;
  return !settings_.interval_layers && is_default_save_due(seconds, remaining_work);
}

// Young's interval for the observed time between failures, kept between a quarter and a half of that time.
bool SaveSchedule::precedes_expected_failure(double unsaved_seconds, double cost_seconds) const {
  if (!failure_interval_seconds_) return false;
  const double age_seconds = std::chrono::duration<double>(last_time_ - start_time_).count();
  const double failure_seconds = std::max(*failure_interval_seconds_, age_seconds);
  const double interval_seconds =
      std::clamp(std::sqrt(2 * cost_seconds * failure_seconds), failure_seconds / 4, failure_seconds / 2);
  return unsaved_seconds + last_step_.seconds / 2 >= std::max(interval_seconds, kMinRecoveryIntervalSeconds);
}

bool SaveSchedule::is_default_save_due(double unsaved_seconds, double remaining_work) const {
  const double saved_term_count = step_before_save_.term_count;
  const double size_ratio = std::min(divide_or_zero(last_step_.term_count, saved_term_count), kMaxSizeRatio);
  const auto predict_seconds = [&](double last_seconds, double default_seconds_per_term) {
    return size_ratio * last_seconds +
           default_seconds_per_term * (last_step_.term_count - size_ratio * saved_term_count);
  };
  const double commit_seconds = predict_seconds(commit_seconds_, kDefaultCommitSecondsPerTerm);
  const double remaining_seconds = remaining_work * divide_or_zero(last_step_.seconds, last_step_.work);
  // The last commit may have waited for the end of an outage.
  const double max_commit_seconds = kMaxPlausibleCostFactor * kDefaultCommitSecondsPerTerm * last_step_.term_count;
  if (remaining_seconds <= std::min(commit_seconds, max_commit_seconds)) return false;
  const double cost_seconds = std::max(0.0, predict_seconds(get_cost_seconds(), kDefaultCostSecondsPerTerm));
  if (precedes_expected_failure(unsaved_seconds, cost_seconds)) return true;
  // Without a save now, the work is safe when the run ends, or when the save after the next step is committed.
  const double next_save_seconds =
      last_step_.next_work
          ? *last_step_.next_work * divide_or_zero(last_step_.seconds, last_step_.work) + commit_seconds
          : work_growth_ * (last_step_.seconds + commit_seconds);
  const double seconds_until_safe = std::min(remaining_seconds, next_save_seconds);
  if (unsaved_seconds + seconds_until_safe <= (saves_early_ ? kEarlyMaxUnsavedSeconds : kMaxUnsavedSeconds))
    return false;
  // The cost of a growing operator's save rises as fast as the interval, but its earlier saves were cheap.
  const double run_seconds = std::chrono::duration<double>(last_time_ - start_time_).count() + unsaved_seconds +
                             std::min(remaining_seconds, kMaxUnsavedSeconds);
  if (unsaved_seconds + seconds_until_safe > kMaxUnsavedSeconds &&
      earlier_cost_seconds_ + get_cost_seconds() + cost_seconds <= kMaxCostFraction * run_seconds)
    return true;
  // One slow save may have had another cause, such as a pause, so only two in a row lengthen the interval.
  if (unsaved_seconds + seconds_until_safe > kMaxUnsavedSeconds && previous_cost_per_term_ &&
      *previous_cost_per_term_ * last_step_.term_count <= kMaxCostFraction * kMaxUnsavedSeconds)
    return true;
  // The first save has no predecessor to confirm its cost, so it is compared with the default.
  if (unsaved_seconds + seconds_until_safe > kMaxUnsavedSeconds && !previous_cost_per_term_ &&
      get_cost_seconds() > kMaxPlausibleCostFactor * kDefaultCostSecondsPerTerm * saved_term_count)
    return true;
  if (cost_seconds > kMaxCostlySaveFraction * unsaved_seconds) return false;
  // Of two step boundaries, the one nearer to the interval is chosen.
  return unsaved_seconds + last_step_.seconds / 2 >=
         std::min(cost_seconds / kMaxCostFraction, std::sqrt(2 * cost_seconds * kSecondsBetweenFailures));
}

}  // namespace paulimesh
