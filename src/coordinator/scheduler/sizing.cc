#include "coordinator/scheduler/sizing.h"

#include <algorithm>
#include <numeric>

namespace paulimesh {
namespace {

// A run is long if one thread would need this fraction of the makespan for it.
constexpr double kLongRunFraction = 0.25;
// The margin of the workers that hold a run's operator. The unplanned part of their memory adds to it.
constexpr double kMemoryMargin = 1.1;
// The margin of the threads' time that spreading costs. Without it, spread runs leave too few workers to the others.
constexpr double kOverheadMargin = 1.3;
// More workers are considered only if the speed rises at least with this power of their number.
constexpr double kMinScalingExponent = 0.25;
// The makespan's margins leave workers to the other runs. A run with this fraction of all work needs no such margin.
constexpr double kDominantWorkFraction = 0.95;

struct Option {
  uint32_t worker_count = 1;
  double seconds = 0;
};

struct SizedRun {
  RunPlan* run = nullptr;
  std::vector<Option> options;  // By rising worker count and falling time.

  [[nodiscard]] const Option& choose_option(double max_seconds, double max_worker_count = HUGE_VAL) const {
    auto option = options.begin();
    while (option + 1 != options.end() && option->seconds > max_seconds && option[1].worker_count <= max_worker_count)
      ++option;
    return *option;
  }
};

// `worker_bytes` has the plannable memory of the usable workers, in descending order.
uint32_t count_required_workers(const Plan& plan, const std::vector<double>& worker_bytes, RunPlan& run) {
  // More workers are no remedy for the tables, and the attempt will show whether they fit.
  if (run.cost.table_bytes > worker_bytes.front() / kMemoryMargin) {
    run.cost.operator_bytes = std::max(run.cost.operator_bytes, worker_bytes.front() / kMemoryMargin - 1);
    run.cost.table_bytes = 0;
  }
  if (const auto count = run.get_fixed_count()) return *count;
  if (!plan.is_fair) return UINT32_MAX;
  uint32_t count = 0;
  const auto outgrown_bytes = static_cast<double>(run.run != nullptr ? run.run->outgrown_bytes : 0);
  for (double bytes = 0; count < worker_bytes.size(); bytes += worker_bytes[count++]) {
    if (bytes > outgrown_bytes && bytes - count * run.cost.table_bytes >= kMemoryMargin * run.cost.operator_bytes)
      break;
  }
  return std::max(count, run.run != nullptr ? run.run->min_worker_count : 1);
}

std::vector<Option> list_options(const Plan& plan, const RunPlan& run) {
  const auto make_option = [&](uint32_t count) {
    return Option{count, predict_seconds_with_margin(run.cost, plan.get_whole_size(count))};
  };
  std::vector<Option> options{make_option(run.min_worker_count)};
  if (run.get_fixed_count() || options.back().seconds < kMinRemainingSeconds) return options;
  for (uint32_t count = run.min_worker_count; count < plan.cluster_size.worker_count;) {
    count = std::min(count + 1 + count / 16, plan.cluster_size.worker_count);
    const Option option = make_option(count);
    const double min_speedup = std::pow(static_cast<double>(count) / options.back().worker_count, kMinScalingExponent);
    if (min_speedup * option.seconds < options.back().seconds) options.push_back(option);
  }
  return options;
}

std::vector<SizedRun> list_sized_runs(Plan& plan) {
  std::vector<double> worker_bytes;
  for (const WorkerPlan& worker : plan.workers) {
    if (worker.is_usable) worker_bytes.push_back(worker.plannable_bytes);
  }
  std::ranges::sort(worker_bytes, std::greater());
  std::vector<SizedRun> runs;
  for (RunPlan& run : plan.runs) {
    run.min_worker_count = std::min(count_required_workers(plan, worker_bytes, run), plan.cluster_size.worker_count);
    run.size = {run.min_worker_count, static_cast<double>(run.min_worker_count), plan.cluster_size.speed};
    if (run.cost.is_known && !run.is_paused()) runs.push_back({&run, list_options(plan, run)});
  }
  return runs;
}

// Bisects for the least time in which the cluster does the work of all jobs, with the overhead of spreading the runs to
// end by then.
double compute_makespan(const Plan& plan, const std::vector<SizedRun>& runs) {
  const double speed = plan.cluster_size.speed;
  const double thread_count = plan.cluster_size.thread_count;
  double work_seconds = 0;
  for (const JobPlan& job : plan.jobs) work_seconds += job.thread_seconds / (thread_count * speed);
  for (const auto& [name, user] : plan.users) work_seconds += user.unlisted_thread_seconds / (thread_count * speed);
  const auto compute_busy_seconds = [&](double max_seconds) {
    double overhead = 0;
    for (const SizedRun& sized : runs) {
      const RunPlan& run = *sized.run;
      const Option& option = sized.choose_option(max_seconds);
      if (option.worker_count == 1 || run.get_fixed_count()) continue;
      const RunSize size = plan.get_whole_size(option.worker_count);
      overhead += kOverheadMargin *
                  (predict_seconds(run.cost, size) * size.thread_count - predict_seconds(run.cost, {.speed = speed}));
    }
    return work_seconds + overhead / thread_count;
  };
  double low = work_seconds;
  double high = compute_busy_seconds(low);
  while (high > 1.005 * low + kShortRunSeconds) {
    const double middle = std::midpoint(low, high);
    (compute_busy_seconds(middle) <= middle ? high : low) = middle;
  }
  return high;
}

bool is_long(const Plan& plan, const RunPlan& run) {
  return run.job->has_top_priority() && predict_seconds(run.cost, {.speed = plan.cluster_size.speed}) >
                                            std::max(kLongRunFraction * plan.makespan_seconds, kShortRunSeconds);
}

// Returns the part of an equal share of the threads that the user's runs can use, and need to end early.
double count_entitled_threads(const Plan& plan, const UserPlan& user) {
  auto thread_count = static_cast<double>(user.unlisted_run_count);
  for (const JobPlan* job : user.jobs) {
    thread_count += static_cast<double>(job->unlisted_run_count);
    for (const RunPlan* run : job->runs) thread_count += run->cost.get_max_thread_count();
  }
  return std::min({thread_count, user.thread_seconds / (kLongRunFraction * plan.makespan_seconds),
                   plan.cluster_size.thread_count / static_cast<double>(plan.users.size())});
}

// One user's critical runs get ControlOptions::critical_thread_fraction of the threads, or what the other users are not
// entitled to. All of them together take at most that fraction of the entitlements of the users who have none.
std::vector<RunPlan*> grant_sizes(Plan& plan, const std::vector<SizedRun>& runs) {
  const double fraction = plan.state.options.critical_thread_fraction;
  const double thread_count = plan.cluster_size.thread_count;
  std::map<const UserPlan*, double> entitled_counts;
  double unentitled_count = thread_count;
  for (const auto& [name, user] : plan.users)
    unentitled_count -= entitled_counts[&user] = count_entitled_threads(plan, user);
  std::map<const UserPlan*, double> grants;  // The threads that are still available.
  for (const SizedRun& sized : runs) {
    const UserPlan* user = sized.run->job->user;
    grants.try_emplace(user, std::max(fraction * thread_count, unentitled_count + entitled_counts[user]));
    grants[user] -= sized.run->is_running();
  }
  double total_count = thread_count;
  for (const auto& [user, count] : entitled_counts) total_count -= grants.contains(user) ? 0 : (1 - fraction) * count;

  double thread_seconds = 0;
  for (const JobPlan& job : plan.jobs) thread_seconds += job.thread_seconds;

  std::vector<RunPlan*> critical_runs;
  for (const SizedRun& sized : runs) {
    RunPlan& run = *sized.run;
    double& grant = grants[run.job->user];
    const double limit = std::floor(std::min(grant + run.is_running(), total_count) + kUsageResolution);
    if (limit < run.min_worker_count) continue;
    const double max_worker_count = std::round(limit / plan.get_whole_size(1).thread_count);
    const double max_seconds =
        run.cost.thread_seconds >= kDominantWorkFraction * thread_seconds ? 0 : plan.makespan_seconds;
    run.size = plan.get_whole_size(sized.choose_option(max_seconds, max_worker_count).worker_count);
    if (run.size.worker_count == 1 || run.get_fixed_count()) {
      run.size.thread_count = std::min(run.size.thread_count, run.cost.get_max_thread_count());
      const double count =
          run.size.thread_count * predict_seconds_with_margin(run.cost, run.size) / plan.makespan_seconds;
      run.size.thread_count = std::min({std::ceil(count), run.size.thread_count, limit});
    }
    // Workers that an attempt does not have are not charged, since it may never get them.
    const double charged_count = std::min(
        run.size.thread_count,
        plan.get_whole_size(run.is_running() ? run.attempt->members.size() : run.size.worker_count).thread_count);
    grant -= charged_count - run.is_running();
    total_count -= charged_count;
    run.is_critical = true;
    critical_runs.push_back(&run);
  }
  return critical_runs;
}

}  // namespace

std::vector<RunPlan*> size_runs(Plan& plan) {
  if (plan.cluster_size.worker_count == 0) return {};
  std::vector<SizedRun> runs = list_sized_runs(plan);
  plan.makespan_seconds = compute_makespan(plan, runs);
  std::erase_if(runs, [&](const SizedRun& sized) { return !plan.is_fair || !is_long(plan, *sized.run); });
  if (runs.empty()) return {};
  // Spread runs keep their grants, and the others follow longest first.
  std::ranges::stable_sort(runs, std::greater(), [](const SizedRun& sized) {
    return std::pair(sized.run->is_spread(), sized.run->cost.thread_seconds);
  });
  std::vector<RunPlan*> critical_runs = grant_sizes(plan, runs);
  // Those that need the largest fraction of a worker's threads or memory are placed first.
  const double worker_bytes = std::ranges::max_element(plan.workers, {}, &WorkerPlan::plannable_bytes)->plannable_bytes;
  std::ranges::stable_sort(critical_runs, std::greater(), [&](const RunPlan* run) {
    return std::max(run->size.thread_count / plan.get_whole_size(1).thread_count,
                    kMemoryMargin * run->cost.operator_bytes / worker_bytes);
  });
  return critical_runs;
}

}  // namespace paulimesh
