#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "engine/matrix/matrix_context.h"

namespace paulimesh {

// Work that any worker can compute. Either run_locally is called, or make_request and then apply_reply.
class MovableBatch {
 public:
  virtual ~MovableBatch() = default;

  // In estimated nanoseconds of one thread.
  [[nodiscard]] virtual uint64_t get_cost() const = 0;
  // The size of the request and of the reply is proportional to this positive count.
  [[nodiscard]] virtual size_t get_item_count() const = 0;
  virtual void run_locally(uint32_t thread_index) = 0;
  [[nodiscard]] virtual std::string make_request() const = 0;
  virtual void apply_reply(std::string_view reply, uint32_t thread_index) = 0;
};

using MovableBatches = std::vector<std::unique_ptr<MovableBatch>>;

// One worker's independent tasks. No result may depend on where a batch runs. All methods are called concurrently.
class MovableTasks {
 public:
  // The cost that a batch should have. It bounds the time in which a worker answers no message.
  static constexpr uint64_t kBatchCost = 1'500'000;

  // Runs the part of the task that is not movable, and returns the rest.
  virtual MovableBatches run_task(size_t task_index, uint32_t thread_index) = 0;
  // Returns the reply to a request of another worker's batch.
  virtual std::string run_request(std::string_view request, uint32_t thread_index) = 0;

 protected:
  ~MovableTasks() = default;
};

// Collective. Runs the tasks of all workers with work stealing, so that they finish together whatever their loads and
// speeds. journal/evaluation-stealing.md has the measurements.
void run_balanced_tasks(const matrix::MatrixContext& context, size_t task_count, MovableTasks& tasks);

}  // namespace paulimesh
