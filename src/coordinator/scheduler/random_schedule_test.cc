// Seeded mixes of everything that the planners react to.
#include <random>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "coordinator/state/membership.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMemoryBytes = 1'000'000'000;
constexpr uint32_t kWorkerCount = 4;

// A sweep of short runs, a run on a fixed number of workers, or one that may need the memory of several.
SimulatedJob make_random_job(std::mt19937_64& generator) {
  SimulatedJob job{.user = fmt::format("user{}", generator() % 4)};
  job.priority = static_cast<int32_t>(generator() % 3) - 1;
  const uint64_t kind = generator() % 4;
  if (kind == 0) {
    job.settings.run_count = 1 + generator() % 40;
    job.thread_seconds = 0.05 * static_cast<double>(1 + generator() % 10);
    job.step_count = 2;
    return job;
  }
  if (kind == 1) job.settings.worker_count = 1 + generator() % 3;
  job.term_count = generator() % (kMemoryBytes / kSimulatedBytesPerTerm) * (kind == 2 ? 5 : 1) / 2;
  job.thread_seconds = static_cast<double>(1 + generator() % (kind == 3 ? 10 : 200));
  return job;
}

void apply_random_event(SimulatedCluster& cluster, std::mt19937_64& generator) {
  const std::string name = fmt::format("w{}", generator() % kWorkerCount);
  const uint64_t kind = generator() % 8;
  if (kind == 0) {
    cluster.replace_leader();
  } else if (kind == 1) {
    cluster.workers.at(name).is_alive ? cluster.kill_worker(name) : cluster.restart_worker(name);
  } else if (kind == 2) {
    set_worker_draining(cluster.state, name, generator() % 2 == 0);
  } else if (kind == 3 && !cluster.state.active_jobs.empty()) {
    const auto index = static_cast<ptrdiff_t>(generator() % cluster.state.active_jobs.size());
    std::next(cluster.state.active_jobs.begin(), index)->second.record->priority =
        static_cast<int32_t>(generator() % 5);
  } else {
    cluster.submit_job(make_random_job(generator));
  }
}

TEST(RandomScheduleTest, FinishesEveryJobWithPrioritiesSweepsDrainsAndFaults) {
  for (uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937_64 generator(seed);
    SimulatedCluster cluster(kWorkerCount - 1, 1 + seed % 3, kMemoryBytes);
    cluster.add_worker(fmt::format("w{}", kWorkerCount - 1), 8, kMemoryBytes);
    for (int index = 0; index < 50; ++index) {
      cluster.advance_time(0.1 * static_cast<double>(1 + generator() % 30));
      apply_random_event(cluster, generator);
    }
    for (const auto& [name, worker] : cluster.workers) {
      if (!worker.is_alive) cluster.restart_worker(name);
      set_worker_draining(cluster.state, name, false);
    }
    ASSERT_TRUE(cluster.run_until_idle(3000));
    for (const auto& [job_id, job] : cluster.state.jobs) EXPECT_EQ(job.record.state, JobState::kSucceeded) << job_id;
    cluster.advance_time(2);
    EXPECT_EQ(cluster.count_files(), 0);
  }
}

}  // namespace
}  // namespace paulimesh
