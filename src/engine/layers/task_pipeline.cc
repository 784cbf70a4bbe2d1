#include "engine/layers/task_pipeline.h"

#include <utility>

namespace paulimesh::layers {

TaskPipeline::TaskPipeline(ThreadPool& pool, size_t task_count, ThreadPool::Task task)
    : pool_(pool), task_(std::move(task)), is_finished_(task_count) {}

void TaskPipeline::run_driver(const std::function<void()>& drive) {
  bool has_driven = false;
  // No other thread returns before the driver has started, so each claims at most one of the pool's tasks until then.
  pool_.run_tasks(pool_.get_thread_count(), [&](size_t /*index*/, uint32_t thread_index) {
    if (thread_index != 0) return serve_tasks(thread_index);
    if (std::exchange(has_driven, true)) return;
    try {
      drive();
      finish_tasks(released_count_);
      close_pipeline(nullptr);
    } catch (...) {
      close_pipeline(std::current_exception());
    }
  });
  if (exception_) std::rethrow_exception(exception_);
}

void TaskPipeline::release_tasks(size_t end_index) {
  {
    const std::lock_guard lock(mutex_);
    released_count_ = end_index;
  }
  task_released_.notify_all();
}

bool TaskPipeline::run_next_task() {
  std::unique_lock lock(mutex_);
  return try_task(lock, 0);
}

void TaskPipeline::finish_tasks(size_t end_index) {
  std::unique_lock lock(mutex_);
  while (finished_count_ < end_index && !is_closed_) {
    if (!try_task(lock, 0)) task_finished_.wait(lock, [&] { return finished_count_ >= end_index || is_closed_; });
  }
  if (exception_) std::rethrow_exception(exception_);
}

bool TaskPipeline::try_task(std::unique_lock<std::mutex>& lock, uint32_t thread_index) {
  if (is_closed_ || started_count_ == released_count_) return false;
  const size_t index = started_count_++;
  lock.unlock();
  try {
    task_(index, thread_index);
  } catch (...) {
    close_pipeline(std::current_exception());
  }
  lock.lock();
  is_finished_[index] = true;
  while (finished_count_ < started_count_ && is_finished_[finished_count_]) ++finished_count_;
  if (finished_count_ > index) task_finished_.notify_one();
  return true;
}

void TaskPipeline::serve_tasks(uint32_t thread_index) {
  std::unique_lock lock(mutex_);
  while (!is_closed_ && (started_count_ < is_finished_.size() || released_count_ == 0)) {
    if (!try_task(lock, thread_index)) task_released_.wait(lock);
  }
}

void TaskPipeline::close_pipeline(const std::exception_ptr& exception) {
  {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    if (!exception_) exception_ = exception;
  }
  task_released_.notify_all();
  task_finished_.notify_one();
}

}  // namespace paulimesh::layers
