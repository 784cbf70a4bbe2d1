#include "coordinator/state/batch_limit.h"

#include <fmt/format.h>

#include "coordinator/state/job_lifecycle.h"

namespace paulimesh {

void enforce_batch_limit(ClusterState& state) {
  for (auto entry = state.listed_jobs.begin(); entry != state.listed_jobs.end();) {
    ActiveJob& job = *(entry++)->second;
    size_t batch_count = job.record->outcome_batches.size();
    for (const JobRecord& previous : job.record->previous) batch_count += previous.outcome_batches.size();
    if (batch_count < kMaxBatchCount) continue;
    const std::string message = fmt::format(
        "the results of {} of the job's {} runs fill the limit of {} batches of {} MiB; split its sweep into several "
        "jobs",
        job.outcomes.size(), job.record->settings.run_count, kMaxBatchCount, kBatchBytes >> 20);
    finish_job(state, job, JobState::kFailed, {{"code", "invalid_input"}, {"message", message}});
  }
}

}  // namespace paulimesh
