#pragma once

// The requests that read jobs. They report only what is durable, and throw RequestError.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/requests/accounts.h"
#include "coordinator/requests/job_search.h"
#include "coordinator/requests/job_status.h"
#include "coordinator/runtime/leader.h"

namespace paulimesh {

struct JobFilter {
  std::optional<std::string> user;
  std::optional<JobState> state;
  JobSearch search;
  bool is_active_only = false;
  uint64_t before = UINT64_MAX;  // A sequence number.
  size_t limit = 0;
};

struct JobPage {
  std::vector<JobStatus> jobs;
  std::optional<uint64_t> next_before;
};

struct KeptOperator {
  std::string job_text;
  uint32_t arithmetic_version = 0;
  CheckpointSource checkpoint;
};

// Releases the lock while it waits, so `job` may be deleted on return.
JobStatus get_durable_status(SharedState::Lock& state, const JobEntry& job);

// Waits up to `wait_seconds` for the job to end.
JobStatus read_job_status(Leader& leader, const Principal& principal, const std::string& job_id, double wait_seconds);
JobPage list_jobs(Leader& leader, const JobFilter& filter);
std::string read_job_input(Leader& leader, const Principal& principal, const std::string& job_id);
// Returns the result document of a job that has one, and otherwise a document with the repetitions so far.
std::string read_job_progress(Leader& leader, const Principal& principal, const std::string& job_id);
std::string read_job_result(Leader& leader, const Principal& principal, const std::string& job_id);
KeptOperator find_kept_operator(Leader& leader, const Principal& principal, const std::string& job_id,
                                uint32_t run_index);

}  // namespace paulimesh
