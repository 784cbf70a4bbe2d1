#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/task_pool.h"
#include "protocol/messages.h"
#include "worker/job_cache.h"

namespace paulimesh {

// Runs the pilots that the leader orders. Thread-safe.
class ForecastRunner {
 public:
  ForecastRunner(WorkerContext& context, JobCache& jobs);
  ~ForecastRunner();
  ForecastRunner(const ForecastRunner&) = delete;
  ForecastRunner& operator=(const ForecastRunner&) = delete;

  // Starts the new orders, and cancels those that are not listed.
  void set_orders(const std::vector<ForecastOrder>& orders);
  [[nodiscard]] std::vector<ForecastReport> list_reports() const;

 private:
  struct PilotState {
    std::atomic<bool> is_cancelled = false;
    std::atomic<bool> is_interrupted = false;  // It is cancelled, or must release its memory and start again.
    std::optional<ForecastReport> report;      // Guarded by `mutex_`.
  };

  void run_pilot(const ForecastOrder& order, PilotState& pilot);
  // Throws what JobCache::load_job and compile_program throw.
  ForecastReport make_report(const ForecastOrder& order, const std::atomic<bool>& is_cancelled);

  WorkerContext& context_;
  JobCache& jobs_;
  MemoryBudget budget_;
  std::mutex large_job_mutex_;  // Held during the pilot of a job whose parsed form is large.
  mutable std::mutex mutex_;
  std::map<ForecastOrder, std::shared_ptr<PilotState>> pilots_;
  std::optional<TaskPool> pool_;  // From the first order on.
};

}  // namespace paulimesh
