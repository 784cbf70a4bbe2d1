#include "accuracy/budget/task_balancer.h"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <deque>
#include <functional>
#include <numeric>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "reference/memory_network.h"

namespace paulimesh {
namespace {

// Each task has one batch. Counts the completions of each, in which a reply counts for its request.
class CountingTasks final : public MovableTasks {
 public:
  // Each local batch first calls `before_local_run`.
  CountingTasks(size_t task_count, uint64_t batch_cost, std::function<void()> before_local_run)
      : completion_counts_(task_count), batch_cost_(batch_cost), before_local_run_(std::move(before_local_run)) {}

  MovableBatches run_task(size_t task_index, uint32_t /*thread_index*/) override {
    MovableBatches batches;
    batches.push_back(std::make_unique<CountingBatch>(*this, task_index));
    return batches;
  }
  std::string run_request(std::string_view request, uint32_t /*thread_index*/) override {
    ++request_count_;
    return std::string(request);
  }

  [[nodiscard]] std::vector<int> list_completion_counts() const {
    return {completion_counts_.begin(), completion_counts_.end()};
  }
  [[nodiscard]] int get_request_count() const { return request_count_; }

 private:
  class CountingBatch final : public MovableBatch {
   public:
    CountingBatch(CountingTasks& tasks, size_t index) : tasks_(tasks), index_(index) {}

    [[nodiscard]] uint64_t get_cost() const override { return tasks_.batch_cost_; }
    [[nodiscard]] size_t get_item_count() const override { return tasks_.completion_counts_.size() - index_; }
    void run_locally(uint32_t /*thread_index*/) override {
      tasks_.before_local_run_();
      ++tasks_.completion_counts_.at(index_);
    }
    [[nodiscard]] std::string make_request() const override { return std::to_string(index_); }
    void apply_reply(std::string_view reply, uint32_t /*thread_index*/) override {
      EXPECT_EQ(reply, make_request());
      ++tasks_.completion_counts_.at(index_);
    }

   private:
    CountingTasks& tasks_;
    size_t index_;
  };

  std::vector<std::atomic<int>> completion_counts_;
  uint64_t batch_cost_;
  std::function<void()> before_local_run_;
  std::atomic<int> request_count_ = 0;
};

struct WorkerSetup {
  size_t task_count = 0;
  uint32_t thread_count = 1;
  // Of each local batch, until a worker has run a request.
  std::chrono::microseconds delay{};
};

// Checks that each task completes once, and returns the number of requests that each worker has run.
std::vector<int> balance_tasks(const std::vector<WorkerSetup>& setups, uint64_t batch_cost) {
  const auto worker_count = static_cast<uint32_t>(setups.size());
  MemoryNetwork network(worker_count, {}, {});
  const SymmetryGroup group;
  const OrbitMap orbits(group, Algebra::kMajorana, 2);
  const matrix::OrbitHasher hasher(orbits);
  std::deque<CountingTasks> tasks;
  for (const WorkerSetup& setup : setups) {
    tasks.emplace_back(setup.task_count, batch_cost, [&] {
      if (std::ranges::none_of(tasks, &CountingTasks::get_request_count)) std::this_thread::sleep_for(setup.delay);
    });
  }
  const auto errors = network.run_workers([&](uint32_t rank) {
    MemoryBudget budget;
    ThreadPool pool;
    pool.set_thread_count(setups[rank].thread_count);
    WorkerGroup workers(&network.get_communicator(rank));
    run_balanced_tasks({hasher, pool, budget, workers}, setups[rank].task_count, tasks[rank]);
    EXPECT_THAT(tasks[rank].list_completion_counts(), testing::Each(1));
    EXPECT_EQ(budget.get_used_bytes(), 0);
    // A message that the scheduler has left would be taken for one of these.
    std::vector<std::string> messages(worker_count, "next");
    uint32_t maximum = 0;
    workers.exchange_messages(messages, maximum);
    EXPECT_THAT(messages, testing::Each("next"));
  });
  EXPECT_THAT(errors, testing::Each(std::exception_ptr()));
  std::vector<int> request_counts;
  request_counts.reserve(worker_count);
  for (const CountingTasks& worker_tasks : tasks) request_counts.push_back(worker_tasks.get_request_count());
  return request_counts;
}

// A worker with 2,000 such batches ends only after a steal, in practice.
constexpr std::chrono::milliseconds kLongDelay(20);

TEST(TaskBalancerTest, IdleWorkerStealsFromSlowWorker) {
  EXPECT_THAT(balance_tasks({{2000, 2, kLongDelay}, {0, 3}}, MovableTasks::kBatchCost),
              testing::ElementsAre(0, testing::Gt(0)));
}

TEST(TaskBalancerTest, CheapTasksStay) {
  EXPECT_THAT(balance_tasks({{400, 2}, {0, 1}}, 1000), testing::ElementsAre(0, 0));
}

TEST(TaskBalancerTest, SingleWorkerRunsItsBatches) {
  EXPECT_THAT(balance_tasks({{400, 2}}, MovableTasks::kBatchCost), testing::ElementsAre(0));
}

TEST(TaskBalancerTest, EachTaskCompletesOnceWithSeveralVictims) {
  for (const uint64_t batch_cost : {MovableTasks::kBatchCost, 10 * MovableTasks::kBatchCost}) {
    const std::vector<int> request_counts =
        balance_tasks({{9000, 2, kLongDelay}, {0, 1}, {7000, 1, kLongDelay}, {3, 3}}, batch_cost);
    EXPECT_GT(std::reduce(request_counts.begin(), request_counts.end()), 0);
  }
}

TEST(TaskBalancerTest, WorkersOfLargeGroupStealOnlyInTheirRowAndColumn) {
  constexpr size_t kWidth = 5;
  std::vector<WorkerSetup> setups(18);
  setups[16] = {2000, 1, kLongDelay};
  const std::vector<int> request_counts = balance_tasks(setups, MovableTasks::kBatchCost);
  EXPECT_GT(std::reduce(request_counts.begin(), request_counts.end()), 0);
  for (size_t rank = 0; rank < setups.size(); ++rank)
    EXPECT_TRUE(request_counts[rank] == 0 || rank / kWidth == 16 / kWidth || rank % kWidth == 16 % kWidth) << rank;
}

}  // namespace
}  // namespace paulimesh
