#include "worker/save_controller.h"

#include <algorithm>
#include <utility>

#include "engine/peers/worker_group.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kMinSuspensionBackoff{2};
// The backoff over the duration of the failed save, which bounds the cost of the retries.
constexpr int kSuspensionBackoffFactor = 5;
// A run that can neither save nor advance holds memory that other runs wait for, so it is recomputed in the end.
constexpr uint32_t kMaxFailedSuspensionCount = 8;

SaveSchedule make_schedule(const CheckpointSettings& settings, const Membership& membership,
                           const Propagation& propagation) {
  const auto [layer, time] = membership.get_inherited_save().value_or(
      SaveSchedule::LastSave{propagation.get_progress().layer, SaveSchedule::Clock::now()});
  return {settings, layer, time};
}

}  // namespace

SaveController::SaveController(WorkerContext& context, AttemptState& state, Membership& membership,
                               Propagation& propagation, const CheckpointSettings& settings)
    : state_(state),
      membership_(membership),
      propagation_(propagation),
      writer_(context, state),
      schedule_(make_schedule(settings, membership, propagation)) {}

bool SaveController::is_save_pending(const AttemptOrder& order) const {
  return writer_.is_saving() ||
         (last_save_epoch_ == membership_.get_plan().epoch && order.closed_step_index < last_save_step_);
}

bool SaveController::can_save(const AttemptOrder& order) const {
  return !is_save_pending(order) && last_save_step_ != propagation_.get_progress().step_index;
}

bool SaveController::is_save_due(const AttemptOrder& order, const RemainingCost& cost) {
  const Progress& progress = propagation_.get_progress();
  schedule_.set_saves_early(order.saves_early);
  schedule_.set_failure_interval(order.plan.failure_interval_seconds);
  if (last_save_step_ && !is_save_pending(order)) schedule_.record_commit(state_.get_close_time());
  // An underestimate would skip a save, so the later steps count as no shorter than the last.
  const double remaining_work =
      std::max(cost.work, cost.last_step_work * static_cast<double>(progress.step_count - progress.step_index));
  return schedule_.is_save_due(progress.layer, remaining_work, Clock::now());
}

bool SaveController::is_suspension_due(const AttemptOrder& order) const {
  return order.directive == Directive::kSuspend && Clock::now() >= suspension_retry_time_;
}

void SaveController::start_save() {
  const Progress& progress = propagation_.get_progress();
  const auto start_time = Clock::now();
  writer_.start_save(propagation_, membership_.get_plan(), membership_.get_rank());
  log_event("checkpoint_exported", {{"job", membership_.get_plan().job_id},
                                    {"layer", progress.layer},
                                    {"seconds", std::chrono::duration<double>(Clock::now() - start_time).count()},
                                    {"previous_cost_seconds", schedule_.get_cost_seconds()}});
  schedule_.record_save(progress.layer, start_time);
  save_start_time_ = start_time;
  last_save_step_ = progress.step_index;
  last_save_epoch_ = membership_.get_plan().epoch;
  has_moved_terms_ = false;
}

bool SaveController::sync_present_step() {
  const bool is_synced = writer_.wait_for_save();
  if (last_save_step_ == propagation_.get_progress().step_index) {
    if (is_synced && last_save_epoch_ == membership_.get_plan().epoch) return true;
    // A new part would not fit the other members' parts from before the move.
    if (!is_synced && has_moved_terms_) return false;
  }
  start_save();
  return writer_.wait_for_save();
}

bool SaveController::save_for_suspension() {
  // Step 0 has no work to lose.
  if (propagation_.get_progress().step_index == 0) return true;
  const auto start_time = Clock::now();
  const bool is_synced = sync_present_step();
  std::vector<uint64_t> failure_count = {is_synced ? 0U : 1U};
  WorkerGroup(membership_.get_communicator()).sum_words(failure_count);
  if (failure_count[0] == 0) return true;
  if (++failed_suspension_count_ >= kMaxFailedSuspensionCount && !is_synced) {
    throw Interrupted("the suspended run can neither advance nor save, and restarts from its last saved layer; " +
                      state_.get_report().message);
  }
  const auto now = Clock::now();
  suspension_retry_time_ =
      now + std::max<Clock::duration>(kMinSuspensionBackoff, kSuspensionBackoffFactor * (now - start_time));
  return false;
}

bool SaveController::save_final_operator() {
  writer_.start_save(propagation_, membership_.get_plan(), membership_.get_rank());
  return writer_.wait_for_save();
}

void SaveController::save_series_state() {
  if (membership_.get_rank() == 0) writer_.start_save(propagation_, membership_.get_plan(), 0, true);
}

void SaveController::finish_saves() {
  writer_.wait_for_save();
  writer_.abandon_failed_save();
}

void SaveController::record_agreement() {
  if (const auto start_time = std::exchange(save_start_time_, std::nullopt)) {
    schedule_.record_blocking_time(std::chrono::duration<double>(Clock::now() - *start_time).count());
  }
}

void SaveController::record_step(double seconds, const RemainingCost& cost, bool overlaps_save) {
  failed_suspension_count_ = 0;
  const Progress& progress = propagation_.get_progress();
  const auto member_count = static_cast<double>(membership_.get_plan().members.size());
  schedule_.record_step({seconds, cost.last_step_work, static_cast<double>(progress.stored_term_count) / member_count,
                         progress.move_seconds > 0, cost.next_step_work},
                        overlaps_save);
}

}  // namespace paulimesh
