#include "base/task_pool.h"

namespace paulimesh {

TaskPool::TaskPool(size_t thread_count, const ThreadFactory& start_thread) {
  threads_.reserve(thread_count);
  try {
    while (threads_.size() < thread_count) {
      threads_.push_back(start_thread([this] {
        while (const Task task = wait_for_task()) task();
      }));
    }
  } catch (...) {
    request_stop();
    throw;
  }
}

void TaskPool::post_task(Task task) {
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  changed_.notify_one();
}

TaskPool::Task TaskPool::wait_for_task() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return is_stopping_ || !tasks_.empty(); });
  if (is_stopping_) return nullptr;
  Task task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

void TaskPool::request_stop() {
  const std::scoped_lock lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
}

}  // namespace paulimesh
