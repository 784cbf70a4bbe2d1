#include "worker/step_loop.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/address_space.h"
#include "base/resident_memory.h"
#include "forecast/work.h"
#include "job/job_result.h"
#include "logging/log.h"

namespace paulimesh {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kWaitInterval{10};
constexpr std::chrono::milliseconds kSaveRetryInterval{2000};
constexpr double kMinLoggedStepSeconds = 0.1;
// The last move was of a smaller operator, and part of its cost was fixed.
constexpr double kMaxMoveCostGrowth = 3;
// A move under a cutoff discards caches, and the following steps take this many steps longer to rebuild them.
constexpr double kCacheRebuildStepCount = 1.5;
// A step may fail if its estimate exceeds this fraction of the available memory.
constexpr double kSafeMemoryFraction = 0.9;
// Less work than this, or than this many times the last save, is repeated rather than saved before such a step.
constexpr double kMinProtectedSeconds = 1;
constexpr double kMinProtectedSaveRatio = 2;
// The result with its spare capacity, and the encoded forms that exist together while a state is saved or restored.
constexpr uint64_t kResultCopyCount = 7;
// With its corrections, this work takes about 0.4 s. A shorter series is cheaper to recompute than to save.
constexpr double kMinSavedSeriesWork = 0.05;
// The leader holds a manifest for each.
constexpr size_t kMaxSavedSeriesCount = 1000;
// Of the estimated peak, which has a margin. All of it would raise the resident peak by a quarter.
constexpr double kPageReserveFraction = 0.8;
constexpr uint64_t kMinPageReserveBytes = 128 << 20;
constexpr uint64_t kMaxPageReserveBytesPerThread = 512 << 20;  // Of the attempt's threads.
constexpr uint32_t kThreadsPerPageReserveThread = 4;

template <typename Value>
Value get_element_or_zero(const std::vector<Value>& values, size_t index) {
  return index < values.size() ? values[index] : 0;
}

double measure_seconds(const std::function<void()>& action) {
  const auto start_time = Clock::now();
  action();
  return std::chrono::duration<double>(Clock::now() - start_time).count();
}

}  // namespace

StepLoop::StepLoop(WorkerContext& context, AttemptState& state, Membership& membership, const Program& program,
                   Propagation& propagation, AttemptMemory& memory, const Job& job)
    : context_(context),
      state_(state),
      membership_(membership),
      propagation_(propagation),
      memory_(memory),
      keeps_operator_(job.checkpoint.keep_operator),
      may_save_series_state_(job.accuracy && count_runs(job) <= kMaxSavedSeriesCount),
      saves_(context, state, membership, propagation, job.checkpoint),
      reporter_(context, state, membership, program, propagation, memory),
      publisher_(context, state),
      result_reservation_(memory.get_budget()) {}

AttemptPhase StepLoop::run_steps() {
  enter_epoch();
  std::optional<AttemptPhase> final_phase;
  while (!final_phase) {
    state_.check_cancellation();
    if (const std::optional<std::string>& saved_digest = membership_.get_saved_digest()) {
      publish_final_result(*saved_digest);
      final_phase = AttemptPhase::kStopped;
    } else if (membership_.get_plan().stop_step_index == propagation_.get_progress().step_index) {
      const bool is_refused = membership_.get_plan().refusal.has_value();
      const std::string digest = is_refused ? propagation_.compute_digest() : "";
      save_final_operator();
      if (is_refused) publish_final_result(digest);
      final_phase = AttemptPhase::kStopped;
    } else if (propagation_.is_finished()) {
      if (keeps_operator_) save_final_operator();
      if (may_save_series_state_ && compute_work(propagation_.get_statistics(), 0) >= kMinSavedSeriesWork)
        saves_.save_series_state();
      publish_final_result(propagation_.get_result().operator_digest);
      final_phase = AttemptPhase::kFinished;
    } else {
      const StepDecision decision = agree_on_step(membership_.get_communicator(), make_status(*state_.get_order()),
                                                  [&](const auto& statuses) { return make_decision(statuses); });
      saves_.record_agreement();
      final_phase = apply_decision(decision, *state_.get_order());
    }
  }
  saves_.finish_saves();
  return *final_phase;
}

