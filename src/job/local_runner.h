#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "accuracy/correction/table_cache.h"
#include "base/background_evictor.h"
#include "job/job_result.h"
#include "job/local_run.h"

namespace paulimesh {

// Sums over the runs of a job.
struct JobProgress {
  uint64_t layer = 0;
  uint64_t layer_count = 0;
  uint64_t term_count = 0;
  uint64_t finished_run_count = 0;
  uint64_t run_count = 0;
  uint64_t term_budget = 0;  // The largest Progress::next_term_budget.
};

struct LocalOptions {
  uint32_t thread_count = 1;
  uint64_t memory_bytes = UINT64_MAX;                       // For the engine, over all runs.
  std::function<void(const JobProgress&)> report_progress;  // Optional; never called concurrently.
  // If set, it receives each run's outcome in place of JobOutcome::runs. Never called concurrently.
  std::function<void(size_t run_index, const RunOutcome& outcome)> store_outcome{};
  // For a job with `accuracy`: null, or an element for each run. A run starts from its element, as LocalRun describes,
  // and replaces it if it succeeds.
  std::vector<std::string>* series_states = nullptr;
};

// Executes all runs of a job in this process. Runs go side by side, one to a thread, since that needs no barriers;
// when fewer runs than threads remain, they share the threads by term count.
class LocalRunner {
 public:
  // `job` must outlive this object.
  LocalRunner(const Job& job, LocalOptions options);

  // May be called once. Throws InvalidInput, AccountingError or any other failure of a run.
  JobOutcome run_job();
  // May be called from any thread. Makes run_job throw Interrupted, also within a growth step.
  void cancel_job() { has_failed_ = true; }

  // Returns the final or refused operator of a job with one run, or null. It is released with this object.
  [[nodiscard]] Propagator* get_propagator() { return single_run_ ? single_run_->get_propagator() : nullptr; }

 private:
  struct ActiveRun {
    uint64_t layer = 0;
    uint64_t term_count = 0;
    uint64_t stored_term_count = 0;
    uint64_t term_budget = 0;
    std::weak_ptr<LocalRun> run{};
  };

  void execute_concurrently();
  void execute_queued_runs();
  void execute_run(size_t index, bool is_exclusive);
  uint32_t record_progress(size_t index, const std::shared_ptr<LocalRun>& run, const Progress& progress);
  // Sets the thread count of each active run, and returns that of run `index`.
  uint32_t divide_threads(size_t index);
  void finish_run(size_t index, std::optional<RunOutcome> outcome);
  void report_progress();

  const Job& job_;
  const LocalOptions options_;
  const size_t run_count_;
  MemoryBudget budget_;
  BackgroundEvictor evictor_{budget_};
  correction::TableCache table_cache_{budget_};
  std::shared_ptr<LocalRun> single_run_;
  std::atomic<bool> has_failed_ = false;

  std::mutex mutex_;  // Guards the members below.
  JobOutcome outcome_;
  std::exception_ptr failure_;
  std::map<size_t, ActiveRun> active_runs_;
  std::vector<size_t> deferred_runs_;  // Refused for memory beside other runs; they are retried alone.
  size_t next_run_ = 0;
  size_t concurrency_limit_ = 1;
  uint64_t finished_run_count_ = 0;
  uint64_t run_layer_count_ = 0;
  bool is_refused_ = false;
  bool is_program_too_large_ = false;
};

}  // namespace paulimesh
