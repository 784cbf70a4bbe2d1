#include "engine/layers/task_pipeline.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <stdexcept>
#include <thread>
#include <vector>

namespace paulimesh::layers {
namespace {

class TaskPipelineTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr size_t kPipelineTaskCount = 100;

  TaskPipelineTest() { pool_.set_thread_count(GetParam()); }

  ThreadPool pool_;
};

TEST_P(TaskPipelineTest, RunsEachReleasedTaskOnceAndNoOther) {
  std::vector<int> call_counts(kPipelineTaskCount);
  TaskPipeline pipeline(pool_, kPipelineTaskCount, [&](size_t index, uint32_t) { ++call_counts[index]; });
  const std::thread::id caller_id = std::this_thread::get_id();
  pipeline.run_driver([&] {
    EXPECT_EQ(std::this_thread::get_id(), caller_id);
    EXPECT_FALSE(pipeline.run_next_task());
    pipeline.release_tasks(40);
    pipeline.finish_tasks(10);
    EXPECT_EQ(std::count(call_counts.begin(), call_counts.begin() + 10, 1), 10);
    EXPECT_EQ(std::count(call_counts.begin() + 40, call_counts.end(), 0), 60);
    pipeline.release_tasks(70);
  });
  for (size_t index = 0; index < kPipelineTaskCount; ++index) EXPECT_EQ(call_counts[index], index < 70 ? 1 : 0);
}

TEST_P(TaskPipelineTest, RethrowsExceptionOfTask) {
  TaskPipeline pipeline(pool_, kPipelineTaskCount, [](size_t index, uint32_t) {
    if (index == 5) throw std::range_error("task");
  });
  bool has_passed_task = false;
  const auto drive = [&] {
    pipeline.release_tasks(kPipelineTaskCount);
    pipeline.finish_tasks(6);
    has_passed_task = true;
  };
  EXPECT_THROW(pipeline.run_driver(drive), std::range_error);
  EXPECT_FALSE(has_passed_task);
}

TEST_P(TaskPipelineTest, RethrowsExceptionOfDriverAfterRunningTasks) {
  std::atomic<int> running_count = 0;
  TaskPipeline pipeline(pool_, kPipelineTaskCount, [&](size_t, uint32_t) {
    ++running_count;
    std::this_thread::yield();
    --running_count;
  });
  const auto drive = [&] {
    pipeline.release_tasks(kPipelineTaskCount / 2);
    throw std::range_error("driver");
  };
  EXPECT_THROW(pipeline.run_driver(drive), std::range_error);
  EXPECT_EQ(running_count, 0);
}

INSTANTIATE_TEST_SUITE_P(ThreadCounts, TaskPipelineTest, testing::Values(1, 2, 7));

}  // namespace
}  // namespace paulimesh::layers
