#pragma once

#include <atomic>
#include <chrono>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "circuit/model/job.h"
#include "compiler/compiler.h"
#include "worker/worker_context.h"

namespace paulimesh {

struct CachedJob {
  Job job;
  std::vector<RunSelection> runs;
  uint64_t heap_bytes = 0;
};

// Fetches and parses a job once for all of its runs, and charges it to the worker's memory. Thread-safe.
class JobCache {
 public:
  explicit JobCache(WorkerContext& context);
  ~JobCache();
  JobCache(const JobCache&) = delete;
  JobCache& operator=(const JobCache&) = delete;

  // Throws Interrupted if the leader is unavailable, InvalidInput, or HeapLimitExceeded if parsing needs more than
  // `max_bytes` or than the worker has free. Setting `cancelled` interrupts the parse, which the next caller repeats.
  std::shared_ptr<const CachedJob> load_job(const std::string& job_id, uint64_t job_revision,
                                            uint64_t max_bytes = UINT64_MAX,
                                            const std::atomic<bool>* cancelled = nullptr);
  // Whether a thread waits for the job's text. It never waits for a parse or an eviction.
  [[nodiscard]] bool is_fetching_job(const std::string& job_id);
  // Removes the jobs that no attempt has used for a few seconds.
  void remove_unused_jobs();

 private:
  struct Entry {
    std::mutex load_mutex;
    std::optional<MemoryBudget> budget;
    std::optional<Reservation> reservation;
    std::optional<CachedJob> cached;
    std::chrono::steady_clock::time_point last_use_time = std::chrono::steady_clock::now();
  };

  [[nodiscard]] std::string fetch_text(const std::string& job_id, uint64_t job_revision);

  WorkerContext& context_;
  MemoryBudget budget_;  // Its evictor removes the jobs that no attempt uses.
  std::mutex mutex_;
  std::map<std::pair<std::string, uint64_t>, std::shared_ptr<Entry>> entries_;
  std::mutex fetch_mutex_;
  std::list<std::string> fetching_job_ids_;
};

}  // namespace paulimesh
