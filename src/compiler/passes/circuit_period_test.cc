#include <gmock/gmock.h>

#include "reference/random_jobs.h"
#include "reference/symmetry_checks.h"

namespace paulimesh {
namespace {

using ::testing::ElementsAre;

Job make_ising_chain(uint32_t qubit_count, uint64_t repeat) {
  Layers layers(2);
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    if (qubit > 0) layers[0].push_back(make_named_gate("rzz", {qubit - 1, qubit}, {0.2}));
    layers[1].push_back(make_named_gate("rx", {qubit}, {0.1}));
  }
  return make_circuit_job(qubit_count, layers, repeat);
}

size_t count_distinct_lists(const Program& program) {
  std::set<OperationList> lists;
  for (const GrowthStep& step : program.steps) lists.insert(step.operations);
  return lists.size();
}

TEST(CircuitPeriodTest, UnrolledCircuitHasOneValueForEachRepetition) {
  Job job = flatten_job(make_ising_chain(4, 3));
  job.circuit.repeat = 2;
  const Program program = compile_program(job, {});
  std::vector<uint64_t> value_layers;
  for (const GrowthStep& step : program.steps) {
    if (step.ends_repetition) value_layers.push_back(step.end_layer);
  }
  EXPECT_THAT(value_layers, ElementsAre(6, 12));
  EXPECT_THAT(count_step_operations<Round>(program), ElementsAre(2, 2, 2, 2, 2, 2));
  EXPECT_EQ(count_distinct_lists(program), 1);
  expect_exact_values(job, program);
  job.arithmetic_version = 1;
  EXPECT_THAT(count_step_operations<Round>(compile_program(job, {})), ElementsAre(6, 6));
}

TEST(CircuitPeriodTest, ReorderedStepsAfterAnotherRoundShareTheirOperations) {
  Job job = flatten_job(make_ising_chain(4, 4));
  std::vector<Gate>& gates = job.circuit.layers.front();
  std::swap(gates[0], gates[2]);
  std::swap(gates[10], gates[11]);
  gates.push_back(make_named_gate("ry", {1}, {0.1}));
  gates.push_back(make_named_gate("ry", {2}, {0.1}));
  gates.push_back(make_named_gate("ry", {0}, {0.1}));
  gates.push_back(make_named_gate("ry", {3}, {0.1}));
  const Program program = compile_program(job, {});
  EXPECT_THAT(count_step_operations<Round>(program), ElementsAre(1, 2, 2, 2, 2));
  EXPECT_EQ(count_distinct_lists(program), 2);
  expect_exact_values(job, program);
}

TEST(CircuitPeriodTest, PeriodsThatOverlapAreScheduledTogether) {
  Layers staircase(1);
  for (uint32_t qubit = 0; qubit < 20; ++qubit)
    staircase[0].push_back(make_named_gate("rzx", {qubit, qubit + 1}, {0.1}));
  EXPECT_EQ(compile_program(flatten_job(make_circuit_job(21, staircase, 5)), {}).steps.back().end_layer, 28);
}

TEST(CircuitPeriodTest, RandomUnrolledCircuitsAgreeWithStateVectors) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    RandomJobOptions options;
    options.qubit_count = 3 + seed % 3;
    options.layer_count = 1 + seed % 4;
    options.repeat = 2 + seed % 5;
    options.clifford_fraction = seed % 2 == 0 ? 0.2 : 0;
    options.max_angle = seed % 2 == 0 ? 3.2 : 0.3;
    options.parameter_count = seed % 7 == 0 ? 2 : 0;
    Job job = flatten_job(make_random_job(options, seed));
    if (seed % 3 == 0) job.circuit.layers.front().push_back(make_named_gate("rx", {0}, {0.1}));
    SCOPED_TRACE(seed);
    find_checked_order(job);
  }
}

}  // namespace
}  // namespace paulimesh
