#include "accuracy/budget/task_balancer.h"

#include <atomic>
#include <numeric>
#include <thread>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "reference/memory_network.h"

namespace paulimesh {
namespace {

// Counts the completions of each task, in which a reply counts for its request.
class CountingTasks final : public MovableTasks {
 public:
  explicit CountingTasks(size_t task_count) : completion_counts_(task_count) {}

  void run_task(size_t task_index, uint32_t /*thread_index*/) override { ++completion_counts_.at(task_index); }
  std::string export_task(size_t task_index, uint32_t /*thread_index*/) override { return std::to_string(task_index); }
  std::string run_request(std::string_view request, uint32_t /*thread_index*/) override {
    ++request_count_;
    return std::string(request);
  }
  void import_reply(std::string_view reply) override { ++completion_counts_.at(std::stoul(std::string(reply))); }

  [[nodiscard]] std::vector<int> list_completion_counts() const {
    return {completion_counts_.begin(), completion_counts_.end()};
  }
  [[nodiscard]] int get_request_count() const { return request_count_; }

 private:
  std::vector<std::atomic<int>> completion_counts_;
  std::atomic<int> request_count_ = 0;
};

struct WorkerSetup {
  size_t task_count = 0;
  uint32_t thread_count = 1;
};

// Checks that each task completes once, and returns the number of requests that each worker has run.
std::vector<int> balance_tasks(const std::vector<WorkerSetup>& setups, TaskCost cost) {
  const auto worker_count = static_cast<uint32_t>(setups.size());
  MemoryNetwork network(worker_count, {}, {});
  const SymmetryGroup group;
  const OrbitMap orbits(group, Algebra::kMajorana, 2);
  const matrix::OrbitHasher hasher(orbits);
  std::vector<int> request_counts(worker_count);
  const auto errors = network.run_workers([&](uint32_t rank) {
    MemoryBudget budget;
    ThreadPool pool;
    pool.set_thread_count(setups[rank].thread_count);
    WorkerGroup workers(&network.get_communicator(rank));
    // Otherwise rank 0 could run its tasks while it waits for the loads of the others.
    for (uint32_t peer = 1; rank == 0 && peer < worker_count; ++peer) {
      while (!workers.has_message(peer)) std::this_thread::yield();
    }
    CountingTasks tasks(setups[rank].task_count);
    TaskBalancer({hasher, pool, budget, workers}).run_tasks(std::vector(setups[rank].task_count, cost), tasks);
    EXPECT_THAT(tasks.list_completion_counts(), testing::Each(1));
    request_counts[rank] = tasks.get_request_count();
  });
  EXPECT_THAT(errors, testing::Each(std::exception_ptr()));
  return request_counts;
}

TEST(TaskBalancerTest, TasksMoveInProportionToTheThreads) {
  EXPECT_THAT(balance_tasks({{400, 1}, {0, 1}, {0, 2}}, {1'000'000, 1'000'000}),
              testing::ElementsAre(0, testing::AllOf(testing::Ge(99), testing::Le(101)),
                                   testing::AllOf(testing::Ge(199), testing::Le(201))));
}

TEST(TaskBalancerTest, CheapTasksStay) {
  EXPECT_THAT(balance_tasks({{400, 2}, {0, 1}}, {1000, 1000}), testing::ElementsAre(0, 0));
}

TEST(TaskBalancerTest, EachTaskCompletesOnceInSeveralRounds) {
  const std::vector<int> request_counts =
      balance_tasks({{900, 2}, {0, 1}, {700, 1}, {3, 3}}, {1'000'000'000, 800'000'000});
  EXPECT_GT(request_counts[1], 0);
}

}  // namespace
}  // namespace paulimesh
