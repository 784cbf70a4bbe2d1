#include "base/thread_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <chrono>

namespace paulimesh {
namespace {

TEST(ThreadPoolTest, TasksThatProveLongRunOnceEachAndOnSeveralThreads) {
  ThreadPool pool;
  pool.set_thread_count(4);
  pool.set_expects_short_tasks(true);
  std::vector<int> run_counts(16);
  std::atomic<bool> has_used_other_thread = false;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(30);
  pool.run_tasks(run_counts.size(), [&](size_t index, uint32_t thread_index) {
    ++run_counts[index];
    if (thread_index != 0) has_used_other_thread = true;
    if (index < 2) return std::this_thread::sleep_for(std::chrono::milliseconds(2));
    while (!has_used_other_thread && std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
  });
  EXPECT_TRUE(has_used_other_thread);
  pool.run_tasks(run_counts.size(), [&](size_t index, uint32_t) { ++run_counts[index]; });
  EXPECT_THAT(run_counts, testing::Each(2));
}

TEST(ThreadPoolTest, CancellationSkipsTheRemainingRanges) {
  ThreadPool pool;
  std::atomic<bool> cancelled = false;
  pool.set_cancellation_flag(&cancelled);
  size_t range_count = 0;
  const auto cancel_run = [&](size_t, size_t, uint32_t) {
    ++range_count;
    cancelled = true;
  };
  EXPECT_THROW(pool.run_ranges(100, 1, cancel_run), Interrupted);
  EXPECT_THROW(pool.run_tasks(1, [&](size_t, uint32_t) { ++range_count; }), Interrupted);
  EXPECT_EQ(range_count, 1);
}

}  // namespace
}  // namespace paulimesh