MemberStatus StepLoop::make_status(const AttemptOrder& order) {
  reporter_.apply_forecast(order);
  MemberStatus status;
  status.ordered_epoch = order.plan.epoch;
  status.required_memory_bytes = reporter_.estimate_memory(order).next_step_bytes;
  status.available_memory_bytes = memory_.get_available_bytes();
  status.index_ceiling = context_.settings.index_ceiling;
  status.lacks_memory = !memory_.extend_reservation(status.required_memory_bytes) && !order.ignore_memory_estimate;
  status.transit = transit_;
  if (pause_meter_) status.paused_fraction = pause_meter_->get_paused_fraction();
  status.is_suspend_ordered = saves_.is_suspension_due(order);
  status.is_save_due = saves_.is_save_due(order, reporter_.predict_remaining_cost()) || needs_protective_save(status);
  status.can_save = saves_.can_save(order);
  publish_progress(status.lacks_memory ? AttemptPhase::kWaitingForMemory : AttemptPhase::kRunning);
  return status;
}

// A member that lacks memory waits for a resize, which needs no save.
bool StepLoop::needs_protective_save(const MemberStatus& status) const {
  return status.lacks_memory == 0 &&
         static_cast<double>(status.required_memory_bytes) >
             kSafeMemoryFraction * static_cast<double>(status.available_memory_bytes) &&
         unsaved_seconds_ > std::max(kMinProtectedSeconds, kMinProtectedSaveRatio * save_seconds_);
}

StepDecision StepLoop::make_decision(const std::vector<MemberStatus>& statuses) {
  const AttemptPlan& plan = membership_.get_plan();
  const StepAction action = choose_step_action(statuses, plan.epoch);
  if ((action != StepAction::kAdvance && action != StepAction::kWait) || !std::exchange(has_unbalanced_step_, false)) {
    return {action};
  }
  const Progress& progress = propagation_.get_progress();
  std::vector<MemberLoad> loads;
  loads.reserve(statuses.size());
  std::vector<double> paused_fractions(statuses.size());
  for (size_t rank = 0; rank < statuses.size(); ++rank) {
    const MemberStatus& status = statuses[rank];
    paused_fractions[rank] = status.paused_fraction;
    loads.push_back({get_element_or_zero(progress.worker_term_counts, rank),
                     get_element_or_zero(progress.worker_busy_seconds, rank), status.transit,
                     status.required_memory_bytes, status.available_memory_bytes, status.index_ceiling});
  }
  const double growth = std::min(static_cast<double>(progress.term_count) / last_move_.term_count, kMaxMoveCostGrowth);
  std::optional<std::vector<double>> shares;
  // The members of a subgroup would look slow beside the idle ones.
  if (progress.subgroup_size == 0) {
    const double step_seconds = step_seconds_ - progress.move_seconds;
    const double rebuild_seconds = reporter_.get_cycle_timing() ? 0 : kCacheRebuildStepCount * step_seconds;
    shares = balancer_->record_step(loads, {.step_seconds = step_seconds,
                                            .move_seconds = last_move_.seconds * growth + rebuild_seconds,
                                            .remaining_step_count = progress.step_count - progress.step_index,
                                            .cycle = reporter_.get_cycle_timing(),
                                            .term_growth = reporter_.predict_remaining_cost().next_growth});
  }
  // Any move ends a subgroup.
  if (!shares && action == StepAction::kWait && progress.next_subgroup_size > 0) shares = balancer_->get_shares();
  std::optional<size_t> straggler = balancer_->find_straggler();
  if (!straggler) {
    straggler = find_paused_member(paused_fractions,
                                   step_seconds_ * static_cast<double>(progress.step_count - progress.step_index));
  }
  const std::string name = straggler ? plan.members[*straggler].worker.name : "";
  bool has_new_straggler = false;
  state_.update_report(
      [&](AttemptReport& report) { has_new_straggler = std::exchange(report.straggler, name) != name; });
  if (shares || has_new_straggler) context_.leader.request_heartbeat();
  if (!shares) return {action};
  log_event("shares_changed", {{"job", plan.job_id}, {"layer", progress.layer}, {"shares", *shares}});
  return {StepAction::kRebalance, *shares};
}

