#pragma once

#include <algorithm>
#include <chrono>

#include "circuit/job.h"

namespace paulimesh {

// Says when a periodic checkpoint is due.
class SaveSchedule {
 public:
  using Clock = std::chrono::steady_clock;

  SaveSchedule(const CheckpointSettings& settings, uint64_t layer, Clock::time_point now)
      : settings_(settings), last_layer_(layer), last_time_(now) {}

  // The job stood still from `start_time` to `end_time`.
  void record_save(uint64_t layer, Clock::time_point start_time, Clock::time_point end_time) {
    last_layer_ = layer;
    last_time_ = start_time;
    last_cost_seconds_ = std::chrono::duration<double>(end_time - start_time).count();
  }

  // While a save is being synced and copied, a step's extra time for each term counts as its cost.
  void record_step(double seconds, uint64_t term_count, bool is_save_pending) {
    const auto terms = static_cast<double>(std::max<uint64_t>(term_count, 1));
    if (is_save_pending) {
      last_cost_seconds_ += std::max(0.0, seconds - undisturbed_seconds_ * std::max(1.0, terms / undisturbed_terms_));
    } else {
      undisturbed_seconds_ = seconds;
      undisturbed_terms_ = terms;
    }
  }

  // By default a save comes early if the next step, as long as the last one, would end after the interval.
  [[nodiscard]] bool is_save_due(uint64_t layer, double step_seconds, Clock::time_point now) const {
    if (layer == last_layer_) return false;
    const double seconds = std::chrono::duration<double>(now - last_time_).count();
    if (settings_.interval_layers && layer - last_layer_ >= *settings_.interval_layers) return true;
    if (settings_.interval_seconds) return seconds >= *settings_.interval_seconds;
    return !settings_.interval_layers && seconds + step_seconds >= kDefaultIntervalSeconds &&
           seconds * kMaxCostFraction >= last_cost_seconds_;
  }

 private:
  static constexpr double kDefaultIntervalSeconds = 60;
  // Checkpoints may cost 10%, and the next one is larger than the last.
  static constexpr double kMaxCostFraction = 0.07;

  CheckpointSettings settings_;
  uint64_t last_layer_;
  Clock::time_point last_time_;
  double last_cost_seconds_ = 0;
  double undisturbed_seconds_ = 0;
  double undisturbed_terms_ = 1;
};

}  // namespace paulimesh
