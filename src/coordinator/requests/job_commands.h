#pragma once

// The requests that change a job. Each returns once its effect is durable, and throws RequestError or InvalidInput.

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "coordinator/requests/accuracy_edits.h"
#include "coordinator/runtime/leader.h"
#include "coordinator/state/accounts.h"
#include "coordinator/state/job_status.h"

namespace paulimesh {

struct Submission {
  std::string user;
  std::string request_id;  // Submissions of one user with an equal, non-empty value create one job.
  std::optional<int32_t> priority;
  std::string_view text;
  std::set<std::string> tags{};
};

// A repeated submission restores the job's input if that is lost.
JobStatus submit_job(Leader& leader, const Submission& submission);
JobStatus cancel_job(Leader& leader, const Principal& principal, const std::string& job_id);
JobStatus resume_job(Leader& leader, const Principal& principal, const std::string& job_id,
                     std::optional<uint64_t> partition_capacity, bool from_start);
JobStatus extend_job(Leader& leader, const Principal& principal, const std::string& job_id, uint64_t repeat,
                     std::optional<double> cancelled_at);
JobStatus refine_job(Leader& leader, const Principal& principal, const std::string& job_id,
                     const RefinementRequest& request);
JobStatus set_job_priority(Leader& leader, const Principal& principal, const std::string& job_id, int32_t priority);
void delete_job(Leader& leader, const Principal& principal, const std::string& job_id);

}  // namespace paulimesh
