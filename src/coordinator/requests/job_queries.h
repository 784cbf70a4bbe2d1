#pragma once

// The requests that read jobs. They report only what is durable, and throw RequestError.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/requests/job_search.h"
#include "coordinator/runtime/leader.h"
#include "coordinator/state/accounts.h"
#include "coordinator/state/job_status.h"

namespace paulimesh {

struct JobFilter {
  std::optional<std::string> user;
  std::optional<JobState> state;
  JobSearch search;
  bool is_active_only = false;
  bool requires_lost_data = false;
  uint64_t before = UINT64_MAX;  // A sequence number.
  size_t limit = 0;
};

struct JobPage {
  std::vector<JobStatus> jobs;
  std::optional<uint64_t> next_before;
};

// Releases the lock while it waits, so `job` may be deleted on return.
JobStatus get_durable_status(SharedState::Lock& state, const JobEntry& job);

// Both release the lock while they wait. Until its adoption ends, a new leader knows neither the workers' attempts and
// files nor which jobs are paused.
void wait_for_adoption(SharedState::Lock& state);
void wait_for_outcomes(SharedState::Lock& state, const std::string& job_id);

// Waits up to `wait_seconds` for the job to end.
JobStatus read_job_status(Leader& leader, const Principal& principal, const std::string& job_id, double wait_seconds);
JobPage list_jobs(Leader& leader, const JobFilter& filter);

}  // namespace paulimesh
