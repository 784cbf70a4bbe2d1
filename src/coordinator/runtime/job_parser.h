#pragma once

#include <memory>
#include <string_view>

#include "circuit/model/job.h"
#include "coordinator/metadata/records.h"
#include "forecast/circuit_profile.h"

namespace paulimesh {

// A job may take this much of a coordinator's heap when it is parsed or compiled.
uint64_t get_max_parsing_bytes(std::string_view text);

struct ParsedJob {
  JobSettings settings;
  int32_t priority = 0;
  uint64_t layer_count = 0;  // 0 if the compiler forms the layers.
  // The job without the gates and terms, which the result document does not need.
  std::shared_ptr<const Job> description;
  // The same, if the descriptions that exist leave room to keep it while the job is active.
  std::shared_ptr<const Job> cacheable_description;
};

// Concurrent calls together take bounded memory. Throws InvalidInput or RequestError.
ParsedJob parse_job_text(std::string_view text, uint32_t arithmetic_version = kArithmeticVersion);

// Parses the job with all its gates, under the same limits.
CircuitProfile profile_job_text(std::string_view text);

AccuracySettings summarize_accuracy(const AccuracyTarget& target);

}  // namespace paulimesh
