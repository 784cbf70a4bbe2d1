#include "worker/save_schedule.h"

#include <algorithm>

namespace paulimesh {
namespace {

constexpr double kDefaultIntervalSeconds = 60;
constexpr double kEarlyIntervalSeconds = 20;
// Checkpoints may cost 10%, and their cost is only an estimate.
constexpr double kMaxCostFraction = 0.08;
// The cost of a small save is mostly fixed cost and noise. Scaled to a much larger operator, it would prevent all
// saves.
constexpr double kMaxSizeRatio = 4;

}  // namespace

void SaveSchedule::record_save(uint64_t layer, uint64_t term_count, Clock::time_point start_time) {
  last_layer_ = layer;
  last_time_ = start_time;
  saved_term_count_ += static_cast<double>(term_count);
  pending_seconds_ = 0;
  min_commit_seconds_ = 0;
}

void SaveSchedule::record_step(double seconds, uint64_t term_count, bool is_save_pending) {
  last_step_ = {seconds, static_cast<double>(std::max<uint64_t>(term_count, 1))};
  if (is_save_pending) {
    disturbed_ = {disturbed_.seconds + seconds, disturbed_.term_count + last_step_.term_count};
    min_commit_seconds_ = pending_seconds_;
    pending_seconds_ += seconds;
  } else {
    settled_cost_seconds_ += estimate_slowdown(last_step_);
    undisturbed_ = last_step_;
    disturbed_ = {};
  }
}

double SaveSchedule::estimate_slowdown(const Steps& next) const {
  const Steps previous = undisturbed_.value_or(next);
  const double seconds_per_term = (previous.seconds + next.seconds) / (previous.term_count + next.term_count);
  return std::max(0.0, disturbed_.seconds - seconds_per_term * disturbed_.term_count);
}

double SaveSchedule::get_cost_seconds() const {
  return settled_cost_seconds_ + (undisturbed_ ? estimate_slowdown(*undisturbed_) : 0);
}

bool SaveSchedule::is_save_due(uint64_t layer, uint64_t remaining_step_count, Clock::time_point now) const {
  if (layer == last_layer_) return false;
  const double seconds = std::chrono::duration<double>(now - last_time_).count();
  if (settings_.interval_layers && layer - last_layer_ >= *settings_.interval_layers) return true;
  if (settings_.interval_seconds) return seconds >= *settings_.interval_seconds;
  // A save comes early if the next step, as long as the last one, would end after the interval.
  const double interval_seconds = saves_early_ ? kEarlyIntervalSeconds : kDefaultIntervalSeconds;
  if (settings_.interval_layers || seconds + last_step_.seconds < interval_seconds) return false;
  // The cost of the last save is known only after a step without it.
  if (disturbed_.term_count > 0) return false;
  const double remaining_seconds = static_cast<double>(remaining_step_count) * last_step_.seconds;
  const double size_ratio = std::min(last_step_.term_count / (saved_term_count_ + 1), kMaxSizeRatio);
  const double cost_with_next_save = get_cost_seconds() * (1 + size_ratio);
  return remaining_seconds >= min_commit_seconds_ &&
         cost_with_next_save <= kMaxCostFraction * std::chrono::duration<double>(now - start_time_).count();
}

}  // namespace paulimesh
