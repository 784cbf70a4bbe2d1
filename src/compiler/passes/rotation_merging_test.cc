#include <gmock/gmock.h>

#include "reference/random_jobs.h"
#include "reference/symmetry_checks.h"

namespace paulimesh {
namespace {

using ::testing::DoubleNear;
using ::testing::ElementsAre;

std::vector<CompiledGate> list_compiled_gates(const Job& job) {
  std::vector<CompiledGate> gates;
  for (const GrowthStep& step : compile_program(job, {}).steps) {
    for (const Round* round : list_operations<Round>(step))
      gates.insert(gates.end(), round->gates.begin(), round->gates.end());
  }
  return gates;
}

// Appends the inverse of the job's layers.
Job mirror_job(Job job) {
  for (size_t index = job.circuit.layers.size(); index-- > 0;) {
    std::vector<Gate> layer(job.circuit.layers[index].rbegin(), job.circuit.layers[index].rend());
    for (Gate& gate : layer) {
      std::vector<Rotation>& rotations = std::get<UnitaryGate>(gate).rotations;
      std::ranges::reverse(rotations);
      for (Rotation& rotation : rotations) {
        rotation.constant = -rotation.constant;
        for (ParameterTerm& term : rotation.parameter_terms) term.scale = -term.scale;
      }
    }
    job.circuit.layers.push_back(std::move(layer));
  }
  return job;
}

TEST(RotationMergingTest, RotationsMergeAcrossCommutingAndCliffordGates) {
  // H turns the last rotation into one about X.
  const Job job = make_circuit_job(2, {{make_named_gate("rx", {0}, {0.1}), make_named_gate("rxx", {0, 1}, {0.5})},
                                       {make_named_gate("h", {0}), make_named_gate("rz", {0}, {0.2})}});
  std::vector<double> magnitudes;
  for (const CompiledGate& gate : list_compiled_gates(job)) magnitudes.push_back(std::abs(gate.angle));
  EXPECT_THAT(magnitudes, ElementsAre(DoubleNear(0.3, 1e-15), 0.5));
}

TEST(RotationMergingTest, MergedCliffordGateLetsFurtherRotationsCancel) {
  const Gate t_gate = make_named_gate("t", {0});
  const Job job =
      make_circuit_job(1, {{make_named_gate("rx", {0}, {0.3}), t_gate, t_gate, make_named_gate("ry", {0}, {-0.3})}});
  EXPECT_THAT(list_compiled_gates(job), ElementsAre());
}

TEST(RotationMergingTest, NoiseWeightLimitsAndOldJobsKeepTheirRotations) {
  const Job job = make_circuit_job(2, {{make_named_gate("rx", {0}, {0.7})}, {}, {make_named_gate("rx", {0}, {-0.7})}});
  const auto count_gates_with = [&](const auto& edit_job) {
    Job edited = job;
    edit_job(edited);
    return list_compiled_gates(edited).size();
  };
  EXPECT_EQ(count_gates_with([](Job& edited) { edited.circuit.layers[1] = {AmplitudeDamping{1, 0.1}}; }), 0);
  EXPECT_EQ(count_gates_with([](Job& edited) { edited.circuit.layers[1] = {AmplitudeDamping{0, 0.1}}; }), 2);
  EXPECT_EQ(count_gates_with([](Job& edited) { edited.truncations[0].limits.max_weight = 1; }), 2);
  EXPECT_EQ(count_gates_with([](Job& edited) { edited.arithmetic_version = 1; }), 2);
}

TEST(RotationMergingTest, MergedAngleDoesNotDependOnTheOrderOfTheParameters) {
  constexpr uint32_t kParameterCount = 100;
  const auto list_angles = [&](uint32_t stride) {
    Job job = make_circuit_job(1, {{}});
    job.parameter_names.resize(kParameterCount);
    job.parameter_points[0].resize(kParameterCount);
    for (uint32_t index = 0; index < kParameterCount; ++index) {
      const uint32_t parameter = index * stride % kParameterCount;
      job.parameter_points[0][parameter] = 1.0 / (index + 3);
      job.circuit.layers[0].push_back(make_rotation({{0, Pauli::kX}}, 0, {{parameter, 1}}));
    }
    std::vector<double> angles;
    for (const CompiledGate& gate : list_compiled_gates(job)) angles.push_back(gate.angle);
    return angles;
  };
  for (const uint32_t stride : {3, 7, 37, 99}) EXPECT_EQ(list_angles(stride), list_angles(1));
}

TEST(RotationMergingTest, MirrorCircuitsHaveNoRotations) {
  for (const uint32_t qubit_count : {3, 30, 200}) {
    for (const uint32_t parameter_count : {0, 3}) {
      RandomJobOptions options;
      options.qubit_count = qubit_count;
      options.layer_count = 30;
      options.layer_gate_count = qubit_count;
      options.special_angle_fraction = 0.1;
      options.clifford_fraction = 0.3;
      options.parameter_count = parameter_count;
      const Job job = mirror_job(make_random_job(options, qubit_count));
      EXPECT_EQ(list_compiled_gates(job).size(), 0) << qubit_count << " qubits";
      EXPECT_EQ(list_compiled_gates(flatten_job(job)).size(), 0) << qubit_count << " qubits";
    }
  }
}

TEST(RotationMergingTest, ValuesAndGradientsAgreeWithStateVectors) {
  size_t merged_job_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    RandomJobOptions options;
    options.qubit_count = 2 + seed % 2;
    options.max_factor_count = 1 + seed % 2;
    options.special_angle_fraction = 0.3;
    options.clifford_fraction = 0.3;
    options.parameter_count = seed % 3;
    Job job = make_random_job(options, seed);
    if (seed % 4 == 0) {  // The last layers cancel, and the first ones do not.
      job = mirror_job(job);
      job.circuit.layers.pop_back();
    }
    job.use_symmetry = false;
    SCOPED_TRACE(seed);
    expect_exact_values(job, compile_program(job, {}));
    const size_t gate_count = list_compiled_gates(job).size();
    job.arithmetic_version = 1;
    if (gate_count < list_compiled_gates(job).size()) ++merged_job_count;
  }
  EXPECT_GT(merged_job_count, 150);
}

}  // namespace
}  // namespace paulimesh
