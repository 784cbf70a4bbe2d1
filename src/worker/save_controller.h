#pragma once

#include <optional>

#include "engine/propagation.h"
#include "forecast/forecast_tracker.h"
#include "worker/attempt_state.h"
#include "worker/checkpoint_writer.h"
#include "worker/membership.h"
#include "worker/save_schedule.h"

namespace paulimesh {

// One member's saves: the periodic ones, that of a suspension, and that of the final operator.
class SaveController {
 public:
  SaveController(WorkerContext& context, AttemptState& state, Membership& membership, Propagation& propagation,
                 const CheckpointSettings& settings);

  // Whether the last save is still being synced or copied.
  [[nodiscard]] bool is_save_pending(const AttemptOrder& order) const;
  [[nodiscard]] bool can_save(const AttemptOrder& order) const;
  bool is_save_due(const AttemptOrder& order, const RemainingCost& cost);
  [[nodiscard]] SaveSchedule::LastSave get_last_save() const { return schedule_.get_last_save(); }
  // False during the backoff after a failed save_for_suspension.
  [[nodiscard]] bool is_suspension_due(const AttemptOrder& order) const;

  // Returns once the propagation may advance again.
  void start_save();
  // Collective. Returns whether all members have synced the present step; only then may they release the operator.
  // Throws Interrupted if this member's disk keeps failing while the run cannot advance either.
  bool save_for_suspension();
  // Returns whether this member's part is synced. May be repeated.
  bool save_final_operator();
  // Starts a save of the state alone; see SavedPart::is_series_state. A failure is only reported.
  void save_series_state();
  // Waits for the last save before the attempt ends.
  void finish_saves();

  // The members have agreed on an action, so each of them has returned from start_save.
  void record_agreement();
  // Terms have moved between the members.
  void record_move() { has_moved_terms_ = true; }
  // Gives up a failed save, which the next step makes unrepeatable.
  void prepare_step() { writer_.abandon_failed_save(); }
  void record_step(double seconds, const RemainingCost& cost, bool overlaps_save);

 private:
  using Clock = SaveSchedule::Clock;

  // Returns whether this member's part of the present step is synced.
  bool sync_present_step();

  AttemptState& state_;
  Membership& membership_;
  Propagation& propagation_;
  CheckpointWriter writer_;
  SaveSchedule schedule_;
  std::optional<uint64_t> last_save_step_;
  uint64_t last_save_epoch_ = 0;
  bool has_moved_terms_ = false;                      // Since the last save.
  std::optional<Clock::time_point> save_start_time_;  // Until the next agreement.
  Clock::time_point suspension_retry_time_;
  uint32_t failed_suspension_count_ = 0;  // At the present step.
};

}  // namespace paulimesh
