#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "compiler/test_circuits.h"

namespace paulimesh {
namespace {

using ::testing::ElementsAre;

// Each of the `round_count` layers holds one rotation, with its own angle, that anticommutes with its neighbours.
Layers make_alternating_layers(size_t round_count) {
  Layers layers;
  for (size_t index = 0; index < round_count; ++index) {
    layers.push_back({make_named_gate(index % 2 == 0 ? "rx" : "rz", {0}, {0.1 + 0.001 * index})});
  }
  return layers;
}

std::vector<uint64_t> list_end_layers(const Program& program) {
  std::vector<uint64_t> end_layers;
  end_layers.reserve(program.steps.size());
  for (const GrowthStep& step : program.steps) end_layers.push_back(step.end_layer);
  return end_layers;
}

TEST(CompilerTest, SweepsFallEveryFiveRoundsAndAfterEachRepetition) {
  EXPECT_THAT(list_end_layers(compile_program(make_circuit_job(1, make_alternating_layers(7), 2), {})),
              ElementsAre(7, 14));
  const Job job = make_circuit_job(1, make_alternating_layers(13));
  EXPECT_THAT(list_end_layers(compile_program(job, {})), ElementsAre(5, 10, 13));
  EXPECT_THAT(list_end_layers(compile_program(flatten_job(job), {})), ElementsAre(5, 10, 13));
}

TEST(CompilerTest, EmptyCircuitHasOneStepPerRepetition) {
  const Job job = make_circuit_job(3, {}, 2);
  EXPECT_THAT(count_step_operations<Round>(compile_program(job, {})), ElementsAre(0, 0));
  EXPECT_THAT(count_step_operations<Round>(compile_program(flatten_job(job), {})), ElementsAre(0));
}

TEST(CompilerTest, GatesListedQubitByQubitShareRounds) {
  Layers layers(1);
  for (uint32_t qubit = 0; qubit < 600; ++qubit) {
    for (const auto* name : {"rx", "rz"}) layers.front().push_back(make_named_gate(name, {qubit}, {0.1}));
  }
  const Program program = compile_program(make_circuit_job(600, layers), {});
  std::vector<size_t> gate_counts;
  for (const Round* round : list_operations<Round>(program.steps.front())) gate_counts.push_back(round->gates.size());
  EXPECT_THAT(gate_counts, ElementsAre(kMaxRoundGateCount, 88, kMaxRoundGateCount, 88));
}

TEST(CompilerTest, ZeroAngleIsKeptOnlyForItsDerivative) {
  Layers layers = {{UnitaryGate{{{{{0, Pauli::kX}}, 0, {{0, 2}}}}}, make_named_gate("z", {0})}};
  Job job = make_circuit_job(1, layers);
  job.parameter_names = {"theta"};
  job.parameter_points = {{0}};
  EXPECT_THAT(count_step_operations<Round>(compile_program(job, {})), ElementsAre(0));
  job.gradient = true;
  const Program program = compile_program(job, {});
  const CompiledGate& gate = list_operations<Round>(program.steps.front()).at(0)->gates.at(0);
  PauliString generator;
  program.steps.front().basis->multiply_modes(gate.generator, generator);
  EXPECT_EQ(gate.angle, 0);
  EXPECT_THAT(gate.derivatives, ElementsAre(ParameterTerm{0, generator.phase == 0 ? 2.0 : -2.0}));
}

TEST(CompilerTest, LongPeriodIsCutShortAndLongerJobsKeepTheLeadingSteps) {
  // Cyclic shifts of 5, 7 and 11 qubits have period 385.
  Layers layers = {{make_named_gate("rx", {0}, {0.1})}};
  for (uint32_t qubit = 0; qubit < 22; ++qubit) {
    if (qubit != 4 && qubit != 11) layers.front().push_back(make_named_gate("swap", {qubit, qubit + 1}));
  }
  const Program shorter = compile_program(make_circuit_job(23, layers, 100), {});
  const Program longer = compile_program(make_circuit_job(23, layers, 5000), {});
  std::set<const Basis*> bases;
  for (const GrowthStep& step : longer.steps) bases.insert(step.basis.get());
  EXPECT_LE(bases.size(), 65);
  for (size_t index = 0; index < shorter.steps.size(); ++index) {
    EXPECT_EQ(*shorter.steps[index].basis, *longer.steps[index].basis);
    EXPECT_EQ(list_operations<Round>(shorter.steps[index]).at(0)->gates,
              list_operations<Round>(longer.steps[index]).at(0)->gates);
  }
}

TEST(CompilerTest, NoiseAfterEachGateFormsOneLayer) {
  Layers layers(1);
  for (uint32_t qubit = 0; qubit < 8; ++qubit) {
    layers.front().push_back(make_named_gate("rx", {qubit}, {0.1}));
    layers.front().push_back(make_named_gate("h", {qubit}));
    layers.front().emplace_back(AmplitudeDamping{qubit, 0.1});
  }
  const Program program = compile_program(make_circuit_job(8, layers), {});
  EXPECT_THAT(count_step_operations<NoiseLayer>(program), ElementsAre(1));
  EXPECT_THAT(count_step_operations<Round>(program), ElementsAre(1));
}

TEST(CompilerTest, ConsecutiveChannelsStayInOneLayer) {
  Layers layers = make_alternating_layers(2);
  layers.insert(layers.begin(), {AmplitudeDamping{0, 0.1}, AmplitudeDamping{1, 0.1}});
  EXPECT_THAT(count_step_operations<NoiseLayer>(compile_program(make_circuit_job(2, layers), {})), ElementsAre(1));
}

TEST(CompilerTest, WeightIsNotMeasuredInsideAGate) {
  Job job = make_circuit_job(2, {{make_named_gate("crz", {0, 1}, {0.3}), make_named_gate("rx", {0}, {0.1})}});
  job.truncations.front().limits.max_weight = 1;
  const Program program = compile_program(job, {});
  const std::vector<Operation>& operations = *program.steps.front().operations;
  ASSERT_EQ(operations.size(), 4);
  EXPECT_EQ(std::get<Round>(operations[0]).weight_basis, program.steps.front().basis);
  EXPECT_EQ(std::get<Round>(operations[1]).weight_basis, nullptr);
  EXPECT_EQ(std::get<Round>(operations[2]).weight_basis, nullptr);
  EXPECT_EQ(std::get<WeightCheck>(operations[3]).basis, program.steps.front().basis);
}

}  // namespace
}  // namespace paulimesh
