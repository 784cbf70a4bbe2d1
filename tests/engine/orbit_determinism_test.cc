#include <gtest/gtest.h>

#include <thread>

#include "operator_scale.h"
#include "orbit_jobs.h"
#include "reference/expectations.h"

namespace paulimesh {
namespace {

// Unrolls a circuit with angles that change in every step. Some of them change their sign.
Job modulate_angles(Job job) {
  const std::vector<std::vector<Gate>> step = std::exchange(job.circuit.layers, {});
  for (uint64_t index = 0; index < job.circuit.repeat; ++index) {
    for (std::vector<Gate> layer : step) {
      for (Gate& gate : layer) {
        for (Rotation& rotation : std::get<UnitaryGate>(gate).rotations) {
          const bool is_diagonal = rotation.generator.front().pauli == Pauli::kZ;
          rotation.constant *=
              is_diagonal ? 1.55 - 0.2 * static_cast<double>(index) : 0.7 + 0.05 * static_cast<double>(index);
        }
      }
      job.circuit.layers.push_back(std::move(layer));
    }
  }
  job.circuit.repeat = 1;
  return job;
}

// Jobs that last long enough for their caches to grow, evict pairs and be discarded.
std::vector<SampleJob> list_truncated_jobs() {
  const Job hubbard = make_hubbard_job({.size = 10, .time_step = 0.05, .step_count = 30}, scale_cutoff(1.5e-4));
  Job coarse = remove_symmetry(hubbard);
  set_cutoffs(coarse, scale_cutoff(4e-4), scale_cutoff(4e-4));
  return {{"hubbard", hubbard},
          {"no_symmetry", coarse},
          {"double_occupancy",
           make_double_occupancy_job({.size = 4, .time_step = 0.1, .step_count = 12}, scale_cutoff(3e-4))},
          {"changing_angles",
           modulate_angles(make_hubbard_job({.size = 6, .time_step = 0.08, .step_count = 16}, scale_cutoff(2e-4)))},
          {"translations", make_ring_job(24, {Pauli::kX, Pauli::kZ}, Pauli::kX, 14, scale_cutoff(2e-4))}};
}

class OrbitDeterminismTest : public ::testing::TestWithParam<SampleJob> {
 protected:
  std::shared_ptr<const Program> program_ = compile_with_orbits(GetParam().job);
  RunResult expected_ = run_program(program_);
};

TEST_P(OrbitDeterminismTest, ThreadsWorkersAndCache) {
  EXPECT_GT(expected_.steps.back().term_count, scale_term_count(20000));
  for (const auto& [worker_count, thread_count, caches_pairs] :
       {std::tuple(1, 1, false), {1, 5, true}, {3, 2, true}, {2, 1, false}}) {
    SCOPED_TRACE(::testing::Message() << worker_count << " x " << thread_count << ", cache " << caches_pairs);
    ThreadClusterOptions options = make_cluster_options(worker_count, thread_count);
    options.engine.caches_pairs = caches_pairs;
    options.engine.batch_term_count = scale_term_count(2000);
    options.engine.instruction_set = caches_pairs ? options.engine.instruction_set : InstructionSet::kBaseline;
    expect_identical_results(run_program(program_, options), expected_);
  }
}

TEST_P(OrbitDeterminismTest, CheckpointAndChangesOfWorkers) {
  ThreadCluster first(program_, make_cluster_options(1, 2));
  first.advance_steps(5);
  first.add_workers(2);
  first.advance_steps(3);
  const SavedOperator saved = first.save_operator();
  first.advance_steps(1);
  first.remove_worker(0);
  expect_identical_results(first.finish_run(), expected_);
  expect_identical_results(ThreadCluster(program_, make_cluster_options(1), &saved).finish_run(), expected_);
}

INSTANTIATE_TEST_SUITE_P(Jobs, OrbitDeterminismTest, ::testing::ValuesIn(list_truncated_jobs()),
                         ::testing::PrintToStringParamName());

TEST(OrbitCacheTest, BitsDoNotDependOnThreadsCacheOrInstructionSet) {
  for (const Job& job :
       {make_hubbard_job({.size = 10, .time_step = 0.2, .step_count = 8}, scale_cutoff(3e-4)),
        make_double_occupancy_job({.size = 4, .time_step = 0.3, .step_count = 6}, scale_cutoff(2e-4))}) {
    const auto program = compile_job_as_default(job);
    ASSERT_GE(program->symmetry.get_order(), 8U);
    const RunResult expected = run_program(program);
    for (const auto& [thread_count, caches_pairs, instruction_set] : {std::tuple(1, false, InstructionSet::kAvx512),
                                                                      {5, true, InstructionSet::kAvx2},
                                                                      {3, false, InstructionSet::kBaseline}}) {
      ThreadClusterOptions options = make_cluster_options(1, thread_count);
      options.engine.caches_pairs = caches_pairs;
      options.engine.instruction_set = instruction_set;
      expect_identical_results(run_program(program, options), expected);
    }
  }
}

TEST(OrbitCacheTest, CachedRunFitsTheMemoryOfAnUncachedRun) {
  const auto program = compile_job_as_default(make_hubbard_job({.time_step = 0.2, .step_count = 7}, 1e-4));
  ThreadClusterOptions options = make_cluster_options(1, 3);
  options.engine.caches_pairs = false;
  ThreadCluster uncached(program, options);
  const RunResult expected = uncached.finish_run();
  options.engine.caches_pairs = true;
  ThreadCluster unlimited(program, options);
  unlimited.finish_run();
  options.worker_memory_bytes = uncached.get_budget(0).get_peak_bytes();
  ASSERT_GT(unlimited.get_budget(0).get_peak_bytes(), options.worker_memory_bytes * 5 / 4);
  expect_identical_results(run_program(program, options), expected);
}

TEST(OrbitCacheTest, CacheGivesWayUnderAMemoryLimit) {
  const auto program =
      compile_with_orbits(remove_symmetry(make_hubbard_job({.time_step = 0.05, .step_count = 22}, 1.5e-4)));
  ThreadCluster unlimited(program, make_cluster_options(1));
  const RunResult expected = unlimited.finish_run();
  ThreadClusterOptions options = make_cluster_options(1);
  options.worker_memory_bytes = unlimited.get_budget(0).get_peak_bytes() * 9 / 10;
  expect_identical_results(run_program(program, options), expected);

  // The limit also holds for a worker that joins or restores a checkpoint.
  ThreadCluster limited(program, options);
  limited.advance_steps(program->steps.size() - 3);
  const SavedOperator saved = limited.save_operator();
  limited.add_workers(2);
  expect_identical_results(limited.finish_run(), expected);
  expect_identical_results(ThreadCluster(program, options, &saved).finish_run(), expected);
}

TEST(OrbitCacheTest, WorkersEvictTheirListsIndependently) {
  const auto program = compile_with_orbits(make_hubbard_job({.time_step = 0.2, .step_count = 7}, 1e-4));
  ThreadClusterOptions options = make_cluster_options(3, 2);
  options.engine.min_spread_term_count = kPlannedTermCount;
  options.engine.batch_term_count = 2000;
  ThreadCluster unlimited(program, options);
  const RunResult expected = unlimited.finish_run();
  uint64_t peak_bytes = 0;
  for (uint32_t rank = 0; rank < options.worker_count; ++rank)
    peak_bytes = std::max(peak_bytes, unlimited.get_budget(rank).get_peak_bytes());
  options.worker_memory_bytes = peak_bytes * 2 / 3;
  expect_identical_results(run_program(program, options), expected);
}

TEST(OrbitCacheTest, AnotherRunEvictsTheCacheAtAnyTime) {
  constexpr uint64_t kLimitBytes = uint64_t{1} << 32;
  const auto program = compile_with_orbits(make_hubbard_job({.size = 10, .time_step = 0.05, .step_count = 24}, 3e-4));
  MemoryBudget worker_budget(kLimitBytes);
  MemoryBudget run_budget(UINT64_MAX, &worker_budget);
  const auto propagation = create_propagation(program, make_cluster_options(1, 3).engine, run_budget);
  propagation->load_observable();
  const std::jthread other_run([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      EXPECT_THROW(worker_budget.reserve_bytes(kLimitBytes), LimitExceeded);
      std::this_thread::sleep_for(std::chrono::microseconds(300));
    }
  });
  while (!propagation->is_finished()) propagation->advance_step();
  expect_identical_results(propagation->get_result(), run_program(program));
}

}  // namespace
}  // namespace paulimesh
