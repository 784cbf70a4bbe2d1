#pragma once

#include <chrono>
#include <optional>

#include "circuit/model/job.h"

namespace paulimesh {

// Says when a periodic checkpoint is due. By default, all saves together may cost 8% of the elapsed time.
class SaveSchedule {
 public:
  using Clock = std::chrono::steady_clock;

  SaveSchedule(const CheckpointSettings& settings, uint64_t layer, Clock::time_point now)
      : settings_(settings), start_time_(now), last_layer_(layer), last_time_(now) {}

  // Shortens the default interval. The limit on the cost stays.
  void set_saves_early(bool saves_early) { saves_early_ = saves_early; }
  void record_save(uint64_t layer, uint64_t term_count, Clock::time_point start_time);
  // The job stood still for `seconds`, until the slowest member had written its terms.
  void record_standstill(double seconds) { settled_cost_seconds_ += seconds; }
  // `seconds` excludes moves of terms. While a save is pending, it is being synced and copied.
  void record_step(double seconds, uint64_t term_count, bool is_save_pending);

  [[nodiscard]] bool is_save_due(uint64_t layer, uint64_t remaining_step_count, Clock::time_point now) const;
  // The standstills, plus the time by which steps with a pending save exceeded their undisturbed neighbors.
  [[nodiscard]] double get_cost_seconds() const;

 private:
  struct Steps {
    double seconds = 0;
    double term_count = 0;
  };

  // `next` is the undisturbed step that follows disturbed_, or the one that precedes it if there is none yet.
  [[nodiscard]] double estimate_slowdown(const Steps& next) const;

  CheckpointSettings settings_;
  bool saves_early_ = false;
  Clock::time_point start_time_;
  uint64_t last_layer_;
  Clock::time_point last_time_;
  double settled_cost_seconds_ = 0;
  double saved_term_count_ = 0;  // The sum over all saves.
  Steps last_step_;
  std::optional<Steps> undisturbed_;  // The last step without a pending save.
  Steps disturbed_;                   // The sum of the steps since then.
  double pending_seconds_ = 0;        // The sum of the steps that began while the last save was pending.
  double min_commit_seconds_ = 0;     // The same without the last of them, during which it was committed.
};

}  // namespace paulimesh
