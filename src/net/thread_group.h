#pragma once

#include <chrono>
#include <future>
#include <list>

namespace paulimesh {

// Runs each task on its own thread, so that an idle worker has none. The destructor waits for the tasks.
// Not thread-safe.
class ThreadGroup {
 public:
  template <typename Task>
  void start_task(Task task) {
    count_running_tasks();
    tasks_.push_back(std::async(std::launch::async, std::move(task)));
  }

  size_t count_running_tasks() {
    std::erase_if(tasks_, [](const std::future<void>& task) {
      return task.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    return tasks_.size();
  }

 private:
  std::list<std::future<void>> tasks_;
};

}  // namespace paulimesh