std::optional<AttemptPhase> StepLoop::apply_decision(const StepDecision& decision, const AttemptOrder& order) {
  switch (decision.action) {
    case StepAction::kAdvance:
      advance_step();
      break;
    case StepAction::kWait:
      // The other members wait for rank 0's next decision.
      if (membership_.get_rank() == 0) state_.wait_for_order(&order, kWaitInterval);
      break;
    case StepAction::kSave:
      publish_partial_result(true);
      save_seconds_ = measure_seconds([&] {
        const Phase phase("save", 0, Phase::kDisk);
        saves_.start_save();
      });
      unsaved_seconds_ = 0;
      break;
    case StepAction::kRebalance:
      membership_.move_terms(propagation_, decision.shares);
      record_membership_move();
      break;
    case StepAction::kResize:
      if (!membership_.resize_attempt(propagation_, order.plan, saves_.get_last_save())) return AttemptPhase::kLeft;
      log_event("attempt_resized", {{"job", order.plan.job_id},
                                    {"epoch", order.plan.epoch},
                                    {"layer", propagation_.get_progress().layer},
                                    {"member_count", membership_.get_plan().members.size()}});
      enter_epoch();
      break;
    case StepAction::kSuspend:
      publish_partial_result(true);
      if (saves_.save_for_suspension()) return AttemptPhase::kStopped;
      break;
  }
  return std::nullopt;
}

void StepLoop::record_membership_move() {
  saves_.record_move();
  reporter_.discard_recent_steps();
  last_move_ = {membership_.get_move_seconds(), static_cast<double>(propagation_.get_progress().term_count + 1)};
}

void StepLoop::enter_epoch() {
  record_membership_move();
  balancer_.emplace(membership_.list_shares());
  if (!pause_meter_ && membership_.get_communicator() != nullptr) pause_meter_.emplace();
  has_unbalanced_step_ = false;
  epoch_step_count_ = 0;
  state_.update_report([](AttemptReport& report) { report.straggler.clear(); });
  publish_progress(AttemptPhase::kRunning);
}

// Every member of a spread run waits for the page faults of each, and its processors are often idle.
void StepLoop::update_page_reserve(const AttemptOrder& order) {
  const uint64_t required_bytes = memory_.get_budget().get_required_bytes();
  const uint64_t peak_bytes = std::min(
      static_cast<uint64_t>(kPageReserveFraction * static_cast<double>(reporter_.estimate_memory(order).peak_bytes)),
      memory_.get_reserved_bytes());
  // Half of the worker's memory stays free for other attempts, and for memory that no budget counts.
  const uint64_t max_resident_bytes = get_resident_limit_bytes() / 2;
  const uint64_t free_bytes = max_resident_bytes - std::min(max_resident_bytes, context_.memory.get_used_bytes());
  const uint64_t growth_bytes = std::min(peak_bytes - std::min(peak_bytes, required_bytes), free_bytes);
  if (!page_reserve_) {
    if (growth_bytes < kMinPageReserveBytes || membership_.get_communicator() == nullptr || get_address_space_limit())
      return;
    const uint32_t thread_count = std::max(order.thread_count, kThreadsPerPageReserveThread);
    try {
      page_reserve_.emplace(thread_count * kMaxPageReserveBytesPerThread, thread_count / kThreadsPerPageReserveThread);
    } catch (const std::exception&) {
      return;  // The run takes its page faults itself.
    }
  }
  page_reserve_->set_expected_growth(growth_bytes);
}

