#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numbers>
#include <random>

#include "compiler/test_circuits.h"

namespace paulimesh {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;

constexpr uint32_t kSize = 6;
constexpr uint32_t kSiteCount = kSize * kSize;
constexpr uint32_t kModeCount = 2 * kSiteCount;
constexpr double kAngle = 0.05;

using Bond = std::pair<uint32_t, uint32_t>;

std::vector<std::vector<Bond>> list_bond_classes() {
  std::vector<std::vector<Bond>> classes(4);
  for (uint32_t site = 0; site < kSiteCount; ++site) {
    if (site % kSize + 1 < kSize) classes[site % 2].emplace_back(site, site + 1);
    if (site + kSize < kSiteCount) classes[2 + site / kSize % 2].emplace_back(site, site + kSize);
  }
  return classes;
}

std::vector<uint32_t> make_permutation(uint64_t seed) {
  std::vector<uint32_t> permutation(kModeCount);
  std::iota(permutation.begin(), permutation.end(), 0);
  if (seed != 0) std::ranges::shuffle(permutation, std::mt19937_64(seed));
  return permutation;
}

// Fermionic mode m has position `positions[m]` in the Jordan-Wigner order, and position p is on qubit `qubits[p]`.
Layers make_hubbard_layers(const std::vector<uint32_t>& positions, const std::vector<uint32_t>& qubits) {
  Layers layers;
  for (const std::vector<Bond>& bonds : list_bond_classes()) {
    std::vector<Gate>& layer = layers.emplace_back();
    for (const uint32_t offset : {0U, kSiteCount}) {
      for (const Bond& bond : bonds) {
        const auto [first, last] = std::minmax(positions[offset + bond.first], positions[offset + bond.second]);
        for (const Pauli letter : {Pauli::kX, Pauli::kY}) {
          SparsePauli generator = {{qubits[first], letter}, {qubits[last], letter}};
          for (uint32_t between = first + 1; between < last; ++between) {
            generator.push_back({qubits[between], Pauli::kZ});
          }
          layer.push_back(make_pauli_gate(generator, kAngle));
        }
      }
    }
  }
  layers.emplace_back();
  for (uint32_t site = 0; site < kSiteCount; ++site) {
    layers.back().push_back(make_pauli_gate(
        {{qubits[positions[site]], Pauli::kZ}, {qubits[positions[kSiteCount + site]], Pauli::kZ}}, kAngle));
  }
  return layers;
}

// Replaces each rotation by a CNOT ladder around an rz gate, with one gate in each layer.
Layers compile_to_ladders(const Layers& layers) {
  Layers compiled;
  for (const std::vector<Gate>& layer : layers) {
    for (const Gate& gate : layer) {
      const Rotation& rotation = std::get<UnitaryGate>(gate).rotations.front();
      const SparsePauli& factors = rotation.generator;
      const auto append_basis_gates = [&](std::string_view y_gate) {
        for (const PauliFactor& factor : factors) {
          if (factor.pauli == Pauli::kZ) continue;
          compiled.push_back({make_named_gate(factor.pauli == Pauli::kX ? "h" : y_gate, {factor.qubit})});
        }
      };
      const auto append_cx = [&](size_t index) {
        compiled.push_back({make_named_gate("cx", {factors[index - 1].qubit, factors[index].qubit})});
      };
      append_basis_gates("sx");
      for (size_t index = 1; index < factors.size(); ++index) append_cx(index);
      compiled.push_back({make_named_gate("rz", {factors.back().qubit}, {rotation.constant})});
      for (size_t index = factors.size() - 1; index > 0; --index) append_cx(index);
      append_basis_gates("sxdg");
    }
  }
  return compiled;
}

void expect_hubbard_program(const Job& job, size_t step_count) {
  const Program program = compile_program(job, {});
  EXPECT_EQ(program.initial_basis->algebra, Algebra::kMajorana);
  EXPECT_EQ(count_step_operations<Round>(program), std::vector<size_t>(step_count, 5));
  EXPECT_THAT(count_step_operations<BasisChange>(program), Each(0));
  for (const GrowthStep& step : program.steps) {
    EXPECT_EQ(step.operations, program.steps.front().operations);
    size_t mode_count = 0;
    for (const Round* round : list_operations<Round>(step)) {
      for (const CompiledGate& gate : round->gates) mode_count += gate.generator.size();
    }
    EXPECT_EQ(mode_count, 2 * 8 * kSize * (kSize - 1) + 4 * kSiteCount);
  }
}

TEST(BasisSelectionTest, HubbardHasTheSameRoundsInEveryOrderAndCompilation) {
  for (const auto& [position_seed, qubit_seed] : {std::pair{0, 0}, {1, 0}, {0, 2}, {3, 4}}) {
    SCOPED_TRACE(::testing::Message() << "seeds " << position_seed << ", " << qubit_seed);
    const Layers layers = make_hubbard_layers(make_permutation(position_seed), make_permutation(qubit_seed));
    for (const Layers& variant : {layers, compile_to_ladders(layers)}) {
      const Job job = make_circuit_job(kModeCount, variant, 3);
      expect_hubbard_program(job, 3);
      expect_hubbard_program(flatten_job(job), 3);
    }
  }
}

TEST(BasisSelectionTest, MeasurementBasisGatesLeaveGeneratorsShort) {
  Job job = flatten_job(make_circuit_job(kModeCount, make_hubbard_layers(make_permutation(0), make_permutation(0)), 3));
  for (uint32_t qubit = 0; qubit < kModeCount; qubit += 2) {
    job.circuit.layers.front().push_back(make_named_gate(qubit % 4 == 0 ? "h" : "sx", {qubit}));
  }
  job.observables.front().terms.front().pauli = {{0, Pauli::kX}};
  expect_hubbard_program(job, 3);
}

TEST(BasisSelectionTest, NoiseDoesNotInfluenceTheBasis) {
  Layers layers = make_hubbard_layers(make_permutation(0), make_permutation(0));
  layers.emplace_back();
  for (uint32_t qubit = 0; qubit < kModeCount; ++qubit) {
    layers.back().emplace_back(PauliChannel{{{{{qubit, Pauli::kX}}, 0.01}, {{{qubit, Pauli::kY}}, 0.01}}});
  }
  expect_hubbard_program(make_circuit_job(kModeCount, layers, 3), 3);
}

TEST(BasisSelectionTest, SweepsFallOutsideLadders) {
  const Layers step = compile_to_ladders(make_hubbard_layers(make_permutation(0), make_permutation(0)));
  Layers layers = step;
  layers.insert(layers.end(), step.begin(), step.end());
  const Job job = make_circuit_job(kModeCount, layers);
  const Program program = compile_program(job, {});
  ASSERT_EQ(program.steps.size(), 2);
  EXPECT_EQ(program.steps.front().end_layer, step.size());
  const Program flat_program = compile_program(flatten_job(job), {});
  EXPECT_EQ(flat_program.steps.front().basis, flat_program.initial_basis);
}

TEST(BasisSelectionTest, FermionicSwapNetworkNeedsNoBasisChange) {
  Layers layers;
  for (uint32_t level = 0; level < kModeCount; ++level) {
    std::vector<Gate>& layer = layers.emplace_back();
    for (uint32_t qubit = level % 2; qubit + 1 < kModeCount; qubit += 2) {
      if (level % 9 == 0) {
        for (const auto* name : {"rxx", "ryy", "rzz"}) {
          layer.push_back(make_named_gate(name, {qubit, qubit + 1}, {kAngle}));
        }
      }
      for (const auto* name : {"swap", "cz"}) layer.push_back(make_named_gate(name, {qubit, qubit + 1}));
    }
  }
  const Job job = make_circuit_job(kModeCount, layers, 4);
  for (const Job& variant : {job, flatten_job(job)}) {
    const Program program = compile_program(variant, {});
    EXPECT_EQ(get_max_generator_length(program), 4);
    EXPECT_THAT(count_step_operations<BasisChange>(program), Each(0));
  }
}

TEST(BasisSelectionTest, TwoLetterSpinModelTakesOneModePerFactor) {
  Layers layers(2);
  for (const std::vector<Bond>& bonds : list_bond_classes()) {
    for (const auto& [first, last] : bonds) layers[0].push_back(make_named_gate("ryy", {first, last}, {kAngle}));
  }
  for (uint32_t site = 0; site < kSiteCount; ++site) layers[1].push_back(make_named_gate("rz", {site}, {kAngle}));
  const Program program = compile_program(make_circuit_job(kSiteCount, layers), {});
  EXPECT_EQ(program.initial_basis->algebra, Algebra::kPauli);
  EXPECT_EQ(get_max_generator_length(program), 2);
  EXPECT_THAT(count_step_operations<Round>(program), ElementsAre(2));
}

TEST(BasisSelectionTest, BasisFollowsScramblingCliffordGates) {
  constexpr uint32_t kQubitCount = 200;
  Layers layers(3);
  for (uint32_t qubit = 0; qubit < kQubitCount; ++qubit) {
    layers[0].push_back(make_named_gate("ry", {qubit}, {std::numbers::pi / 2 + kAngle}));
    layers[1 + qubit % 2].push_back(make_named_gate("cx", {qubit, (qubit + 1) % kQubitCount}));
  }
  const Job job = make_circuit_job(kQubitCount, layers, 50);
  const Program program = compile_program(job, {});
  EXPECT_LE(get_max_generator_length(program), 40);
  EXPECT_THAT(count_step_operations<BasisChange>(program), ::testing::Contains(1).Times(::testing::Le(10)));
  EXPECT_LE(get_max_generator_length(compile_program(flatten_job(job), {})), 60);
}

}  // namespace
}  // namespace paulimesh
