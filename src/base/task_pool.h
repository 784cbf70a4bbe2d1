#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace paulimesh {

// Runs independent tasks on a fixed number of threads, in the order of their submission. Thread-safe.
// It replaces boost::asio::thread_pool, whose constructor deadlocks if any thread but the first cannot be created.
class TaskPool {
 public:
  using Task = std::function<void()>;
  using ThreadFactory = std::function<std::jthread(Task)>;

  // Throws what `start_thread` throws, by default std::system_error.
  explicit TaskPool(
      size_t thread_count, const ThreadFactory& start_thread = [](Task body) { return std::jthread(std::move(body)); });
  // Waits for the running tasks, and discards the queued ones.
  ~TaskPool() { request_stop(); }
  TaskPool(const TaskPool&) = delete;
  TaskPool& operator=(const TaskPool&) = delete;

  // `task` must not throw.
  void post_task(Task task);

 private:
  // Returns an empty task once the pool is stopping.
  Task wait_for_task();
  void request_stop();

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<Task> tasks_;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;  // Declared last, so that they are joined first.
};

}  // namespace paulimesh
