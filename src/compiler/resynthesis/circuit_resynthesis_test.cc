#include "compiler/resynthesis/circuit_resynthesis.h"

#include <gtest/gtest.h>

#include <cmath>

#include "compiler/angle.h"
#include "compiler/resynthesis/phase_balancing.h"
#include "compiler/resynthesis/rotation_recovery.h"
#include "reference/random_jobs.h"
#include "reference/symmetry_checks.h"

namespace paulimesh {
namespace {

Job replace_gates(Job job, const std::vector<Rotation>& rotations) {
  job.circuit = {{{UnitaryGate{rotations}}}, 1, true};
  return job;
}

size_t count_gates(const Program& program) {
  size_t count = 0;
  for (const GrowthStep& step : program.steps) {
    for (const Round* round : list_operations<Round>(step)) count += round->gates.size();
  }
  return count;
}

// XXZ steps on a ring. With `is_synthesized`, each bond is between opposite Z rotations of both its qubits, which
// commute with it only as a whole, and each angle has a rounding error.
Job make_xxz_ring(bool is_synthesized, double max_field = 0) {
  constexpr uint32_t kQubitCount = 8;
  std::mt19937 random(1);
  const auto draw_number = [&] { return static_cast<double>(random() % 2001) / 1000 - 1; };
  Layers layers(1);
  for (uint32_t layer = 0; layer < 8; ++layer) {
    for (uint32_t first = layer % 2; first < kQubitCount; first += 2) {
      const std::vector<uint32_t> qubits{first, (first + 1) % kQubitCount};
      const double phase = 3 * draw_number();
      const auto add_phases = [&](double angle) {
        if (!is_synthesized) return;
        for (const uint32_t qubit : qubits) layers[0].push_back(make_named_gate("rz", {qubit}, {angle}));
      };
      add_phases(phase);
      for (const auto& [name, angle] : {std::pair{"rxx", 0.1}, {"ryy", 0.1}, {"rzz", 0.06}}) {
        layers[0].push_back(make_named_gate(name, qubits, {angle + (is_synthesized ? 1e-13 * draw_number() : 0)}));
      }
      add_phases(-phase);
    }
    for (uint32_t qubit = 0; qubit < kQubitCount && layer % 2 == 1 && max_field != 0; ++qubit) {
      layers[0].push_back(make_named_gate("rz", {qubit}, {max_field * std::sin(qubit + 1)}));
    }
  }
  return flatten_job(make_circuit_job(kQubitCount, layers));
}

TEST(QuaternionTest, ElementaryFunctionsAgreeWithTheLibrary) {
  for (int step = -700; step <= 700; ++step) {
    const double angle = step * 0.01;
    const Quaternion rotation = Quaternion::make_rotation(1, angle);
    EXPECT_NEAR(rotation.components[0], std::cos(angle / 2), 4e-16);
    EXPECT_NEAR(rotation.components[2], std::sin(angle / 2), 4e-16);
    const double x = 3 * std::cos(angle);
    const double y = 3 * std::sin(angle);
    EXPECT_NEAR(compute_polar_angle(y, x), std::atan2(y, x), 1e-15);
  }
}

// Special angles give degenerate blocks: local gates, CNOTs, swaps and equal interaction angles.
TEST(CircuitResynthesisTest, RecoveredRotationsOfRandomCircuitsAgreeWithStateVectors) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    RandomJobOptions options;
    options.qubit_count = 2 + seed % 3;
    options.max_factor_count = seed % 5 == 0 ? 3 : 2;
    options.repeat = 1;
    options.layer_count = 1 + seed % 7;
    options.clifford_fraction = 0.25 * static_cast<double>(seed / 3 % 5);
    options.special_angle_fraction = seed % 2 == 0 ? 0.8 : 0;
    options.parameter_count = seed % 11 == 0 ? 2 : 0;
    Job job = flatten_job(make_random_job(options, seed));
    SCOPED_TRACE(seed);
    const std::optional<BlockCircuit> circuit = collect_blocks(job.circuit.layers.front(), job.qubit_count);
    ASSERT_TRUE(circuit);
    const std::optional<std::vector<Rotation>> rotations = recover_rotations(*circuit);
    ASSERT_TRUE(rotations);
    Job recovered_job = replace_gates(job, *rotations);
    recovered_job.arithmetic_version = 1;
    expect_exact_values(job, compile_program(recovered_job, {}), 1e-9);
  }
}

TEST(CircuitResynthesisTest, SynthesizedCircuitHasTheGatesAndSymmetriesOfItsSource) {
  const Program expected = compile_with_symmetries(make_xxz_ring(false));
  Job job = make_xxz_ring(true);
  const Program actual = compile_with_symmetries(job);
  EXPECT_EQ(count_gates(actual), count_gates(expected));
  EXPECT_EQ(count_step_operations<Round>(actual), count_step_operations<Round>(expected));
  EXPECT_EQ(actual.symmetry.get_order(), 2);
  EXPECT_EQ(actual.steps.front().operations, actual.steps.back().operations);
  expect_exact_values(job, actual);
  job.arithmetic_version = 1;
  EXPECT_GT(count_gates(compile_program(job, {})), 2 * count_gates(expected));
}

