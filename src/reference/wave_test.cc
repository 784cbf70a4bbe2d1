// Rounds whose crossing lanes need many waves, and several stages of planning.
#include <gmock/gmock.h>

#include <algorithm>
#include <tuple>

#include "engine/rounds/wave_planner.h"
#include "reference/expectations.h"
#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

constexpr uint32_t kWorkerCount = 3;
constexpr uint32_t kMaxCrossingCount = kCrossingBinCount + 5;

struct WavePlan {
  std::vector<std::tuple<uint32_t, std::vector<uint32_t>>> waves;  // The first lane and the crossing counts.
  uint32_t stage_count = 0;
  bool is_split = false;
  bool operator==(const WavePlan&) const = default;
};

// Rank 0 has no candidates, rank 1 has little memory, and rank 2 has the longest gate lists.
WavePlan plan_round(WorkerGroup& workers, bool requests_split) {
  const uint32_t rank = workers.get_rank();
  MemoryBudget budget(rank == 1 ? 6 << 20 : UINT64_MAX);
  const LaneBudget lane_budget(budget);
  CrossingHistogram histogram;
  if (rank == 1) histogram = {{20'000, 30'000, 0, 10'000}, 3};
  if (rank == 2) histogram.counts.back() = histogram.max_crossing_count = kMaxCrossingCount;
  WavePlanner planner(workers, lane_budget, histogram, rank + 1);
  std::vector<uint64_t> lane_sizes;
  for (uint32_t bin = kCrossingBinCount; bin-- > 0;) {
    const LaneRange range = planner.get_layout()[bin];
    EXPECT_EQ(range.first_lane, lane_sizes.size());
    EXPECT_TRUE(histogram.counts[bin] == 0 || range.lane_count > 0);
    lane_sizes.insert(lane_sizes.end(), range.lane_count, histogram.counts[bin] / std::max(range.lane_count, 1U));
  }

  WavePlan plan;
  size_t lane_count = 0;
  for (; !planner.is_finished(); ++plan.stage_count) {
    const auto waves = planner.plan_waves(lane_sizes, requests_split);
    if (!waves) return {.waves = {}, .is_split = true};
    for (const Wave& wave : *waves) {
      EXPECT_EQ(wave.first_lane, lane_count);
      EXPECT_LE(wave.candidate_count, lane_budget.get_wave_size());
      EXPECT_TRUE(std::ranges::is_sorted(wave.crossing_counts, std::greater()));
      lane_count += wave.crossing_counts.size();
      plan.waves.emplace_back(wave.first_lane, std::vector(wave.crossing_counts.begin(), wave.crossing_counts.end()));
    }
  }
  EXPECT_EQ(lane_count, lane_sizes.size());
  return plan;
}

std::vector<WavePlan> plan_on_all_workers(std::optional<uint32_t> splitting_rank) {
  std::vector<WavePlan> plans(kWorkerCount);
  MemoryNetwork network(kWorkerCount, nullptr, {});
  const auto errors = network.run_workers([&](uint32_t rank) {
    WorkerGroup workers(&network.get_communicator(rank));
    plans[rank] = plan_round(workers, rank == splitting_rank);
  });
  EXPECT_THAT(errors, testing::Each(testing::IsFalse()));
  return plans;
}

TEST(WavePlannerTest, AllWorkersGetTheWavesThatFitTheSmallestMemory) {
  const std::vector<WavePlan> plans = plan_on_all_workers(std::nullopt);
  EXPECT_THAT(plans, testing::Each(plans[0]));
  EXPECT_GT(plans[0].stage_count, 2U);
  ASSERT_GT(plans[0].waves.size(), plans[0].stage_count * kConcurrentWaveCount);
  EXPECT_EQ(std::get<1>(plans[0].waves.front()).front(), kMaxCrossingCount);
}

TEST(WavePlannerTest, OneWorkerSplitsTheRoundForAll) {
  EXPECT_THAT(plan_on_all_workers(2), testing::Each(testing::Field(&WavePlan::is_split, true)));
}

// A wave repeats the exchanges of its round, so their count shows the number of waves.
void expect_same_bits_in_many_waves(const Job& job) {
  const auto program = compile_job(job);
  ThreadClusterOptions options = make_cluster_options(kWorkerCount, 2);
  options.engine.use_random_hash = true;
  ThreadCluster unlimited_cluster(program, options);
  const RunResult expected = run_program(program);
  expect_identical_results(unlimited_cluster.finish_run(), expected);
  options.worker_memory_bytes = 6'000'000;
  ThreadCluster cluster(program, options);
  expect_identical_results(cluster.finish_run(), expected);
  EXPECT_GT(2 * cluster.get_worker().get_statistics().exchange_count,
            3 * unlimited_cluster.get_worker().get_statistics().exchange_count);
}

TEST(WaveTest, SparseKeysWithManyCrossingGates) {
  expect_same_bits_in_many_waves(make_hubbard_job({.size = 6, .time_step = 0.15, .step_count = 4}, 1e-4));
}

TEST(WaveTest, Gradient) {
  RandomJobOptions options;
  options.qubit_count = 9;
  options.layer_count = 5;
  options.repeat = 2;
  options.parameter_count = 4;
  options.state_count = 1;
  options.cutoff = 1e-4;
  expect_same_bits_in_many_waves(make_random_job(options, 1));
}

}  // namespace
}  // namespace paulimesh
