#pragma once

#include <chrono>
#include <optional>

#include "circuit/model/job.h"

namespace paulimesh {

// Says when a periodic checkpoint is due. By default a save starts so early that it is committed before a failure
// would repeat 60 s of work. Saves that together would cost over 5% of the run are spaced further apart, but only until
// their cost equals the expected repeated work and is at most 10%.
class SaveSchedule {
 public:
  using Clock = std::chrono::steady_clock;

  struct Step {
    double seconds = 0;                 // Without moves of terms.
    double work = 0;                    // In any unit that is proportional to the time of an undisturbed step.
    double term_count = 0;              // Stored after the step, for each member.
    bool follows_move = false;          // It had to rebuild the engine's cache.
    std::optional<double> next_work{};  // Of the next step, if that is known and leaves the operator's size as it is.
  };

  // The start of the last save, or else of the attempt.
  struct LastSave {
    uint64_t layer = 0;
    Clock::time_point time{};
  };

  SaveSchedule(const CheckpointSettings& settings, uint64_t layer, Clock::time_point now)
      : settings_(settings), start_time_(now), last_layer_(layer), last_time_(now) {}

  // Lowers the 60 s to 20 s. The limit on the cost stays.
  void set_saves_early(bool saves_early) { saves_early_ = saves_early; }
  // The run has been interrupted after `seconds`. Saves then come several times as often, until the attempt has lasted
  // much longer than that.
  void set_failure_interval(std::optional<double> seconds) { failure_interval_seconds_ = seconds; }
  void record_save(uint64_t layer, Clock::time_point start_time);
  // The run was blocked for `seconds`, until the slowest member had written its terms.
  void record_blocking_time(double seconds) { blocking_seconds_ = seconds; }
  // The leader has committed or abandoned the last save.
  void record_commit(Clock::time_point time);
  // While a save is pending, it is being synced and copied.
  void record_step(const Step& step, bool is_save_pending);

  // `remaining_work` has the unit of Step::work.
  [[nodiscard]] bool is_save_due(uint64_t layer, double remaining_work, Clock::time_point now) const;
  [[nodiscard]] LastSave get_last_save() const { return {last_layer_, last_time_}; }
  // Of the last save: its blocking time, plus the time by which the steps during its copy exceeded their neighbors.
  [[nodiscard]] double get_cost_seconds() const { return blocking_seconds_ + slowdown_seconds_; }

 private:
  [[nodiscard]] bool is_default_save_due(double unsaved_seconds, double remaining_work) const;
  [[nodiscard]] bool precedes_expected_failure(double unsaved_seconds, double cost_seconds) const;
  // The time that the steps during the copy took beyond the rate of `reference`.
  [[nodiscard]] double estimate_slowdown(const Step& reference) const;

  CheckpointSettings settings_;
  bool saves_early_ = false;
  std::optional<double> failure_interval_seconds_;
  Clock::time_point start_time_;
  double earlier_cost_seconds_ = 0;               // Of all saves before the last.
  std::optional<double> previous_cost_per_term_;  // Of the save before the last.
  Step last_step_;
  double work_growth_ = 1;  // Of the last step over its predecessor.
  // These describe the last save.
  uint64_t last_layer_;
  Clock::time_point last_time_;
  Step step_before_save_;
  Step steps_during_copy_;  // Their sum, until the first later step.
  double blocking_seconds_ = 0;
  double slowdown_seconds_ = 0;
  double commit_seconds_ = 0;
};

}  // namespace paulimesh
