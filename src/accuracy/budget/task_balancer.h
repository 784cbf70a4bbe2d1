#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "engine/matrix/matrix_context.h"

namespace paulimesh {

// In estimated nanoseconds of one thread.
struct TaskCost {
  uint64_t total = 0;
  uint64_t movable = 0;  // The part that export_task leaves to another worker.
};

// One worker's independent tasks. No result may depend on where a task runs. All methods are called concurrently.
class MovableTasks {
 public:
  // Exactly one of these two is called for each task. The second runs what is not movable, and returns the rest.
  virtual void run_task(size_t task_index, uint32_t thread_index) = 0;
  virtual std::string export_task(size_t task_index, uint32_t thread_index) = 0;
  // Runs a nonempty result of another worker's export_task. That worker gets the reply, unless it is empty.
  virtual std::string run_request(std::string_view request, uint32_t thread_index) = 0;
  virtual void import_reply(std::string_view reply) = 0;

 protected:
  ~MovableTasks() = default;
};

// Runs the tasks of all workers so that they finish together, whatever their loads and speeds.
//
// In each round, the workers compare their remaining times, export a part of their surplus and then compute until a
// common deadline. A worker that waits for a message runs its own tasks.
class TaskBalancer {
 public:
  explicit TaskBalancer(const matrix::MatrixContext& context) : context_(context) {}

  // Collective. `costs` has an element for each task.
  void run_tasks(std::span<const TaskCost> costs, MovableTasks& tasks);

 private:
  class Run;

  // The recent work of this worker, and the sum of its threads' times for it.
  struct History {
    double cost = 0;
    double thread_seconds = 0;
  };

  matrix::MatrixContext context_;
  History history_;
};

}  // namespace paulimesh
