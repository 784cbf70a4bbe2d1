#include "base/thread_pool.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include "base/heap_meter.h"
#include "base/resident_memory.h"
#include "base/thread_start.h"

namespace paulimesh {
namespace {

constexpr auto kSpinTimeout = std::chrono::microseconds(300);
// While other threads finish their tasks. The next tasks usually follow at once, and waking a thread would delay them.
constexpr auto kBusySpinTimeout = std::chrono::milliseconds(2);
constexpr auto kThreadStartTime = std::chrono::microseconds(100);
constexpr size_t kRangesPerThread = 8;

// Polls `condition` for at most `timeout`, and yields the core between bursts in case another thread needs it.
template <typename Condition>
bool spin_until(const Condition& condition, std::chrono::microseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  do {
    for (int attempt = 0; attempt < 64; ++attempt) {
      if (condition()) return true;
      __builtin_ia32_pause();
    }
    std::this_thread::yield();
  } while (std::chrono::steady_clock::now() < deadline);
  return false;
}

}  // namespace

ThreadPool::~ThreadPool() { stop_threads(); }

void ThreadPool::set_thread_count(uint32_t thread_count) {
  thread_count_ = std::max(thread_count, 1U);
  if (threads_.size() >= thread_count_) stop_threads();
}

void ThreadPool::stop_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  work_available_.notify_all();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
  is_stopping_ = false;
}

void ThreadPool::run_tasks(size_t task_count, const Task& task) {
  check_cancellation(cancelled_);
  size_t useful_thread_count = std::min<size_t>(task_count, thread_count_);
  size_t finished_count = 0;
  if (expects_short_tasks_ && useful_thread_count > 1) {
    task(finished_count++, 0);  // Not timed, since it may allocate memory or take the work of all others.
    const auto start_time = std::chrono::steady_clock::now();
    std::chrono::duration<double> elapsed{};
    for (; finished_count < task_count && elapsed < kThreadStartTime; ++finished_count) {
      task(finished_count, 0);
      elapsed = std::chrono::steady_clock::now() - start_time;
    }
    // The caller starts threads one after another, so n threads take n start times and 1/n of the remaining time.
    const size_t remaining_count = task_count - finished_count;
    const double best_count = std::sqrt(elapsed / (finished_count - 1) * remaining_count / kThreadStartTime);
    useful_thread_count = std::min({useful_thread_count, remaining_count, static_cast<size_t>(best_count)});
  }
  if (useful_thread_count <= 1) {
    for (size_t index = finished_count; index < task_count; ++index) task(index, 0);
    return;
  }
  while (threads_.size() + 1 < useful_thread_count) {
    threads_.reserve(useful_thread_count);
    threads_.push_back(
        start_attempt_thread([this, thread_index = threads_.size() + 1, margin_flag = get_resident_margin_flag()] {
          set_resident_margin_flag(margin_flag);
          run_thread(static_cast<uint32_t>(thread_index));
        }));
  }
  task_ = &task;
  task_count_ = static_cast<int64_t>(task_count);
  unfinished_count_ = static_cast<int64_t>(task_count - finished_count);
  unclaimed_count_ = static_cast<int64_t>(task_count - finished_count);
  if (const size_t awake_count = threads_.size() + 1 - sleeping_count_; awake_count < useful_thread_count) {
    { const std::lock_guard lock(mutex_); }
    if (useful_thread_count > threads_.size()) {
      work_available_.notify_all();
    } else {
      for (size_t count = awake_count; count < useful_thread_count; ++count) work_available_.notify_one();
    }
  }
  claim_tasks(0);
  const auto is_finished = [&] { return unfinished_count_ == 0; };
  if (!spin_until(is_finished, kBusySpinTimeout)) {
    std::unique_lock lock(mutex_);
    work_finished_.wait(lock, is_finished);
  }
  if (has_failed_) {
    has_failed_ = false;
    std::rethrow_exception(std::exchange(exception_, nullptr));
  }
}

void ThreadPool::run_ranges(size_t item_count, size_t min_range_size, const RangeTask& task) {
  if (item_count == 0) return;
  const size_t range_count = std::clamp<size_t>(item_count / min_range_size, 1, thread_count_ * kRangesPerThread);
  run_tasks(range_count, [&](size_t index, uint32_t thread_index) {
    check_cancellation(cancelled_);
    task(item_count * index / range_count, item_count * (index + 1) / range_count, thread_index);
  });
}

void ThreadPool::claim_tasks(uint32_t thread_index) {
  int64_t finished_count = 0;
  // A positive result is a claim, and run_tasks cannot return or replace `task_` while a claim is unfinished.
  for (int64_t remaining = 0; (remaining = unclaimed_count_.fetch_sub(1)) > 0; ++finished_count) {
    if (has_failed_) continue;
    try {
      const ResidentCheckScope resident_check;
      (*task_)(task_count_ - remaining, thread_index);
    } catch (...) {
      if (!has_failed_.exchange(true)) exception_ = std::current_exception();
    }
  }
  if (finished_count > 0 && unfinished_count_.fetch_sub(finished_count) == finished_count && thread_index != 0) {
    { const std::lock_guard lock(mutex_); }
    work_finished_.notify_one();
  }
}

void ThreadPool::run_thread(uint32_t thread_index) {
  const auto has_work = [&] { return unclaimed_count_ > 0 || is_stopping_; };
  while (!is_stopping_) {
    claim_tasks(thread_index);
    spin_until([&] { return unfinished_count_ == 0 || has_work(); }, kBusySpinTimeout);
    if (spin_until(has_work, kSpinTimeout)) continue;
    std::unique_lock lock(mutex_);
    ++sleeping_count_;
    work_available_.wait(lock, has_work);
    --sleeping_count_;
  }
}

}  // namespace paulimesh
