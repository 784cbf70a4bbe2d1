#include "coordinator/scheduler/resizing.h"

#include <algorithm>

#include "coordinator/scheduler/placement.h"
#include "coordinator/scheduler/time_slices.h"
#include "coordinator/state/capacity.h"

namespace paulimesh {
namespace {

// Reservations and shares that would change by less than this fraction stay as they are.
constexpr double kTolerance = 0.1;
constexpr double kSlowWorkerSeconds = 180;
// The factor by which a resize must shorten a run; smaller gains are within the errors of the cost model.
constexpr double kMinResizeGain = 1.2;
// A run that does not end last is resized only to save this much.
constexpr double kMinSavedSeconds = 60;

struct Relocation {
  double seconds = 0;  // Until the run ends.
  bool restarts = false;
};

// A resize waits for the end of the step and moves the terms. A restart repeats the unsaved work instead.
Relocation predict_relocation(const RunPlan& run, const RunSize& size) {
  RunCost cost = run.cost;
  const double step_fraction = cost.thread_seconds > 0 ? cost.step_thread_seconds / cost.thread_seconds : 1;
  const double resize_seconds =
      predict_move_seconds(cost, *run.attempt) +
      std::lerp(predict_seconds(cost, size), predict_seconds(cost, get_attempt_size(*run.attempt)), step_fraction);
  cost.thread_seconds += cost.unsaved_thread_seconds;
  cost.layer_count = static_cast<double>(run.run->progress.layer_count);
  const double restart_seconds = predict_seconds(cost, size) + kMinTimeSliceSeconds;
  return restart_seconds < resize_seconds && run.may_discard() ? Relocation{restart_seconds, true}
                                                               : Relocation{resize_seconds, false};
}

void relocate_run(Plan& plan, RunPlan& run, const Placement& placement, bool restarts, const std::string& reason) {
  if (!restarts) return plan.resize_run(run, placement, reason);
  plan.discard_run(run, reason);
  plan.start_run(run, placement);
}

bool is_same_placement(const ActiveAttempt& attempt, const Placement& placement, bool ignores_shares) {
  std::map<const WorkerState*, double> shares;
  for (const MemberState& member : attempt.members) shares[member.worker] = member.share;
  return placement.size() == shares.size() && std::ranges::all_of(placement, [&](const Assignment& assignment) {
           const double share = shares[assignment.worker];
           return share > 0 && (ignores_shares || std::abs(assignment.share / share - 1) < kTolerance);
         });
}

void update_reservation(Plan& plan, const RunPlan& run, MemberState& member) {
  WorkerPlan& worker = plan.get_worker(member.worker);
  const auto required_bytes = static_cast<double>(member.report ? member.report->required_memory_bytes : 0);
  const auto ordered_bytes = static_cast<double>(member.memory_bytes);
  const double peak_bytes = std::max(required_bytes, run.cost.table_bytes + member.share * run.cost.operator_bytes);
  worker.free_bytes += get_reserved_bytes(member);
  const double bytes =
      std::min(compute_reservation(worker, run, peak_bytes), std::max(worker.free_bytes, ordered_bytes));
  const bool is_needed = bytes > ordered_bytes && peak_bytes > ordered_bytes;
  if (is_needed || std::abs(bytes - ordered_bytes) > kTolerance * ordered_bytes) {
    member.memory_bytes = static_cast<uint64_t>(bytes);
    mark_worker_changed(plan.state, *member.worker);
  }
  worker.free_bytes -= get_reserved_bytes(member);
}

struct MemoryStatus {
  bool lacks_memory = false;              // The reservations do not suffice.
  bool exceeds_plannable_memory = false;  // Nor would all of the members' plannable memory.
  bool exceeds_worker = false;            // Already in the next step.
  bool is_exclusive = true;
  double plannable_bytes = 0;
};

MemoryStatus get_memory_status(Plan& plan, const RunPlan& run) {
  MemoryStatus status;
  double missing_bytes = run.cost.operator_bytes;

  for (const MemberState& member : run.attempt->members) {
    const WorkerPlan& worker = plan.get_worker(member.worker);
    // A move is expensive, so a run may end in the memory that is not planned with.
    const double spare_bytes = static_cast<double>(member.worker->get_identity().memory_bytes) - worker.plannable_bytes;
    missing_bytes += run.cost.table_bytes - static_cast<double>(member.memory_bytes) - spare_bytes;
    status.plannable_bytes += worker.plannable_bytes;
    status.lacks_memory |= member.report->phase == AttemptPhase::kWaitingForMemory &&
                           member.report->required_memory_bytes > member.memory_bytes;
    status.exceeds_worker |= static_cast<double>(member.report->required_memory_bytes) > worker.plannable_bytes;
    status.is_exclusive &= worker.members.size() == 1;
  }
  status.lacks_memory |= missing_bytes > 0;
  status.exceeds_plannable_memory =
      run.cost.operator_bytes + run.cost.table_bytes * run.attempt->members.size() > status.plannable_bytes ||
      status.exceeds_worker;
  return status;
}

// Without a forecast, the remaining resizes must be able to reach all `max_count` workers.
uint32_t get_min_growth(const RunPlan& run, uint32_t max_count) {
  const auto count = static_cast<double>(run.attempt->members.size());
  const uint32_t resize_count = kMaxResizeCount - std::min(run.attempt->plan->resize_count, kMaxResizeCount - 1);
  const bool has_forecast = run.job->history->find_forecast(run.index) != nullptr;
  return std::ceil(count * (has_forecast ? 1.5 : std::pow(max_count / count, 1.0 / resize_count)));
}

// Finds other workers for an attempt that cannot stay as it is, or else stops it. Returns whether its present
// placement is the best that it can have.
bool relocate_or_stop_attempt(Plan& plan, RunPlan& run, bool must_leave, bool exceeds_plannable_memory) {
  ActiveAttempt& attempt = *run.attempt;
  const uint32_t max_count = run.get_capacity(plan.state).worker_count;
  const uint32_t min_count = std::max(
      run.min_worker_count, exceeds_plannable_memory ? std::min(get_min_growth(run, max_count), max_count) : 1);
  const uint32_t count =
      std::max({min_count, run.size.worker_count, std::min<uint32_t>(attempt.members.size(), max_count)});
  const Placement placement = find_placement(plan, {&run, min_count, count});
  const bool is_ready = acquire_placement(plan, run, placement);
  // If new shares did not suffice at this step, only other workers help.
  const bool ignores_shares = attempt.resized_step_index == run.run->progress.step_index;
  if (is_same_placement(attempt, placement, ignores_shares)) {
    // The evicted runs must not restart in the memory that they have left.
    for (MemberState& member : attempt.members) update_reservation(plan, run, member);
    return true;
  }
  // A restart would gain nothing if only runs that overtook this one hold the memory.
  if (placement.empty() && !must_leave &&
      is_same_placement(attempt, find_placement(plan, {&run, min_count, count, Eviction::kDeferred}), true)) {
    return false;
  }
  if (placement.empty() && !must_leave && (is_cheap_to_restart(plan, run) || is_waiting_for_memory(attempt)))
    run.job->history->runs.at(run.index).has_outgrown_memory = true;
  if (is_ready) {
    // The first step under a budget needs all of its memory, so it would fail before a resize could follow it.
    const bool fills_budget = run.run->progress.budget && run.run->progress.step_index == 0 && run.may_discard();
    const bool restarts =
        !must_leave &&
        (fills_budget ||
         predict_relocation(run, get_placement_size(placement, count > 1 ? HUGE_VAL : run.size.thread_count)).restarts);
    relocate_run(plan, run, placement, restarts, must_leave ? "drain" : "memory");
  } else if (placement.empty() && !must_leave && is_cheap_to_restart(plan, run)) {
    plan.discard_run(run, "for lack of memory");
  } else if (placement.empty() && (must_leave || is_waiting_for_memory(attempt))) {
    plan.suspend_run(run, must_leave ? "to leave a worker" : "for lack of memory");
  }
  return false;
}

// Members change only between steps.
bool can_resize(const RunPlan& run) {
  const AttemptReport& progress = run.run->progress;
  return is_steady(*run.attempt) && !run.attempt->ignore_memory_estimate && run.run->min_memory_bytes == 0 &&
         run.attempt->resized_step_index != progress.step_index;
}

// Whether a resize that the run does not need may move it to `placement`, which has the memory for the forecast.
bool can_hold_run(const RunPlan& run, const Placement& placement) {
  uint64_t plannable_bytes = 0;
  for (const Assignment& assignment : placement) {
    if (!fits_index_ceiling(*assignment.worker, assignment.share, run.cost)) return false;
    plannable_bytes += get_plannable_bytes(*assignment.worker);
  }
  return plannable_bytes > run.run->outgrown_bytes;
}

// Returns a placement with as many members as the attempt, and another worker in place of the unusable `straggler`.
Placement find_replacement(Plan& plan, RunPlan& run, const WorkerState& straggler) {
  const auto count = static_cast<uint32_t>(run.attempt->members.size());
  const Placement placement = find_placement(plan, {&run, count, count, Eviction::kNone, true});
  const auto is_suitable = [&](const Assignment& assignment) {
    return find_member(*run.attempt, *assignment.worker) != nullptr ||
           (!plan.get_worker(assignment.worker).is_slow &&
            assignment.worker->get_identity().index_ceiling >= straggler.get_identity().index_ceiling);
  };
  return placement.size() >= count && std::ranges::all_of(placement, is_suitable) ? placement : Placement();
}

// The members shift terms off a slow one by themselves, and name it if it still delays every exchange.
void evict_straggler(Plan& plan, RunPlan& run) {
  const std::string name = run.attempt->members.front().report->straggler;
  const auto straggler = plan.state.workers.find(name);
  if (straggler == plan.state.workers.end() || !can_resize(run)) return;
  plan.state.scheduler.slow_until[name] = plan.state.now + kSlowWorkerSeconds;
  WorkerPlan& worker = plan.get_worker(&straggler->second);
  worker.is_slow = true;
  const auto count = static_cast<uint32_t>(run.attempt->members.size() - 1);
  if (count == 0) return;
  const bool was_usable = std::exchange(worker.is_usable, false);
  Placement placement;
  // An owner's worker count is cut by at most a quarter.
  if (!run.get_fixed_count() || count >= 3)
    placement = find_placement(plan, {&run, count, count, Eviction::kNone, true});
  if (!can_hold_run(run, placement)) placement = find_replacement(plan, run, straggler->second);
  worker.is_usable = was_usable;
  if (acquire_placement(plan, run, placement)) plan.resize_run(run, placement, "straggler " + name);
}

void maintain_attempt(Plan& plan, RunPlan& run) {
  ActiveAttempt& attempt = *run.attempt;
  const bool is_spread = run.is_spread();
  bool must_leave = false;
  for (MemberState& member : attempt.members) {
    if (member.share > 0) update_reservation(plan, run, member);
    // A new leader may have adopted two spread runs on one worker.
    must_leave |= member.worker->record.is_draining || (is_spread && plan.get_worker(member.worker).owner != &run);
    must_leave |= member.worker->report.is_disk_failed && !plan.get_worker(member.worker).is_usable;
  }
  if (!is_steady(attempt)) return;
  for (const MemberState& member : attempt.members) {
    if (member.report->phase != AttemptPhase::kWaitingForMemory) continue;
    // The placement has to suit the fullest member.
    const double bytes = static_cast<double>(member.report->required_memory_bytes) - run.cost.table_bytes;
    run.cost.operator_bytes = std::max(run.cost.operator_bytes, bytes / member.share);
  }
  const MemoryStatus status = get_memory_status(plan, run);
  if (status.exceeds_worker)
    run.run->outgrown_bytes = std::max(run.run->outgrown_bytes, static_cast<uint64_t>(status.plannable_bytes));
  const bool has_all_memory =
      status.exceeds_worker && status.plannable_bytes >= run.get_capacity(plan.state).memory_bytes;
  // The other runs on its workers are in the reserve.
  if (attempt.ignore_memory_estimate && has_all_memory && !must_leave && !status.is_exclusive) return;
  bool ignores_estimate = false;
  if (must_leave || has_all_memory ||
      (status.lacks_memory && (is_waiting_for_memory(attempt) || !awaits_other_pilots(plan, run)))) {
    // An attempt that cannot get more memory tries its step, whatever the estimate.
    ignores_estimate = relocate_or_stop_attempt(plan, run, must_leave, status.exceeds_plannable_memory) &&
                       status.exceeds_worker && status.is_exclusive;
  } else if (plan.is_fair) {
    evict_straggler(plan, run);
  }
  if (run.attempt != nullptr &&
      std::exchange(run.attempt->ignore_memory_estimate, ignores_estimate) != ignores_estimate) {
    mark_members_changed(plan.state, *run.attempt);
  }
}

// `max_seconds` is the remaining time of the run that ends last.
void accelerate_run(Plan& plan, RunPlan& run, double max_seconds) {
  const double seconds = run.predict_remaining_seconds();
  // A run that started before its forecast is placed like a new one.
  const Eviction eviction = is_cheap_to_restart(plan, run) ? Eviction::kPermitted : Eviction::kNone;
  const Placement placement = find_placement(plan, {&run, run.min_worker_count, run.size.worker_count, eviction, true});
  const auto is_slow = [&](const Assignment& assignment) { return plan.get_worker(assignment.worker).is_slow; };
  if (placement.empty() || (placement.size() <= run.attempt->members.size() && !can_hold_run(run, placement)) ||
      is_same_placement(*run.attempt, placement, true) || std::ranges::any_of(placement, is_slow))
    return;
  const WorkerPlan& worker = plan.get_worker(placement.front().worker);
  const bool has_whole_workers = placement.size() > 1 || worker.owner == &run;
  const Relocation relocation =
      predict_relocation(run, get_placement_size(placement, has_whole_workers ? HUGE_VAL : worker.free_thread_count));
  const double min_saved_seconds = kMinResizeGain * seconds > max_seconds ? kMinTimeSliceSeconds : kMinSavedSeconds;
  if (std::max(kMinResizeGain * relocation.seconds, relocation.seconds + min_saved_seconds) < seconds &&
      acquire_placement(plan, run, placement)) {
    relocate_run(plan, run, placement, relocation.restarts, "time forecast");
  }
}

void shrink_run(Plan& plan, RunPlan& run) {
  const size_t member_count = run.attempt->members.size();
  const uint32_t count = run.size.worker_count;
  // A run that then outgrew its workers would lose the rest of its slice.
  if (has_time_slice_left(plan, run)) return;
  // It has to free a third of its workers and a tenth of the cluster, for ten times as long as the move takes.
  if (size_t{3} * count > 2 * member_count || member_count < count + plan.cluster_size.worker_count / 10 ||
      run.predict_remaining_seconds() < 10 * predict_move_seconds(run.cost, *run.attempt)) {
    return;
  }
  const Placement placement = find_placement(plan, {&run, run.min_worker_count, count, Eviction::kNone, true});
  if (placement.size() < member_count && can_hold_run(run, placement) && acquire_placement(plan, run, placement))
    plan.resize_run(run, placement, "other jobs");
}

}  // namespace

void maintain_attempts(Plan& plan) {
  std::vector<RunPlan*> runs;
  for (RunPlan& run : plan.runs) {
    if (run.is_running()) runs.push_back(&run);
  }
  std::ranges::sort(runs, {}, get_start_order);
  for (RunPlan* run : runs) {
    if (run->is_running()) maintain_attempt(plan, *run);
  }
}

void resize_attempts(Plan& plan) {
  std::multimap<double, RunPlan*, std::greater<>> runs;
  for (RunPlan& run : plan.runs) {
    const double seconds = run.is_running() && is_steady(*run.attempt) ? run.predict_remaining_seconds() : 0;
    if (std::isfinite(seconds) && seconds > kMinRemainingSeconds) runs.emplace(seconds, &run);
  }
  // The only run has no other to leave its workers to.
  const bool is_contended = plan.runs.size() > 1 && std::ranges::none_of(plan.workers, [](const WorkerPlan& worker) {
                              return worker.is_usable && worker.members.empty();
                            });
  for (const auto& [seconds, run] : runs) {
    // The last resize is kept for a lack of memory.
    if (!run->is_running() || run->attempt->plan->resize_count + 1 >= kMaxResizeCount || !can_resize(*run) ||
        run->job->awaits_pilot || awaits_other_pilots(plan, *run) || run->get_fixed_count() > 1U) {
      continue;
    }
    if (run->is_critical && (seconds > plan.makespan_seconds || run->size.worker_count > run->attempt->members.size()))
      accelerate_run(plan, *run, runs.begin()->first);
    if (is_contended && can_resize(*run) && plan.state.now > run->attempt->epoch_started_at + kMinTimeSliceSeconds)
      shrink_run(plan, *run);
  }
}

}  // namespace paulimesh
