#include "base/task_pool.h"

#include <array>
#include <atomic>
#include <future>
#include <system_error>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(TaskPoolTest, ThrowsIfALaterThreadCannotBeCreated) {
  size_t call_count = 0;
  const auto start_thread = [&](TaskPool::Task body) {
    if (++call_count == 3) throw std::system_error(EAGAIN, std::generic_category());
    return std::jthread(std::move(body));
  };
  EXPECT_THROW(TaskPool(4, start_thread), std::system_error);
  EXPECT_EQ(call_count, 3);
}

TEST(TaskPoolTest, RunsATaskOnEachThreadConcurrently) {
  constexpr int kThreadCount = 3;
  std::array<std::promise<void>, kThreadCount> task_starts;
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  std::atomic<int> finished_count = 0;
  {
    TaskPool pool(kThreadCount);
    for (std::promise<void>& task_start : task_starts) {
      const std::future<void> started = task_start.get_future();
      pool.post_task([&task_start, &finished_count, released] {
        task_start.set_value();
        released.wait();
        ++finished_count;
      });
      started.wait();
    }
    release.set_value();
  }
  EXPECT_EQ(finished_count, kThreadCount);
}

TEST(TaskPoolTest, StartsTasksInTheOrderOfSubmission) {
  std::vector<int> indices;
  std::promise<void> last_task;
  const std::future<void> finished = last_task.get_future();
  TaskPool pool(1);
  for (int index = 0; index < 3; ++index) pool.post_task([&, index] { indices.push_back(index); });
  pool.post_task([&] { last_task.set_value(); });
  finished.wait();
  EXPECT_EQ(indices, (std::vector{0, 1, 2}));
}

}  // namespace
}  // namespace paulimesh
