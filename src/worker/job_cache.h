#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "circuit/model/job.h"
#include "compiler/compiler.h"
#include "worker/memory_reservation.h"
#include "worker/worker_context.h"

namespace paulimesh {

struct ParsedJob {
  Job job;
  std::vector<RunSelection> runs;
};

// Fetches and parses a job once for all of its runs, and charges it to the worker's memory. Thread-safe.
class JobCache {
 public:
  explicit JobCache(WorkerContext& context) : context_(context) {}

  // Throws Interrupted if the leader is unavailable, InvalidInput or LimitExceeded.
  std::shared_ptr<const ParsedJob> load_job(const std::string& job_id, uint64_t job_revision,
                                            uint32_t arithmetic_version = kMinArithmeticVersion);
  // Removes the jobs that no attempt has used for a few seconds.
  void remove_unused_jobs();

 private:
  struct Entry {
    std::mutex load_mutex;
    std::optional<MemoryReservation> reservation;
    std::optional<ParsedJob> parsed;
    std::chrono::steady_clock::time_point last_use_time = std::chrono::steady_clock::now();
  };

  WorkerContext& context_;
  std::mutex mutex_;
  std::map<std::tuple<std::string, uint64_t, uint32_t>, std::shared_ptr<Entry>> entries_;
};

// Returns the approximate heap size of `program`.
uint64_t estimate_program_bytes(const Program& program);

}  // namespace paulimesh
