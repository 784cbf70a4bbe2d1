#include "coordinator/scheduler/rebalancing.h"

#include <algorithm>
#include <cmath>

#include "coordinator/scheduler/forecasts.h"
#include "coordinator/scheduler/placement.h"
#include "coordinator/scheduler/quotas.h"

namespace paulimesh {
namespace {

constexpr double kSlowWorkerSeconds = 180;
constexpr double kDwellFraction = 0.05;  // Of the horizon.

// Members change only between steps.
bool can_interrupt(const RunPlan& run) {
  const AttemptReport& progress = run.run->progress;
  return is_steady(*run.attempt) && !run.attempt->ignore_memory_estimate && run.run->min_memory_bytes == 0 &&
         progress.step_index + 1 < progress.step_count && run.attempt->resized_step_index != progress.step_index;
}

// The last resize is kept for a lack of memory, unless a pilot has forecast the run's peak.
uint32_t count_spare_resizes(const RunPlan& run) {
  const uint32_t max_count = kMaxResizeCount - (has_profile(*run.job->history) ? 0 : 1);
  return max_count - std::min(run.attempt->plan->resize_count, max_count);
}

// Counts the other runs on the worker that hold a thread without a quota.
double count_guests(const WorkerPlan& worker, const RunPlan& run) {
  return static_cast<double>(std::ranges::count_if(worker.members, [&](const auto& entry) {
    return entry.first != &run && entry.first->quota == 0 && entry.first->attempt->directive == Directive::kRun;
  }));
}

// Members advance in lock-step, so the one with the fewest threads for its share sets the time.
double predict_on_placement(Plan& plan, const RunPlan& run, const Placement& placement) {
  double thread_count = HUGE_VAL;
  for (const Assignment& assignment : placement) {
    const WorkerPlan& worker = plan.get_worker(assignment.worker);
    // A spread run evicts the others. Otherwise the guests stay for about half of the time.
    const bool is_owner = placement.size() > 1 && !run.job->get_record().settings.worker_count;
    const double member_count =
        is_owner ? worker.thread_count : count_unreserved_threads(worker, run) - count_guests(worker, run) / 2;
    thread_count = std::min(thread_count, std::max(member_count, 1.0) / assignment.share);
  }
  return predict_seconds(run.cost, thread_count, placement.size());
}

double predict_on_members(Plan& plan, const RunPlan& run) {
  Placement placement;
  for (const MemberState& member : run.attempt->members) placement.push_back({member.worker, member.share});
  return predict_on_placement(plan, run, placement);
}

// The memory planner has already subtracted the run's own claim.
Placement find_new_placement(Plan& plan, const PlacementRequest& request) {
  const ActiveAttempt& attempt = *request.run->attempt;
  const auto add_own_claim = [&](int64_t sign) {
    for (const MemberState& member : attempt.members) {
      plan.get_worker(member.worker).unclaimed_bytes += sign * get_reserved_bytes(attempt, member);
    }
  };
  add_own_claim(1);
  Placement placement = find_placement(plan, request);
  add_own_claim(-1);
  return placement;
}

void move_run(Plan& plan, RunPlan& run, const Placement& placement, const std::string& reason) {
  for (const Assignment& assignment : placement) {
    if (assignment.worker->attempt_ids.contains(run.attempt->plan->attempt_id)) continue;
    plan.get_worker(assignment.worker).unclaimed_bytes -= static_cast<int64_t>(assignment.memory_bytes);
  }
  plan.resize_run(run, placement, reason);
}

bool contains_worker(const Placement& placement, const WorkerState* worker) {
  return std::ranges::count(placement, worker, &Assignment::worker) > 0;
}

// The members shift terms off a slow one by themselves, and name it if it still delays every exchange.
bool evict_straggler(Plan& plan, RunPlan& run) {
  const std::string name = run.attempt->members.front().report->straggler;
  const auto straggler = plan.state.workers.find(name);
  if (straggler == plan.state.workers.end()) return false;
  plan.state.scheduler.slow_until[name] = plan.state.now + kSlowWorkerSeconds;
  plan.get_worker(&straggler->second).is_slow = true;
  PlacementRequest request = make_resize_request(run);
  // An owner's worker count is cut by at most a quarter.
  if (run.job->get_record().settings.worker_count && request.worker_count < 4) return false;
  --request.worker_count;
  const Placement placement = find_new_placement(plan, request);
  if (placement.empty() || contains_worker(placement, &straggler->second)) return false;
  move_run(plan, run, placement, "straggler " + name);
  return true;
}

void resize_to_plan(Plan& plan, RunPlan& run) {
  const size_t member_count = run.attempt->members.size();
  const double seconds = predict_on_members(plan, run);
  const double move_seconds = predict_move_seconds(plan.state, *run.attempt);
  // A run gives up workers only if it frees a third of them, for several times as long as the move takes.
  // It keeps a margin, unless its user's share has none.
  const auto narrow_count = static_cast<uint32_t>(std::lround(std::clamp<double>(
      run.quota * plan.worker_count / plan.thread_count, run.worker_count, kPaceFactor * run.worker_count)));
  const bool is_too_wide = plan.is_contended && count_spare_resizes(run) > 1 && 3 * narrow_count <= 2 * member_count &&
                           seconds > 4 * move_seconds;
  const bool is_late = seconds > std::max(plan.horizon_seconds, move_seconds) && run.quota > 0;
  // The operator is cheaper to move now than when it no longer fits.
  const bool lacks_workers = member_count < run.required_worker_count &&
                             run.cost.peak_bytes > member_count * plan.plannable_bytes / plan.worker_count;
  const uint32_t resize_count = run.attempt->plan->resize_count;
  // The plan varies most at first. Each resize therefore waits longer than the last, and must gain more.
  const bool has_waited =
      plan.state.now > run.attempt->epoch_started_at + resize_count * kDwellFraction * plan.horizon_seconds;
  const double min_gain = std::pow(kMinResizeGain, std::max(resize_count, 1U));
  if (!lacks_workers && !(has_waited && (is_too_wide || is_late))) return;

  // The present step ends on the present workers.
  const double later_fraction = 1 - run.cost.step_thread_seconds / run.cost.thread_seconds;
  PlacementRequest request = make_resize_request(run);
  request.worker_count = is_too_wide ? narrow_count : run.worker_count;
  if (request.worker_count == 1 && member_count == 1) request.preferred_workers.clear();
  const Placement placement = find_new_placement(plan, request);
  const auto is_slow = [&](const Assignment& assignment) { return plan.get_worker(assignment.worker).is_slow; };
  if (placement.empty() || (member_count > 1 && placement.size() == member_count) ||
      std::ranges::any_of(placement, is_slow))
    return;
  if (is_too_wide) {
    if (placement.size() < member_count) move_run(plan, run, placement, "other jobs");
  } else if (lacks_workers && placement.size() >= run.required_worker_count) {
    move_run(plan, run, placement, "memory forecast");
  } else if (placement.size() >= std::min(run.worker_count, get_min_growth(*run.attempt, run.worker_count,
                                                                           count_spare_resizes(run) + 1)) &&
             min_gain * (later_fraction * predict_on_placement(plan, run, placement) + move_seconds) <
                 later_fraction * seconds) {
    move_run(plan, run, placement, "time forecast");
  }
}

// Moves or suspends a run that holds a thread of a spread or critical run's quota, unless it ends about as soon.
void evict_guest(Plan& plan, RunPlan& run) {
  const WorkerPlan& worker = plan.get_worker(run.attempt->members.front().worker);
  const auto is_critical = [](const auto& entry) { return entry.first->is_critical; };
  const bool must_yield =
      worker.owner != nullptr || (run.quota == 0 && std::ranges::any_of(worker.members, is_critical));
  if (!must_yield || count_unreserved_threads(worker, run) - count_guests(worker, run) >= 1 ||
      run.cost.thread_seconds < 2 * (run.cost.step_thread_seconds + predict_move_seconds(plan.state, *run.attempt))) {
    return;
  }
  PlacementRequest request = make_resize_request(run);
  request.preferred_workers.clear();
  const Placement placement = count_spare_resizes(run) > 2 ? find_new_placement(plan, request) : Placement();
  if (placement.size() == 1) {
    const WorkerPlan& target = plan.get_worker(placement.front().worker);
    const double unreserved_count = count_unreserved_threads(target, run);
    if (&target != &worker && unreserved_count >= 1 && (run.quota > 0 || target.free_thread_count > 0)) {
      return move_run(plan, run, placement, "larger job");
    }
  }
  // A user's only run would start again at once. One with a quota is better off on any other worker than on a spread
  // run's.
  const bool has_unowned_worker = std::ranges::any_of(plan.workers, [&](const WorkerPlan& other) {
    return other.is_usable && other.owner == nullptr && count_unreserved_threads(other, run) >= 1;
  });
  const bool has_other_run = std::ranges::any_of(run.job->user->jobs, [&](const JobPlan* job) {
    return std::ranges::any_of(job->runs, [&](const RunPlan* other) {
      return other != &run && other->attempt != nullptr && other->attempt->directive == Directive::kRun;
    });
  });
  if (run.quota > 0 ? has_unowned_worker : has_other_run) plan.requeue_run(run, "to leave a worker to a larger job");
}

}  // namespace

void rebalance_attempts(Plan& plan) {
  std::vector<RunPlan*> runs;
  for (RunPlan& run : plan.runs) {
    if (run.attempt != nullptr && can_interrupt(run)) runs.push_back(&run);
  }
  // The largest runs choose their workers first. Of the runs that crowd one worker, the smallest move first.
  std::ranges::stable_sort(runs, std::greater(), [](const RunPlan* run) {
    return run->worker_count > 1 ? run->cost.thread_seconds : -run->cost.thread_seconds;
  });
  for (RunPlan* run : runs) {
    if (evict_straggler(plan, *run)) continue;
    if (count_spare_resizes(*run) > 0 && has_final_forecast(*run->job)) resize_to_plan(plan, *run);
    if (run->attempt->members.size() == 1 && can_interrupt(*run)) evict_guest(plan, *run);
  }
}

}  // namespace paulimesh
