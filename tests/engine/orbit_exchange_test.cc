#include <gtest/gtest.h>

#include <set>

#include "orbit_jobs.h"
#include "reference/expectations.h"

namespace paulimesh {
namespace {

TEST(OrbitExchangeTest, CachedBranchesSendNoKeys) {
  const auto program = compile_with_orbits(make_hubbard_job({.size = 10, .time_step = 0.05, .step_count = 40}, 4e-5));
  const auto measure_bytes_per_pair = [&](bool caches_pairs) {
    ThreadClusterOptions options = make_cluster_options(2);
    options.engine.caches_pairs = caches_pairs;
    options.engine.min_spread_term_count = kPlannedTermCount;
    ThreadCluster cluster(program, options);
    cluster.advance_steps(30);
    const RunStatistics earlier = cluster.get_worker().get_statistics();
    cluster.finish_run();
    const RunStatistics& statistics = cluster.get_worker().get_statistics();
    return static_cast<double>(statistics.wire_bytes - earlier.wire_bytes) /
           static_cast<double>(statistics.remote_branch_count - earlier.remote_branch_count);
  };
  EXPECT_LT(measure_bytes_per_pair(true), 0.9 * measure_bytes_per_pair(false));
}

TEST(OrbitExchangeTest, PlannedMapsKeepTheBitsOfOneWorker) {
  for (const Job& job : {make_hubbard_job({.size = 10, .time_step = 0.05, .step_count = 30}, 8e-5),
                         make_hubbard_job({.size = 10, .time_step = 0.2, .step_count = 8}, 1e-4),
                         make_double_occupancy_job({.size = 4, .time_step = 0.3, .step_count = 6}, 1e-4),
                         make_ring_job(24, {Pauli::kX, Pauli::kZ}, Pauli::kX, 16, 4e-5)}) {
    const auto program = compile_with_orbits(job);
    const RunResult expected = run_program(program);
    for (const auto& [worker_count, thread_count] : {std::pair(2, 3), {5, 1}}) {
      SCOPED_TRACE(::testing::Message() << job.qubit_count << " qubits, " << worker_count << " workers");
      ThreadClusterOptions options = make_cluster_options(worker_count, thread_count);
      options.engine.min_spread_term_count = kPlannedTermCount;
      options.engine.batch_term_count = 2000;
      ThreadCluster cluster(program, options);
      expect_identical_results(cluster.finish_run(), expected);
      EXPECT_GT(cluster.get_worker().get_statistics().remote_branch_count, 0U);
    }
  }
}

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
  options.engine.batch_term_count = 2000;
  ThreadCluster cluster(program, options);
  cluster.advance_steps(program->steps.size() - 1);
  const RunStatistics earlier = cluster.get_worker().get_statistics();
  options.worker_count = 1;
  options.engine.instruction_set = InstructionSet::kBaseline;
  expect_identical_results(cluster.finish_run(), run_program(program, options));
  const RunStatistics& statistics = cluster.get_worker().get_statistics();
  EXPECT_LT(statistics.wire_bytes - earlier.wire_bytes,
            10 * (statistics.remote_branch_count - earlier.remote_branch_count));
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
