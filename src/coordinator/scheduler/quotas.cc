#include "coordinator/scheduler/quotas.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "coordinator/scheduler/forecasts.h"
#include "coordinator/scheduler/placement.h"

namespace paulimesh {
namespace {

// A run is long if one thread would need this part of the horizon for it. It is critical if a whole worker would.
constexpr double kLongRunFraction = 0.25;
// For this long after its submission, a job spreads only if the other jobs have their forecasts.
constexpr double kMaxSettlingSeconds = 10;

// Returns the least value in [`low`, `high`] for which the monotonic `predicate` holds, or `high`.
template <typename Predicate>
double bisect(double low, double high, const Predicate& predicate) {
  for (int iteration = 0; iteration < 24; ++iteration) {
    const double middle = std::midpoint(low, high);
    (predicate(middle) ? high : low) = middle;
  }
  return high;
}

double predict_on_workers(const Plan& plan, const RunPlan& run, uint32_t worker_count) {
  return predict_seconds(run.cost, worker_count * plan.thread_count / plan.worker_count, worker_count);
}

uint32_t count_required_workers(const Plan& plan, const RunPlan& run) {
  if (const auto count = run.job->get_record().settings.worker_count) return std::min(*count, plan.worker_count);
  if (plan.state.options.policy == SchedulingPolicy::kFirstInFirstOut) return plan.worker_count;
  const double worker_count = run.cost.peak_bytes * plan.worker_count / plan.plannable_bytes;
  return worker_count <= 1 ? 1 : std::min<double>(std::ceil(kMemorySlack * worker_count), plan.worker_count);
}

// Returns the fewest workers that end the run within `seconds`, or else the fewest that are nearly the fastest.
uint32_t choose_worker_count(const Plan& plan, const RunPlan& run, double seconds) {
  if (run.job->get_record().settings.worker_count) return run.required_worker_count;
  const auto get_next = [&](uint32_t count) { return std::min(count + 1 + count / 16, plan.worker_count); };
  double min_seconds = HUGE_VAL;
  for (uint32_t count = run.required_worker_count;; count = get_next(count)) {
    min_seconds = std::min(min_seconds, predict_on_workers(plan, run, count));
    if (min_seconds <= seconds) return count;
    if (count == plan.worker_count) break;
  }
  uint32_t count = run.required_worker_count;
  while (predict_on_workers(plan, run, count) > kMinResizeGain * min_seconds) count = get_next(count);
  return count;
}

void compute_horizon(Plan& plan, const std::vector<RunPlan*>& runs) {
  double thread_seconds = 0;
  for (const JobPlan& job : plan.jobs) thread_seconds += job.job->pause_reason.empty() ? job.thread_seconds : 0;
  const double min_seconds = thread_seconds / plan.thread_count;
  std::vector<const RunPlan*> large_runs;
  std::ranges::copy_if(runs, std::back_inserter(large_runs),
                       [&](const RunPlan* run) { return choose_worker_count(plan, *run, min_seconds) > 1; });
  plan.horizon_seconds = bisect(min_seconds, thread_seconds + 1, [&](double seconds) {
    double total_thread_seconds = thread_seconds;
    for (const RunPlan* run : large_runs) {
      const uint32_t count = choose_worker_count(plan, *run, seconds);
      const double thread_count = std::min(count * plan.thread_count / plan.worker_count, run->cost.max_thread_count);
      total_thread_seconds += thread_count * predict_on_workers(plan, *run, count) - run->cost.thread_seconds;
    }
    return total_thread_seconds <= seconds * plan.thread_count;
  });
}

// Returns the threads that the run needs from now on; 0 if it can still catch up later.
double compute_request(const Plan& plan, const RunPlan& run) {
  const JobPlan& job = *run.job;
  const double worker_thread_count = plan.thread_count / plan.worker_count;
  // The owner's priorities come before the horizon.
  if (job.get_record().priority < job.user->jobs.front()->get_record().priority) return 0;
  const size_t present_count = run.is_spread() ? run.attempt->members.size() : 1;
  const size_t worker_count = std::max<size_t>(run.desired_worker_count, present_count);
  if (worker_count > 1 && !job.get_record().settings.worker_count) return worker_count * worker_thread_count;
  // A job's runs start in order, so the next one is as urgent as the largest.
  const double seconds = run.run != nullptr ? run.cost.thread_seconds : estimate_max_run_seconds(*job.history);
  if (!has_measured_cost(*job.history) || seconds < kLongRunFraction * plan.horizon_seconds) return 0;
  const double pace_count = kPaceFactor * run.cost.thread_seconds / plan.horizon_seconds;
  return std::max(1.0, std::min({std::ceil(pace_count), std::floor(run.cost.max_thread_count),
                                 worker_count * worker_thread_count}));
}

using Requests = std::vector<std::pair<RunPlan*, double>>;

// The runs that end after the horizon even with their requests are served first. The others get equal parts of theirs,
// since one that fell behind alone would have to move a large operator to catch up.
void assign_critical_quotas(const Plan& plan, const Requests& requests) {
  double available_count = std::floor(plan.state.options.critical_thread_fraction * plan.thread_count);
  Requests timely_requests;
  double timely_count = 0;
  for (const auto& [run, request] : requests) {
    const double delay_seconds = predict_on_workers(plan, *run, 1) - run->cost.thread_seconds / plan.thread_count;
    if (delay_seconds < kLongRunFraction * plan.horizon_seconds) continue;
    if (predict_on_workers(plan, *run, run->desired_worker_count) > plan.horizon_seconds) {
      available_count -= run->quota = std::min(request, available_count);
    } else {
      timely_count += timely_requests.emplace_back(run, request).second;
    }
  }
  for (const auto& [run, request] : timely_requests) {
    available_count -= run->quota = std::min(request, std::ceil(available_count * request / timely_count));
    timely_count -= request;
  }
  for (const auto& [run, request] : requests) run->is_critical = run->quota > 1;
}

struct Share {
  double demand = 0;  // The threads that the user's runs could use.
  double quota = 0;   // The sum of theirs.
};

// The users with the least usage, recent usage included, fill up to a common level.
double compute_fair_share(const UserPlan& user, const Share& share, double level) {
  return std::max(share.quota, std::min(level - user.recent_thread_count, share.demand));
}

}  // namespace

void assign_quotas(Plan& plan) {
  if (plan.worker_count == 0) return;
  std::vector<RunPlan*> runs;
  for (RunPlan& run : plan.runs) {
    run.worker_count = run.desired_worker_count = run.required_worker_count = count_required_workers(plan, run);
    const bool is_running = run.attempt != nullptr && run.attempt->directive == Directive::kRun;
    if (is_running || is_ready(plan.state, run)) runs.push_back(&run);
  }
  compute_horizon(plan, runs);
  if (plan.state.options.policy == SchedulingPolicy::kFirstInFirstOut) return;

  std::map<const UserPlan*, Share> shares;
  Requests requests;
  double required_count = 0;
  const bool is_settled = std::ranges::count_if(plan.jobs, std::not_fn(has_final_forecast)) <= 1;
  for (RunPlan* run : runs) {
    // A resize for a forecast or a horizon that is about to be replaced would be wasted.
    if (has_final_forecast(*run->job) &&
        (is_settled || plan.state.now > run->job->get_record().submitted_at + kMaxSettlingSeconds))
      run->desired_worker_count = choose_worker_count(plan, *run, plan.horizon_seconds);
    const double request = compute_request(plan, *run);
    if (request > 0) requests.emplace_back(run, request);
    const auto run_count = static_cast<double>(run->run != nullptr ? 1 : run->job->new_run_count);
    const double usable_count = std::min(run->cost.max_thread_count, plan.thread_count / plan.worker_count);
    shares[run->job->user].demand += run_count * std::max(request, usable_count);
    required_count += run_count * std::max(request, 1.0);
  }
  // A run that has threads keeps them against one that is less than twice as long.
  std::ranges::stable_sort(requests, std::greater(), [](const auto& entry) {
    const ActiveAttempt* attempt = entry.first->attempt;
    return entry.first->cost.thread_seconds * (attempt == nullptr ? 1 : (attempt->saves_early ? 4 : 2));
  });

  assign_critical_quotas(plan, requests);
  for (const auto& [run, request] : requests) shares[run->job->user].quota += run->quota;

  double max_level = 0;
  for (const auto& [user, share] : shares) max_level = std::max(max_level, user->recent_thread_count + share.demand);
  plan.is_contended = required_count > plan.thread_count;
  const double level = bisect(0, max_level, [&](double value) {
    double thread_count = 0;
    for (const auto& [user, share] : shares) thread_count += compute_fair_share(*user, share, value);
    return thread_count >= plan.thread_count;
  });
  for (const auto& [run, request] : requests) {
    Share& share = shares[run->job->user];
    const double fair_count = std::floor(compute_fair_share(*run->job->user, share, level) - share.quota);
    const double added_count = std::min(request - run->quota, fair_count);
    run->quota += added_count;
    share.quota += added_count;
    const auto granted_count = static_cast<uint32_t>(std::lround(run->quota * plan.worker_count / plan.thread_count));
    run->worker_count = std::clamp(granted_count, run->required_worker_count, run->desired_worker_count);
  }
}

}  // namespace paulimesh