TEST(CircuitResynthesisTest, FieldsReturnToOneLayerOfEachStep) {
  const Job job = make_xxz_ring(true, 0.1);
  const Program expected = compile_with_symmetries(make_xxz_ring(false, 0.1));
  const Program actual = compile_with_symmetries(job);
  EXPECT_EQ(count_gates(actual), count_gates(expected));
  EXPECT_EQ(actual.steps.back().end_layer, expected.steps.back().end_layer);
  EXPECT_EQ(actual.steps.at(1).operations, actual.steps.at(2).operations);
  expect_exact_values(job, actual);
}

// Exchange blocks about any axes with any signs, between fields, Clifford gates and other interactions.
TEST(CircuitResynthesisTest, BalancedPhasesOfRandomCircuitsAgreeWithStateVectors) {
  std::mt19937 random(1);
  size_t balanced_count = 0;
  for (uint32_t trial = 0; trial < 300; ++trial) {
    Layers layers(1);
    for (uint32_t index = 0; index < 30; ++index) {
      const uint32_t first = random() % 4;
      const uint32_t second = (first + 1 + random() % 3) % 4;
      const double angle = static_cast<double>(random() % 2001) / 400 - 2.5;
      const uint32_t kind = random() % 16;
      if (kind < 7) {
        layers[0].push_back(make_named_gate("rxx", {first, second}, {angle}));
        layers[0].push_back(make_named_gate("ryy", {first, second}, {kind == 0 ? -angle : angle}));
        if (kind < 4) layers[0].push_back(make_named_gate("rzz", {first, second}, {kind == 1 ? angle : 0.3}));
      } else if (kind < 13 || trial % 2 == 0) {
        layers[0].push_back(make_named_gate("rz", {first}, {angle}));
      } else {
        layers[0].push_back(kind == 13 ? make_named_gate("h", {first})
                                       : make_named_gate(kind == 14 ? "cx" : "swap", {first, second}));
      }
    }
    Job job = make_circuit_job(4, layers);
    job.observables = {{"", {{{{0, Pauli::kX}, {1, Pauli::kY}}, 1}, {{{2, Pauli::kX}}, 0.5}, {{{3, Pauli::kZ}}, 0.2}}}};
    const auto balanced = balance_phases(recover_rotations(collect_blocks(layers[0], 4).value()).value(), 4);
    if (!balanced) continue;
    ++balanced_count;
    SCOPED_TRACE(trial);
    Job balanced_job = replace_gates(job, *balanced);
    balanced_job.arithmetic_version = 1;
    expect_exact_values(job, compile_program(balanced_job, {}), 1e-9);
  }
  EXPECT_GT(balanced_count, 250);
}

TEST(CircuitResynthesisTest, CircuitsThatGainNothingAreKept) {
  std::vector<Gate> gates = make_xxz_ring(false).circuit.layers.front();
  EXPECT_FALSE(undo_synthesis(gates, 8));
  gates.push_back(make_named_gate("rxx", {0, 4}, {std::nextafter(0.1, 1.0)}));
  gates.push_back(make_named_gate("rx", {0}, {0.5}));
  EXPECT_FALSE(undo_synthesis(gates, 8));
  gates = make_xxz_ring(true).circuit.layers.front();
  EXPECT_TRUE(undo_synthesis(gates, 8));
  gates.emplace_back(AmplitudeDamping{0, 0.1});
  EXPECT_FALSE(undo_synthesis(gates, 8));
}

TEST(CircuitResynthesisTest, RoundingErrorsOfQuarterTurnsAreRemoved) {
  Layers layers(1);
  for (uint32_t qubit = 0; qubit < 3; ++qubit) {
    layers[0].push_back(make_named_gate("rx", {qubit}, {0.05 + qubit * kQuarterTurn}));
    layers[0].push_back(make_named_gate("rz", {qubit}, {kQuarterTurn + 1e-13}));
  }
  const Program program = compile_program(flatten_job(make_circuit_job(3, layers)), {});
  const std::vector<const Round*> rounds = list_operations<Round>(program.steps.at(0));
  ASSERT_EQ(rounds.size(), 1);
  std::set<double> magnitudes;
  for (const CompiledGate& gate : rounds[0]->gates) magnitudes.insert(std::abs(gate.angle));
  ASSERT_EQ(magnitudes.size(), 1);
  EXPECT_NEAR(*magnitudes.begin(), 0.05, 1e-15);
}

}  // namespace
}  // namespace paulimesh
