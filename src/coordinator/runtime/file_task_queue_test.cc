#include "coordinator/runtime/file_task_queue.h"

#include <gmock/gmock.h>

namespace paulimesh {
namespace {

class FileTaskQueueTest : public testing::Test {
 protected:
  void add_tasks(size_t task_count, const std::string& worker_name) {
    for (size_t index = 0; index < task_count; ++index) queue.add_task({.source_workers = {worker_name}});
  }

  // Returns the workers from which the tasks that start at `now` read.
  std::vector<std::string> start_tasks() {
    std::vector<std::string> worker_names;
    while (const auto started = queue.start_next_task(now)) {
      queue.record_transfer(started->id, worker_names.emplace_back(*started->task.source_workers.begin()), now);
      task_ids.push_back(started->id);
    }
    return worker_names;
  }

  FileTaskQueue queue;
  FileTaskQueue::Clock::time_point now;
  std::vector<uint64_t> task_ids;
};

TEST_F(FileTaskQueueTest, TasksPassThoseThatWaitForASlowWorker) {
  add_tasks(40, "slow");
  add_tasks(1, "fast");
  EXPECT_THAT(start_tasks(), testing::ElementsAre("slow", "slow", "slow", "slow"));
  now += FileTaskQueue::kDelayDuration;
  EXPECT_THAT(start_tasks(), testing::ElementsAre("fast"));
  for (const size_t index : {0, 1, 4}) queue.end_task(task_ids[index]);
  EXPECT_THAT(start_tasks(), testing::IsEmpty());
  queue.end_task(task_ids[2]);
  EXPECT_THAT(start_tasks(), testing::ElementsAre("slow", "slow", "slow", "slow"));
}

TEST_F(FileTaskQueueTest, SeveralSlowWorkersLeaveThreadsToTheOthers) {
  for (int index = 0; index < 40; ++index) add_tasks(1, std::to_string(index % 4));
  for (int second = 0; second < 10; ++second, now += std::chrono::seconds(1)) start_tasks();
  ASSERT_EQ(task_ids.size(), FileTaskQueue::kMaxTaskCount);
  add_tasks(1, "fast");
  queue.end_task(task_ids[0]);
  EXPECT_THAT(start_tasks(), testing::ElementsAre("fast"));
  queue.end_task(task_ids.back());
  queue.end_task(task_ids[1]);
  EXPECT_THAT(start_tasks(), testing::IsEmpty());
  queue.end_task(task_ids[2]);
  EXPECT_THAT(start_tasks(), testing::ElementsAre("0"));
}

TEST_F(FileTaskQueueTest, DelayedTasksOnManyWorkersStayWithinTheLimit) {
  for (int index = 0; index < 20; ++index) add_tasks(1, std::to_string(index));
  for (int second = 0; second < 5; ++second, now += FileTaskQueue::kDelayDuration) start_tasks();
  EXPECT_EQ(task_ids.size(), FileTaskQueue::kMaxTaskCount);
  queue.end_task(task_ids.front());
  EXPECT_THAT(start_tasks(), testing::ElementsAre("8"));
}

}  // namespace
}  // namespace paulimesh
