#include <gtest/gtest.h>

#include <future>
#include <set>

#include "operator_scale.h"
#include "orbit_jobs.h"
#include "reference/expectations.h"

namespace paulimesh {
namespace {

TEST(OrbitExchangeTest, CachedBranchesSendNoKeys) {
  const auto program =
      compile_with_orbits(make_hubbard_job({.size = 10, .time_step = 0.05, .step_count = 40}, scale_cutoff(4e-5)));
  const auto measure_bytes_per_pair = [&](bool caches_pairs) {
    ThreadClusterOptions options = make_cluster_options(2);
    options.engine.caches_pairs = caches_pairs;
    options.engine.min_spread_term_count = kPlannedTermCount;
    // Otherwise a worker that the operating system delays causes a new plan, whose bytes would count as well.
    options.engine.large_worker_term_count = UINT32_MAX;
    ThreadCluster cluster(program, options);
    cluster.advance_steps(30);
    const RunStatistics earlier = cluster.get_worker().get_statistics();
    cluster.finish_run();
    const RunStatistics& statistics = cluster.get_worker().get_statistics();
    EXPECT_EQ(statistics.rebalanced_term_count, earlier.rebalanced_term_count);
    return static_cast<double>(statistics.wire_bytes - earlier.wire_bytes) /
           static_cast<double>(statistics.remote_branch_count - earlier.remote_branch_count);
  };
  auto uncached_bytes = std::async(std::launch::async, measure_bytes_per_pair, false);
  const double cached_bytes = measure_bytes_per_pair(true);
  EXPECT_LT(cached_bytes, 0.9 * uncached_bytes.get());
}

class OrbitPlannedMapTest : public ::testing::TestWithParam<Job (*)()> {};

TEST_P(OrbitPlannedMapTest, KeepsTheBitsOfOneWorker) {
  const auto program = compile_with_orbits(GetParam()());
  const RunResult expected = run_program(program);
  for (const auto& [worker_count, thread_count] : {std::pair(2, 3), {5, 1}}) {
    SCOPED_TRACE(::testing::Message() << worker_count << " workers");
    ThreadClusterOptions options = make_cluster_options(worker_count, thread_count);
    options.engine.min_spread_term_count = kPlannedTermCount;
    ThreadCluster cluster(program, options);
    expect_identical_results(cluster.finish_run(), expected);
    EXPECT_GT(cluster.get_worker().get_statistics().remote_branch_count, 0U);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Jobs, OrbitPlannedMapTest,
    ::testing::Values(
        +[] { return make_hubbard_job({.size = 10, .time_step = 0.05, .step_count = 30}, scale_cutoff(8e-5)); },
        +[] { return make_hubbard_job({.size = 10, .time_step = 0.2, .step_count = 8}, scale_cutoff(1e-4)); },
        +[] { return make_double_occupancy_job({.size = 4, .time_step = 0.3, .step_count = 6}, 1e-4); },
        +[] {
          return make_ring_job(24, {Pauli::kX, Pauli::kZ}, Pauli::kX, 16, scale_cutoff(4e-5));
        }));

TEST(OrbitExchangeTest, LargeGroupRelaysItsMessages) {
  const auto program = compile_with_orbits(make_hubbard_job({.size = 6, .time_step = 0.1, .step_count = 5}, 1e-3));
  ThreadClusterOptions options = make_cluster_options(70);
  options.engine.batch_term_count = 4;
  expect_identical_results(run_program(program, options), run_program(program));
}

TEST(OrbitExchangeTest, PartitionCapacityCountsTheFullOperator) {
  const auto program = compile_with_orbits(make_hubbard_job({.size = 6, .time_step = 0.1, .step_count = 4}, 3e-4));
  ThreadClusterOptions options = make_cluster_options(1);
  options.engine.partition_count = 1;
  ThreadCluster unlimited(program, options);
  const RunResult expected = unlimited.finish_run();
  const uint64_t peak_count = unlimited.get_worker().get_statistics().peak_term_count;
  options.engine.partition_capacity = peak_count;
  expect_identical_results(run_program(program, options), expected);
  options.engine.partition_capacity = peak_count - 1;
  for (const uint32_t worker_count : {1, 3}) {
    options.worker_count = worker_count;
    try {
      run_program(program, options);
      ADD_FAILURE() << "no refusal on " << worker_count << " workers";
    } catch (const CapacityExceeded& refusal) {
      EXPECT_EQ(refusal.error.required_count, peak_count);
      EXPECT_EQ(refusal.error.term_count, expected.steps[2].term_count);
    }
  }
}

TEST(OrbitExchangeTest, RoundedAddendsKeepTheBitsOfOneWorkerAndTakeFewBytes) {
  const auto program = compile_with_orbits(make_rounded_job());
  ThreadClusterOptions options = make_cluster_options(3, 2);
  options.engine.min_spread_term_count = kPlannedTermCount;
  ThreadCluster cluster(program, options);
  cluster.advance_steps(program->steps.size() - 1);
  const RunStatistics earlier = cluster.get_worker().get_statistics();
  options.worker_count = 1;
  options.engine.instruction_set = InstructionSet::kBaseline;
  expect_identical_results(cluster.finish_run(), run_program(program, options));
  const RunStatistics& statistics = cluster.get_worker().get_statistics();
  EXPECT_LT(statistics.wire_bytes - earlier.wire_bytes,
            7 * (statistics.remote_branch_count - earlier.remote_branch_count));
}

TEST(OrbitExchangeTest, AnnouncementsCoverEverySelectedBranchAtAnyAngle) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    const double cutoff = 0.001 * static_cast<double>(1 + seed % 4);
    Job job =
        make_hubbard_job({.size = 4, .time_step = 0.06 + 0.03 * static_cast<double>(seed), .step_count = 4}, cutoff);
    set_cutoffs(job, cutoff, seed % 3 == 0 ? 2 * cutoff : cutoff);
    const auto program = seed % 2 == 0 ? compile_with_orbits(job) : compile_without_symmetry(job);
    ThreadClusterOptions options = make_cluster_options(3);
    options.engine.use_random_hash = true;
    ThreadCluster cluster(program, options);
    expect_identical_results(cluster.finish_run(), run_program(program));
    EXPECT_GT(cluster.get_worker().get_statistics().remote_branch_count, 100U);
  }
}

// Each of `bit_count` label bits belongs to one mode, and the label is the owner.
PartitionMap make_hypercube_map(uint32_t qubit_count, uint32_t bit_count) {
  PartitionMap map{std::vector<Label>(size_t{2} * qubit_count), std::vector<uint16_t>(kLabelCount), {}};
  for (uint32_t bit = 0; bit < bit_count; ++bit) map.mode_labels[size_t{3} * bit] = 1 << bit;
  for (uint32_t label = 0; label < kLabelCount; ++label) map.partition_of_label[label] = label % (1 << bit_count);
  for (uint16_t owner = 0; owner >> bit_count == 0; ++owner) map.owner_of_partition.push_back(owner);
  return map;
}

struct ExchangeCounts {
  uint64_t phase_count = 0;
  uint64_t message_count = 0;  // That rank 0 has sent.
};

// Runs `program` on two workers, and omits the reductions, which a map without a crossing gate takes too.
ExchangeCounts count_exchanges(const std::shared_ptr<const Program>& program, const PartitionMap& map) {
  ThreadClusterOptions options = make_cluster_options(2, 2);
  options.engine.batch_term_count = UINT64_MAX;  // The messages of several batches depend on timing.
  uint64_t message_count = 0;
  options.message_filter = [&](uint32_t sender, uint32_t /*receiver*/, std::string message) {
    message_count += sender == 0 ? 1 : 0;
    return std::vector<std::string>{std::move(message)};
  };
  const auto run_cluster = [&] {
    ThreadCluster cluster(program, options);
    message_count = 0;
    expect_identical_results(cluster.finish_run(), run_program(program));
    return ExchangeCounts{cluster.get_worker().get_statistics().exchange_count, message_count};
  };
  options.fixed_map = map;
  const ExchangeCounts total = run_cluster();
  std::ranges::fill(options.fixed_map->mode_labels, 0);
  const ExchangeCounts reductions = run_cluster();
  return {total.phase_count - reductions.phase_count, total.message_count - reductions.message_count};
}

uint64_t count_crossing_gates(const Program& program, const PartitionMap& map) {
  uint64_t gate_count = 0;
  for (const GrowthStep& step : program.steps) {
    for (const Operation& operation : *step.operations) {
      for (const CompiledGate& gate : std::get<Round>(operation).gates) gate_count += map.get_label(gate.generator);
    }
  }
  return gate_count;
}

TEST(OrbitExchangeTest, LayerWithOneCrossingGateTakesAtMostTwoPhases) {
  const Job job = make_hubbard_job({.size = 4, .time_step = 0.2, .step_count = 5}, 1e-3);
  const auto program = compile_without_symmetry(job);
  const PartitionMap map = make_hypercube_map(job.qubit_count, 1);
  const ExchangeCounts counts = count_exchanges(program, map);
  ASSERT_GE(count_crossing_gates(*program, map), 10U);
  // A worker that is behind its peer sends two stages in one message.
  EXPECT_LE(counts.phase_count, 2 * count_crossing_gates(*program, map));
  EXPECT_GE(counts.phase_count, count_crossing_gates(*program, map));
  EXPECT_EQ(counts.message_count, counts.phase_count);
}

// A layer takes one phase more than the stages of its longest source, however many of its gates cross.
TEST(OrbitExchangeTest, PhasesFollowTheLongestSource) {
  const Job job = make_hubbard_job({.size = 8, .time_step = 0.1, .step_count = 6}, 3e-4);
  const auto program = compile_without_symmetry(job);
  PartitionMap map = make_hypercube_map(job.qubit_count, 1);
  for (size_t mode = 0; mode < map.mode_labels.size(); ++mode) map.mode_labels[mode] = mode % 3 == 0 ? 1 : 0;
  // A step has five layers. A mode is in one gate of a layer, and the longest source has five on average over them.
  const ExchangeCounts counts = count_exchanges(program, map);
  EXPECT_LE(counts.phase_count, 6 * 5 * (5 + 1));
  EXPECT_EQ(counts.message_count, counts.phase_count);
}

TEST(OrbitExchangeTest, ManyWorkersExchangeMessagesOnlyWithTheirNeighbors) {
  constexpr uint32_t kBitCount = 7;
  const Job job = make_ring_job(10, {Pauli::kX, Pauli::kZ}, Pauli::kX, 3, 3e-4);
  const auto program = compile_without_symmetry(job);
  ThreadClusterOptions options = make_cluster_options(1 << kBitCount);
  options.fixed_map = make_hypercube_map(job.qubit_count, kBitCount);
  // The last rank is a leaf of the tree of reductions, so only one of its messages' receivers is no neighbor.
  const uint32_t last_rank = options.worker_count - 1;
  std::set<uint32_t> receivers;
  options.message_filter = [&](uint32_t sender, uint32_t receiver, std::string message) {
    if (sender == last_rank) receivers.insert(receiver);
    return std::vector<std::string>{std::move(message)};
  };
  ThreadCluster cluster(program, options);
  receivers.clear();
  expect_identical_results(cluster.finish_run(), run_program(program));
  EXPECT_GE(receivers.size(), kBitCount);
  for (const GrowthStep& step : program->steps) {
    for (const Operation& operation : *step.operations) {
      for (const CompiledGate& gate : std::get<Round>(operation).gates)
        receivers.erase(last_rank ^ options.fixed_map->get_label(gate.generator));
    }
  }
  EXPECT_LE(receivers.size(), 1U);
}

}  // namespace
}  // namespace paulimesh
