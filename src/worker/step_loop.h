#pragma once

#include <optional>

#include "base/page_reserve.h"
#include "engine/peers/phase_timer.h"
#include "engine/propagation.h"
#include "worker/attempt_state.h"
#include "worker/membership.h"
#include "worker/pause_meter.h"
#include "worker/progress_reporter.h"
#include "worker/result_publisher.h"
#include "worker/save_controller.h"
#include "worker/share_balancer.h"
#include "worker/step_agreement.h"

namespace paulimesh {

// Drives one member's Propagation from step boundary to step boundary. At each one the members agree on an action.
class StepLoop {
 public:
  // The member has already entered its first epoch.
  StepLoop(WorkerContext& context, AttemptState& state, Membership& membership, const Program& program,
           Propagation& propagation, AttemptMemory& memory, const Job& job);

  // Returns kFinished, kStopped or kLeft. Throws what Propagation throws.
  AttemptPhase run_steps();

 private:
  struct Move {
    double seconds = 0;
    double term_count = 1;
  };

  // Returns the final phase if the attempt ends at this boundary.
  std::optional<AttemptPhase> apply_decision(const StepDecision& decision, const AttemptOrder& order);
  MemberStatus make_status(const AttemptOrder& order);
  StepDecision make_decision(const std::vector<MemberStatus>& statuses);
  void record_membership_move();
  void enter_epoch();
  void advance_step();
  void update_page_reserve(const AttemptOrder& order);
  // Covers the time since the previous step.
  void log_phases();
  // Repeats `try_write` until the disk accepts it, because there is no later step at which to write.
  void repeat_final_write(const std::function<bool()>& try_write);
  void save_final_operator();
  void publish_final_result(const std::string& operator_digest);
  // Whether the next step may exceed the memory, and a restart would then repeat more than a save costs.
  [[nodiscard]] bool needs_protective_save(const MemberStatus& status) const;
  void publish_partial_result(bool precedes_save);
  void publish_progress(AttemptPhase phase);

  WorkerContext& context_;
  AttemptState& state_;
  Membership& membership_;
  Propagation& propagation_;
  AttemptMemory& memory_;
  bool keeps_operator_;
  bool may_save_series_state_;
  SaveController saves_;
  ProgressReporter reporter_;
  ResultPublisher publisher_;
  Reservation result_reservation_;
  std::optional<ShareBalancer> balancer_;
  std::optional<PauseMeter> pause_meter_;    // From the first epoch with several members on.
  std::optional<PageReserve> page_reserve_;  // From the first large expected growth of a spread run on.
  Move last_move_;
  bool has_unbalanced_step_ = false;  // The balancer has not seen the last step yet.
  double step_seconds_ = 0;
  double unsaved_seconds_ = 0;  // Of the steps since the last save.
  double save_seconds_ = 0;     // For which that save blocked the run.
  TransitSummary transit_;
  PhaseTimer phase_timer_;
  uint64_t epoch_step_count_ = 0;
};

}  // namespace paulimesh
