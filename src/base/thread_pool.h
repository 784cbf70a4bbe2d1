#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "base/cancellation.h"

namespace paulimesh {

// Runs indexed tasks on the calling thread and on threads that are started when there is work for them.
// Tasks are claimed one at a time, so a descheduled thread delays only the task that it holds.
class ThreadPool {
 public:
  using Task = std::function<void(size_t task_index, uint32_t thread_index)>;
  using RangeTask = std::function<void(size_t begin, size_t end, uint32_t thread_index)>;

  ThreadPool() = default;
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool();

  void set_thread_count(uint32_t thread_count);
  [[nodiscard]] uint32_t get_thread_count() const { return thread_count_; }
  // While set, the caller runs tasks alone, and other threads join only if the time of the first ones justifies waking
  // them. No task may then wait for another. See journal/small-inputs.md.
  void set_expects_short_tasks(bool expects_short_tasks) { expects_short_tasks_ = expects_short_tasks; }
  // Once `*cancelled` is true, run_tasks throws Interrupted instead of starting, and so does each range of run_ranges.
  void set_cancellation_flag(const std::atomic<bool>* cancelled) { cancelled_ = cancelled; }
  [[nodiscard]] const std::atomic<bool>* get_cancellation_flag() const { return cancelled_; }

  // Returns when all tasks have ended. After an exception the remaining tasks are skipped and it is rethrown.
  void run_tasks(size_t task_count, const Task& task);
  // Splits [0, item_count) into ranges of at least `min_range_size` items, several for each thread.
  void run_ranges(size_t item_count, size_t min_range_size, const RangeTask& task);

 private:
  void claim_tasks(uint32_t thread_index);
  void run_thread(uint32_t thread_index);
  void stop_threads();

  uint32_t thread_count_ = 1;
  bool expects_short_tasks_ = false;
  const std::atomic<bool>* cancelled_ = nullptr;
  std::vector<std::thread> threads_;
  const Task* task_ = nullptr;
  int64_t task_count_ = 0;
  alignas(64) std::atomic<int64_t> unclaimed_count_ = 0;
  alignas(64) std::atomic<int64_t> unfinished_count_ = 0;
  alignas(64) std::atomic<bool> has_failed_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<uint32_t> sleeping_count_ = 0;
  std::mutex mutex_;
  std::condition_variable work_available_;
  std::condition_variable work_finished_;
  std::exception_ptr exception_;
};

}  // namespace paulimesh
