#include "job/local_runner.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "job/metered_compiler.h"
#include "job/system_resources.h"

namespace paulimesh {

LocalRunner::LocalRunner(const Job& job, LocalOptions options)
    : job_(job), options_(std::move(options)), run_count_(count_runs(job)), budget_(options_.memory_bytes) {
  if (!options_.store_outcome) outcome_.runs.resize(run_count_);
}

JobOutcome LocalRunner::run_job() {
  const auto start_time = std::chrono::steady_clock::now();
  concurrency_limit_ = std::min<size_t>(options_.thread_count, run_count_);
  if (concurrency_limit_ > 1) execute_concurrently();
  std::ranges::sort(deferred_runs_);
  for (const size_t index : deferred_runs_) {
    if (!is_program_too_large_) execute_run(index, /*is_exclusive=*/true);
  }
  while (next_run_ < run_count_ && !is_program_too_large_) execute_run(next_run_++, /*is_exclusive=*/true);

  outcome_.state = is_refused_ ? "refused" : "succeeded";
  outcome_.seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
  return std::move(outcome_);
}

void LocalRunner::execute_concurrently() {
  // The runs need most of a limit on threads or address space themselves.
  constexpr uint64_t kThreadLimitDivisor = 4;
  std::vector<std::jthread> threads(std::min<uint64_t>(concurrency_limit_, get_thread_limit() / kThreadLimitDivisor));
  for (std::jthread& thread : threads) thread = std::jthread(&LocalRunner::execute_queued_runs, this);
  threads.clear();
  if (failure_) std::rethrow_exception(failure_);
}

void LocalRunner::execute_queued_runs() {
  std::unique_lock lock(mutex_);
  while (!failure_ && next_run_ < run_count_ && concurrency_limit_ > 1 && active_runs_.size() < concurrency_limit_) {
    const size_t index = next_run_++;
    active_runs_[index] = {};
    lock.unlock();
    try {
      execute_run(index, /*is_exclusive=*/false);
      lock.lock();
    } catch (...) {
      lock.lock();
      if (!failure_) failure_ = std::current_exception();
      has_failed_ = true;
    }
  }
}

void LocalRunner::execute_run(size_t index, bool is_exclusive) {
  EngineOptions engine_options = make_engine_options(job_);
  engine_options.thread_count = is_exclusive ? options_.thread_count : 1;
  engine_options.cancelled = &has_failed_;
  engine_options.table_cache = &table_cache_;
  std::string* series_state = options_.series_states != nullptr ? &options_.series_states->at(index) : nullptr;
  std::shared_ptr<LocalRun> run;
  try {
    run = std::make_shared<LocalRun>(compile_within_budget(job_, get_run_selection(job_, index), budget_, &has_failed_),
                                     engine_options, budget_, series_state != nullptr ? *series_state : "");
  } catch (const HeapLimitExceeded& error) {
    if (!is_exclusive) return finish_run(index, std::nullopt);
    // As on a cluster, later runs of the same circuit are not tried.
    is_program_too_large_ = !has_other_later_program(job_, index);
    const CapacityError refusal{.kind = CapacityKind::kMemory,
                                .message = fmt::format("the job cannot be compiled: {}", error.what())};
    return finish_run(index, RunOutcome{{}, {}, refusal});
  }
  const auto before_step = [&](const Progress& progress) { return record_progress(index, run, progress); };
  const auto must_retry_alone = [&] {
    const std::optional<CapacityError>& error = run->get_outcome().error;
    return !is_exclusive && error && error->kind == CapacityKind::kMemory;
  };
  if (run->propagate_operator(before_step) && !must_retry_alone()) run->replay_to_refusal(before_step);
  if (series_state != nullptr && !run->get_outcome().error) *series_state = run->save_series_state();
  finish_run(index, must_retry_alone() ? std::nullopt : std::optional(run->get_outcome()));
  if (run_count_ == 1) single_run_ = std::move(run);
}

uint32_t LocalRunner::record_progress(size_t index, const std::shared_ptr<LocalRun>& run, const Progress& progress) {
  const std::scoped_lock lock(mutex_);
  // The levels of a run with `accuracy` differ widely in cost, so its layers are those of one level, in proportion to
  // time.
  if (!progress.completed_fraction || progress.step_index == 0 || run_layer_count_ == 0)
    run_layer_count_ =
        std::max(run_layer_count_, progress.layer_count - (progress.completed_fraction ? progress.layer : 0));
  const uint64_t layer =
      progress.completed_fraction
          ? static_cast<uint64_t>(*progress.completed_fraction * static_cast<double>(run_layer_count_))
          : progress.layer;
  active_runs_[index] = {layer, progress.term_count, progress.stored_term_count, progress.next_term_budget, run};
  report_progress();
  return divide_threads(index);
}

// Each run has one thread. The other threads are divided in proportion to the term counts.
uint32_t LocalRunner::divide_threads(size_t index) {
  const size_t queued_run_count = run_count_ - next_run_;
  const size_t run_count = std::clamp(concurrency_limit_, active_runs_.size(), active_runs_.size() + queued_run_count);
  uint64_t total_term_count = 0;
  for (const auto& [run_index, run] : active_runs_) total_term_count += run.stored_term_count + 1;
  uint32_t own_count = 1;
  for (const auto& [run_index, active_run] : active_runs_) {
    const uint32_t count =
        1 + (options_.thread_count - run_count) * (active_run.stored_term_count + 1) / total_term_count;
    if (run_index == index) own_count = count;
    if (const std::shared_ptr<LocalRun> run = active_run.run.lock()) run->set_thread_count(count);
  }
  return own_count;
}

void LocalRunner::finish_run(size_t index, std::optional<RunOutcome> outcome) {
  const std::scoped_lock lock(mutex_);
  if (outcome) {
    is_refused_ = is_refused_ || outcome->error;
    if (options_.store_outcome) {
      options_.store_outcome(index, *outcome);
    } else {
      outcome_.runs[index] = std::move(outcome);
    }
    ++finished_run_count_;
  } else {
    deferred_runs_.push_back(index);
    concurrency_limit_ = std::min(concurrency_limit_, (active_runs_.size() + 1) / 2);
  }
  active_runs_.erase(index);
  divide_threads(index);
  report_progress();
}

void LocalRunner::report_progress() {
  if (!options_.report_progress) return;
  JobProgress progress = {.layer = finished_run_count_ * run_layer_count_,
                          .layer_count = run_count_ * run_layer_count_,
                          .finished_run_count = finished_run_count_,
                          .run_count = run_count_};
  for (const auto& [index, run] : active_runs_) {
    progress.layer += run.layer;
    progress.term_count += run.term_count;
    progress.term_budget = std::max(progress.term_budget, run.term_budget);
  }
  options_.report_progress(progress);
}

}  // namespace paulimesh