void StepLoop::advance_step() {
  update_page_reserve(*state_.get_order());
  SocketCommunicator* communicator = membership_.get_communicator();
  if (communicator != nullptr) communicator->take_transit_summary();
  const auto previous_term_count = static_cast<double>(std::max<uint64_t>(propagation_.get_progress().term_count, 1));
  const bool overlaps_save = saves_.is_save_pending(*state_.get_order());
  {
    const Phase phase("save", 0, Phase::kDisk);
    saves_.prepare_step();
  }
  reporter_.begin_step();
  step_seconds_ = measure_seconds([&] { propagation_.advance_step(); });
  reporter_.end_step(step_seconds_);
  unsaved_seconds_ += step_seconds_;
  result_reservation_.set_bytes(kResultCopyCount * propagation_.count_state_result_bytes());
  transit_ = communicator == nullptr ? TransitSummary() : communicator->take_transit_summary();
  const double move_seconds = propagation_.get_progress().move_seconds;
  if (move_seconds > 0) last_move_ = {move_seconds, previous_term_count};
  saves_.record_step(step_seconds_ - move_seconds, reporter_.predict_remaining_cost(), overlaps_save);
  has_unbalanced_step_ = true;
  if (communicator != nullptr && membership_.get_rank() == 0 && step_seconds_ >= kMinLoggedStepSeconds) {
    const Progress& progress = propagation_.get_progress();
    log_event("step_finished", {{"job", membership_.get_plan().job_id},
                                {"layer", progress.layer},
                                {"seconds", step_seconds_},
                                {"move_seconds", move_seconds},
                                {"term_counts", progress.worker_term_counts},
                                {"busy_seconds", progress.worker_busy_seconds},
                                {"statistics", propagation_.get_statistics()}});
  }
  log_phases();
  if (propagation_.is_finished() || membership_.get_plan().stop_step_index) publish_progress(AttemptPhase::kRunning);
}

void StepLoop::log_phases() {
  const std::vector<PhaseRecord> records = phase_timer_.take_records();
  ++epoch_step_count_;
  if (records.front().end_time - records.front().start_time < kMinLoggedStepSeconds) return;
  const AttemptPlan& plan = membership_.get_plan();
  log_event("phases_timed", {{"job", plan.job_id},
                             {"epoch", plan.epoch},
                             {"sequence", epoch_step_count_},
                             {"layer", propagation_.get_progress().layer},
                             {"rank", membership_.get_rank()},
                             {"member_count", plan.members.size()},
                             {"phases", records}});
}

void StepLoop::repeat_final_write(const std::function<bool()>& try_write) {
  while (!try_write()) {
    state_.update_report([](AttemptReport& report) { report.obstacle = StallCause::kFinalWrite; });
    for (const auto retry_time = Clock::now() + kSaveRetryInterval; Clock::now() < retry_time;) {
      state_.wait_for_order(state_.get_order().get(), kSaveRetryInterval);
      state_.check_cancellation();
    }
  }
  state_.update_report([](AttemptReport& report) { report.obstacle = StallCause::kNone; });
}

void StepLoop::save_final_operator() {
  repeat_final_write([&] { return saves_.save_final_operator(); });
}

void StepLoop::publish_final_result(const std::string& operator_digest) {
  if (membership_.get_rank() != 0) return;
  repeat_final_write([&] {
    try {
      publisher_.publish_final_result(propagation_.get_result(), operator_digest);
      return true;
    } catch (const std::system_error& error) {
      context_.health.record_disk_error(error.what());
      state_.record_write_error(error);
      state_.update_report([&](AttemptReport& report) {
        report.message =
            fmt::format("the result is delayed by the disk of {}: {}", context_.settings.name, error.what());
      });
      return false;
    }
  });
}

void StepLoop::publish_partial_result(bool precedes_save) {
  if (membership_.get_rank() == 0 && !propagation_.is_finished())
    publisher_.publish_partial_result(propagation_.get_result(), precedes_save);
}

void StepLoop::publish_progress(AttemptPhase phase) {
  publish_partial_result(false);
  reporter_.publish_progress(phase);
}

}  // namespace paulimesh
