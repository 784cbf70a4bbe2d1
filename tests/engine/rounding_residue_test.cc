#include <cmath>
#include <numbers>

#include <gtest/gtest.h>

#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// The product of seven commuting rotations by pi/4.
Gate make_toffoli_gate(uint32_t first_qubit) {
  const std::array<PauliFactor, 3> factors = {
      {{first_qubit, Pauli::kZ}, {first_qubit + 1, Pauli::kZ}, {first_qubit + 2, Pauli::kX}}};
  UnitaryGate gate;
  for (uint32_t subset = 1; subset < 8; ++subset) {
    SparsePauli generator;
    for (uint32_t index = 0; index < factors.size(); ++index) {
      if ((subset >> index & 1) != 0) generator.push_back(factors[index]);
    }
    gate.rotations.push_back({generator, (generator.size() == 2 ? -1 : 1) * std::numbers::pi / 4, {}});
  }
  return gate;
}

Job make_toffoli_ladder(double cutoff) {
  constexpr uint32_t kQubitCount = 13;
  std::vector<ObservableTerm> magnetization;
  magnetization.reserve(kQubitCount);
  for (uint32_t qubit = 0; qubit < kQubitCount; ++qubit) magnetization.push_back({{{qubit, Pauli::kZ}}, 1});
  Job job = make_empty_job(kQubitCount, magnetization);
  for (const uint32_t qubit : {0, 2, 4, 6, 8, 10, 8, 6, 4, 2, 0})
    job.circuit.layers.push_back({make_toffoli_gate(qubit)});
  set_cutoffs(job, cutoff, cutoff);
  return job;
}

TEST(RoundingResidueTest, CutoffZeroStoresNoTermThatCancels) {
  const RunResult expected = run_program(compile_without_orbits(make_toffoli_ladder(1e-12)));
  const auto program = compile_without_orbits(make_toffoli_ladder(0));
  const RunResult result = run_program(program);
  EXPECT_EQ(result.steps.back().term_count, expected.steps.back().term_count);
  expect_tables_near(result.values, {{13}}, 1e-12);
  expect_identical_results(run_program(program, make_cluster_options(3)), result);
}

TEST(RoundingResidueTest, CutoffZeroKeepsTinyTermsThatDoNotCancel) {
  Job job = make_empty_job(2, {{{{0, Pauli::kZ}}, 1}});
  job.circuit.layers = {{make_rotation({{0, Pauli::kZ}, {1, Pauli::kX}}, 1e-10)},
                        {make_rotation({{0, Pauli::kX}}, 1e-10)}};
  ThreadCluster cluster(compile_without_orbits(job), {});
  cluster.finish_run();
  const PauliSum terms = cluster.collect_terms();
  EXPECT_NEAR(std::abs(terms.at({{0, Pauli::kX}, {1, Pauli::kX}})), 1e-20, 1e-32);
}

}  // namespace
}  // namespace paulimesh
