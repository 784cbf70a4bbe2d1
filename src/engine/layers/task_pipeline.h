#pragma once

#include <condition_variable>
#include <cstddef>
#include <exception>
#include <functional>
#include <mutex>
#include <vector>

#include "base/thread_pool.h"

namespace paulimesh::layers {

// Runs indexed tasks in ascending order, as far as a driver on the calling thread has released them. So that thread can
// exchange messages while the pool's other threads compute. The driver may not use the pool itself.
class TaskPipeline {
 public:
  TaskPipeline(ThreadPool& pool, size_t task_count, ThreadPool::Task task);

  // Calls `drive` once, and returns when it and all released tasks have ended. After an exception of either, the
  // remaining tasks are skipped and it is rethrown.
  void run_driver(const std::function<void()>& drive);

  // Only the driver calls the following functions.
  // Lets the tasks before `end_index` start.
  void release_tasks(size_t end_index);
  // Runs one released task, and returns false if all have started.
  bool run_next_task();
  // Returns when the released tasks before `end_index` have ended. Meanwhile it may also run later ones.
  void finish_tasks(size_t end_index);

 private:
  // `lock` holds the mutex before and after the call.
  bool try_task(std::unique_lock<std::mutex>& lock, uint32_t thread_index);
  void serve_tasks(uint32_t thread_index);
  void close_pipeline(const std::exception_ptr& exception);

  ThreadPool& pool_;
  const ThreadPool::Task task_;
  std::mutex mutex_;  // Guards the following members.
  std::condition_variable task_released_;
  std::condition_variable task_finished_;
  std::vector<bool> is_finished_;  // By task.
  size_t finished_count_ = 0;      // Of the tasks before the first unfinished one.
  size_t started_count_ = 0;
  size_t released_count_ = 0;
  bool is_closed_ = false;
  std::exception_ptr exception_;
};

}  // namespace paulimesh::layers
