#include "accuracy/correction/remaining_gates.h"

#include <algorithm>
#include <numbers>

#include <gtest/gtest.h>

#include "reference/engine_paths.h"
#include "reference/expectations.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

Program make_repeated_program(const std::vector<Operation>& operations, size_t step_count) {
  Program program;
  program.initial_basis = std::make_shared<const Basis>(Basis{.modes = std::vector<PauliString>(512)});
  program.parameter_count = 2;
  program.steps.assign(step_count, {std::make_shared<const std::vector<Operation>>(operations), program.initial_basis});
  return program;
}

std::vector<double> sum_derivatives(const correction::RemainingGates& remaining_gates) {
  std::vector<double> sums(2);
  for (const CompiledGate* gate : remaining_gates.list_gates()) {
    for (const ParameterTerm& term : gate->derivatives) sums.at(term.parameter) += term.scale;
  }
  return sums;
}

TEST(RemainingGatesTest, SumsTheAbsoluteDerivativesFromAnyPosition) {
  Round round;
  round.gates = {{{0}, 0, {{0, -0.5}}}, {{2}, 0.1, {{1, 2}}}, {{4}, 0.1, {}}};
  const Program program = make_repeated_program({round}, 100);
  const std::vector<double> scales = {0.5, 2};
  MemoryBudget budget(size_t{1} << 30);
  correction::RemainingGates remaining_gates(program, 0, 99, scales, nullptr, budget);
  for (const int step : {0, 90, 30}) {
    remaining_gates.set_position({step, 0});
    EXPECT_EQ(remaining_gates.list_gates().size(), 3);
    EXPECT_EQ(sum_derivatives(remaining_gates), (std::vector{0.5 * (100 - step), 2.0 * (100 - step)}));
  }
  remaining_gates.set_position({99, 1});
  EXPECT_TRUE(remaining_gates.list_gates().empty());
}

TEST(RemainingGatesTest, SampleKeepsTheOnlyGateOfAParameter) {
  std::vector<Operation> operations;
  for (Mode first = 0; first < 512; first += 2) {
    Round round;
    if (first == 0) round.gates.push_back({{0}, 0, {{1, 1}}});
    for (Mode second = first + 2; second < 512; second += 2) round.gates.push_back({{first, second}, 0, {{0, 1}}});
    operations.emplace_back(round);
  }
  const Program program = make_repeated_program(operations, 1);
  const std::vector<double> scales = {1, 1};
  MemoryBudget budget(size_t{1} << 30);
  const correction::RemainingGates remaining_gates(program, 0, 0, scales, nullptr, budget);
  EXPECT_LE(remaining_gates.list_gates().size(), 2 * correction::compute_max_traced_gate_count(program));
  constexpr double kPairCount = 128 * 255;
  EXPECT_NEAR(sum_derivatives(remaining_gates)[0], kPairCount, 0.05 * kPairCount);
  EXPECT_EQ(sum_derivatives(remaining_gates)[1], 1);
}

TEST(RemainingGatesTest, CheckpointsAcrossBasisChangesKeepTheBits) {
  RandomJobOptions options;
  options.qubit_count = 60;
  options.layer_count = 12;
  options.layer_gate_count = 40;
  options.repeat = 6;
  options.max_factor_count = 2;
  options.max_angle = 0.1;
  options.clifford_fraction = 0.6;
  options.parameter_count = 3;
  options.cutoff = 1e-2;
  Job job = make_random_job(options, 1);
  job.computes_corrections = true;
  const std::shared_ptr<const Program> program = compile_job_as_default(job);
  ASSERT_GE(std::ranges::count_if(program->steps, has_basis_change), 2);
  auto cluster = std::make_unique<ThreadCluster>(program, make_cluster_options(2));
  for (uint32_t step = 0; !cluster->get_worker().is_finished(); ++step) {
    cluster->advance_steps(1);
    const SavedOperator saved = cluster->save_operator();
    cluster = std::make_unique<ThreadCluster>(program, make_cluster_options(1 + step % 2), &saved);
  }
  expect_identical_results(cluster->finish_run(), run_program(program));
}

}  // namespace
}  // namespace paulimesh
