// Seeded mixes of everything that the scheduler reacts to, with the promises checked after every tick.
#include <array>
#include <random>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "coordinator/scheduler/promise_checker.h"
#include "coordinator/state/job_lifecycle.h"
#include "coordinator/state/membership.h"
#include "coordinator/state/simulated_cluster.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMemoryBytes = 1'000'000'000;
constexpr uint32_t kWorkerCount = 4;

// A sweep of short runs, a run on a fixed number of workers, or one that may need the memory of several or of more
// than there are. Its forecast may be wrong or missing.
SimulatedJob make_random_job(std::mt19937_64& generator) {
  SimulatedJob job{.user = fmt::format("user{}", generator() % 4)};
  job.priority = static_cast<int32_t>(generator() % 3) - 1;
  job.forecast_factor = std::array{0.0, 0.3, 1.0, 3.0}.at(generator() % 4);
  const uint64_t kind = generator() % 4;
  if (kind == 0) {
    job.settings.run_count = 1 + generator() % 40;
    job.thread_seconds = 0.05 * static_cast<double>(1 + generator() % 10);
    job.step_count = 2;
    return job;
  }
  if (kind == 1) job.settings.worker_count = 1 + generator() % 3;
  job.term_count = generator() % (kMemoryBytes / kSimulatedBytesPerTerm) * (kind == 2 ? 10 : 1) / 2;
  if (kind == 3 && generator() % 2 == 0) job.settings.partition_capacity = job.term_count / 2;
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

class RandomScheduleTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomScheduleTest, KeepsThePromisesAndEndsEveryJob) {
  const uint64_t seed = GetParam();
  std::mt19937_64 generator(seed);
  SimulatedCluster cluster(kWorkerCount - 1, 1 + seed % 3, kMemoryBytes);
  cluster.add_worker(fmt::format("w{}", kWorkerCount - 1), 8, kMemoryBytes);
  cluster.advance_time(1);
  cluster.generator.seed(seed);
  if (seed % 4 != 0) {
    cluster.message_faults = {.max_delay_seconds = 0.15 * static_cast<double>(seed % 4),
                              .loss_probability = 0.05,
                              .duplication_probability = 0.05};
  }
  PromiseChecker checker;
  std::vector<std::string> violations;
  const auto has_violation = [&] {
    return !violations.empty() || !(violations = checker.list_violations(cluster)).empty();
  };
  for (int index = 0; index < 50 && violations.empty(); ++index) {
    cluster.run_until(has_violation, 0.1 * static_cast<double>(1 + generator() % 30));
    apply_random_event(cluster, generator);
  }
  cluster.run_until(has_violation, 60);
  for (const auto& [name, worker] : cluster.workers) {
    if (!worker.is_alive) cluster.restart_worker(name);
    set_worker_draining(cluster.state, name, false);
  }
  EXPECT_TRUE(cluster.run_until([&] { return has_violation() || cluster.state.active_jobs.empty(); }, 3000));
  ASSERT_THAT(violations, testing::IsEmpty());
  // Only refused jobs keep their operators.
  for (const auto& [job_id, outcomes] : cluster.outcomes) {
    if (cluster.state.jobs.contains(job_id) && cluster.get_status(job_id).state == JobState::kRefused)
      delete_job(cluster.state, job_id);
  }
  EXPECT_TRUE(cluster.run_until([&] { return cluster.count_files() == 0; }, 20));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomScheduleTest,
                         testing::Range(uint64_t{0}, read_seed_count("PAULIMESH_SIMULATION_SEEDS", 12)));

}  // namespace
}  // namespace paulimesh
