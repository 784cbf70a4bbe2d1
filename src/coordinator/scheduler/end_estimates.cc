#include "coordinator/scheduler/end_estimates.h"

#include <algorithm>
#include <numeric>

#include "coordinator/scheduler/thread_allocator.h"
#include "coordinator/scheduler/work_estimates.h"

namespace paulimesh {

void estimate_queue_ends(ClusterState& state, const ClusterLoad& load) {
  constexpr double kIntervalSeconds = 0.5;
  if (state.now < state.ends_estimated_at + kIntervalSeconds || load.capacity <= 0) return;
  state.ends_estimated_at = state.now;
  const auto jobs_by_user = group_jobs_by_user(state);
  std::vector<double> user_works;
  for (const auto& [name, jobs] : jobs_by_user) {
    double& work = user_works.emplace_back();
    for (const ActiveJob* job : jobs) work += estimate_job_work(*job);
  }
  std::ranges::sort(user_works);
  std::vector<double> prefix_works(user_works.size() + 1);
  std::partial_sum(user_works.begin(), user_works.end(), prefix_works.begin() + 1);

  for (const auto& [name, jobs] : jobs_by_user) {
    double work = 0;
    for (ActiveJob* job : jobs) {
      work += estimate_job_work(*job);
      // While this user does `work`, each other user does as much, or all of theirs.
      const size_t finished_count = std::ranges::lower_bound(user_works, work) - user_works.begin();
      const double total_work =
          prefix_works[finished_count] + work * static_cast<double>(user_works.size() - finished_count);
      const double span_seconds =
          job->pilot ? estimate_span_seconds(job->pilot->max_run_work, job->pilot->step_count, load.capacity) : 0;
      const double seconds = std::max(total_work / load.capacity, span_seconds);
      job->queue_end_at = has_forecast(*job) ? std::optional(state.now + seconds) : std::nullopt;
    }
  }
}

}  // namespace paulimesh
