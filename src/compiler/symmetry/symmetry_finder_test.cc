#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <numbers>

#include "circuit/job_file/job_reader.h"
#include "reference/symmetry_checks.h"

namespace paulimesh {
namespace {

using ::testing::ElementsAre;

// `model_fields` and `job_fields` are JSON members. The first has the size, and the second the observable.
Job make_hubbard_job(std::string_view model_fields, std::string_view job_fields, uint32_t step_count = 2) {
  return parse_job(fmt::format(R"({{"model": {{"type": "hubbard", "interaction": 4, "time_step": 0.1, "steps": {}, {}}},
                                   "truncation": {{"cutoff": 1e-4}}, {}}})",
                               step_count, model_fields, job_fields),
                   "test");
}

std::string format_observable(std::string_view pauli) {
  return fmt::format(R"("observable": [{{"pauli": "{}", "coefficient": 1}}])", pauli);
}

uint32_t find_hubbard_order(std::string_view model_fields, std::string_view pauli) {
  return find_checked_order(make_hubbard_job(model_fields, format_observable(pauli)));
}

std::vector<bool> list_continuation_flags(const Program& program) {
  std::vector<bool> flags;
  for (const Round* round : list_operations<Round>(program.steps.front())) flags.push_back(round->continues_group);
  return flags;
}

// Returns ZZ rotations on the bonds of a ring, followed by X rotations.
Layers make_ising_ring(uint32_t qubit_count) {
  Layers layers(2);
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    layers[0].push_back(make_named_gate("rzz", {qubit, (qubit + 1) % qubit_count}, {0.2}));
    layers[1].push_back(make_named_gate("rx", {qubit}, {0.3}));
  }
  return layers;
}

Job measure_all_qubits(Job job, Pauli letter) {
  job.observables[0].terms.clear();
  for (uint32_t qubit = 0; qubit < job.qubit_count; ++qubit) job.observables[0].terms.push_back({{{qubit, letter}}, 1});
  return job;
}

TEST(SymmetryFinderTest, FindsTheGroupsOfHubbardObservables) {
  const std::string size = R"("size": [6, 6])";
  EXPECT_EQ(find_hubbard_order(size, "Z21"), 8);
  EXPECT_EQ(find_hubbard_order(size, "Z20"), 8);
  EXPECT_EQ(find_hubbard_order(size, "Z19"), 4);
  EXPECT_EQ(find_hubbard_order(size, "Z21 Z57"), 48);
  EXPECT_EQ(find_hubbard_order(size + R"(, "order": 2)", "Z21"), 8);
  EXPECT_EQ(find_hubbard_order(R"("size": [5, 5])", "Z12"), 8);
  EXPECT_EQ(find_hubbard_order(size + R"(, "next_hopping": 0.3)", "Z21"), 4);
  const auto find_quantity_order = [&](std::string_view quantity) {
    return find_checked_order(make_hubbard_job(size, fmt::format(R"("observable": {{"quantity": {}}})", quantity)));
  };
  EXPECT_EQ(find_quantity_order(R"("double_occupancy", "site": 21)"), 16);
  EXPECT_EQ(find_quantity_order(R"("spin_correlation", "sites": [20, 21])"), 16);
  EXPECT_EQ(find_quantity_order(R"("spin_correlation", "sites": [19, 20])"), 8);
  EXPECT_EQ(find_quantity_order(R"("energy")"), 192);
}

TEST(SymmetryFinderTest, HubbardElementsAgreeWithStateVectors) {
  EXPECT_EQ(find_hubbard_order(R"("size": [2, 2])", "Z0"), 8);
  EXPECT_EQ(find_hubbard_order(R"("size": [2, 2], "order": 2)", "Z0 Z4"), 48);
  EXPECT_EQ(find_hubbard_order(R"("size": [2, 2], "potentials": [0.1, 0.2, 0.3, 0.5])", "Z0"), 4);
  EXPECT_EQ(find_hubbard_order(R"("size": [2, 3], "next_hopping": 0.3)", "Z1"), 4);
  EXPECT_EQ(find_hubbard_order(R"("size": [1, 4], "boundary": "periodic")", "Z0 Z1"), 8);
}

TEST(SymmetryFinderTest, JoinsRoundsOnlyForAReflection) {
  const std::string size = R"("size": [4, 4])";
  const Program diagonal = compile_with_symmetries(make_hubbard_job(size, format_observable("Z5")));
  EXPECT_THAT(list_continuation_flags(diagonal), ElementsAre(false, true, false, true, false));
  EXPECT_EQ(diagonal.steps.front().operations, diagonal.steps.back().operations);
  const Program off_diagonal = compile_with_symmetries(make_hubbard_job(size, format_observable("Z1")));
  EXPECT_THAT(list_continuation_flags(off_diagonal), ElementsAre(false, false, false, false, false));
}

TEST(SymmetryFinderTest, LayersTooLargeToJoinKeepTheOtherSymmetries) {
  EXPECT_EQ(find_hubbard_order(R"("size": [26, 26])", "Z0"), 4);
}

TEST(SymmetryFinderTest, ReorderedRoundsKeepTheValues) {
  // One spin of the 4x4 lattice has 16 qubits, and all four hopping layers.
  Job job = make_hubbard_job(R"("size": [4, 4])", format_observable("Z5"), 1);
  job.qubit_count = 16;
  job.circuit.layers.pop_back();
  for (std::vector<Gate>& layer : job.circuit.layers) layer.resize(layer.size() / 2);
  const Program program = compile_with_symmetries(job);
  EXPECT_THAT(list_continuation_flags(program), ElementsAre(true, false, true, false));
  expect_exact_values(job, program);
}

TEST(SymmetryFinderTest, LayersThatOnlyNearlyCommuteAreNotExchanged) {
  Job job = make_hubbard_job(R"("size": [2, 2])", format_observable("Z0"));
  // The outer bonds become stronger, so the lattice is still symmetric but its two layers no longer commute.
  for (const size_t layer : {0, 2}) {
    for (const size_t gate : {2, 3, 6, 7}) {
      double& angle = std::get<UnitaryGate>(job.circuit.layers[layer].at(gate)).rotations[0].constant;
      angle = std::nextafter(angle, 1.0);
    }
  }
  EXPECT_EQ(find_checked_order(job), 4);
}

TEST(SymmetryFinderTest, FindsTranslationsAndMirrorsOfASum) {
  const Job job = measure_all_qubits(make_circuit_job(6, make_ising_ring(6), 2), Pauli::kX);
  EXPECT_EQ(find_checked_order(job), 12);
  Job staggered = job;
  for (size_t qubit = 1; qubit < 6; qubit += 2) staggered.observables[0].terms[qubit].coefficient = -1;
  EXPECT_EQ(find_checked_order(staggered), 12);
  EXPECT_EQ(std::ranges::count(compile_with_symmetries(staggered).symmetry.elements, true,
                               &ModePermutation::negates_observable),
            6);
}

TEST(SymmetryFinderTest, SelectsABasisInWhichSpinRotationsAndTranslationsPermuteModes) {
  for (const Pauli axis : {Pauli::kX, Pauli::kY, Pauli::kZ}) {
    for (const uint32_t qubit_count : {6, 40}) {
      Layers layers(2);
      for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
        for (const Pauli letter : {Pauli::kX, Pauli::kY, Pauli::kZ}) {
          const SparsePauli generator{{qubit, letter}, {(qubit + 1) % qubit_count, letter}};
          layers[qubit % 2].push_back(letter == axis ? make_pauli_gate(generator, 0.1)
                                                     : make_pauli_gate(generator, -0.2));
        }
      }
      // These Pauli operators give each repetition another basis.
      for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
        layers[1].push_back(make_pauli_gate({{qubit, axis}}, std::numbers::pi));
      }
      // The rotation about `axis`, the mirror, and the translations by two qubits.
      EXPECT_EQ(find_checked_order(measure_all_qubits(make_circuit_job(qubit_count, layers, 3), axis)),
                2 * qubit_count);
    }
  }
}

TEST(SymmetryFinderTest, UnrolledStepsKeepTheirGroupAndShareTheirOperations) {
  for (const auto* fields : {R"("size": [4, 4])", R"("size": [5, 5])", R"("size": [6, 6], "order": 2)"}) {
    const Job job = make_hubbard_job(fields, format_observable("Z0"), 6);
    const Program expected = compile_with_symmetries(job);
    const Program actual = compile_with_symmetries(flatten_job(job));
    EXPECT_EQ(actual.symmetry.get_order(), 8) << fields;
    ASSERT_EQ(actual.steps.size(), expected.steps.size());
    for (size_t index = 0; index < actual.steps.size(); ++index) {
      EXPECT_EQ(*actual.steps[index].operations, *expected.steps[index].operations);
      EXPECT_EQ(actual.steps[index].operations, actual.steps[index % (actual.steps.size() / 6)].operations);
      EXPECT_EQ(actual.steps[index].ends_repetition, index + 1 == actual.steps.size());
    }
  }
}

TEST(SymmetryFinderTest, ReorderedGatesOfAnOddLatticeKeepTheReflection) {
  Job job = flatten_job(make_hubbard_job(R"("size": [5, 5])", format_observable("Z12"), 6));
  // As in a topological order, the hopping gates of one spin come before those of the other in each step.
  std::vector<Gate>& gates = job.circuit.layers.front();
  const size_t step_size = gates.size() / 6;
  for (size_t step = 0; step < 6; ++step) {
    std::stable_partition(gates.begin() + step * step_size, gates.begin() + (step + 1) * step_size - 25,
                          [&](const Gate& gate) {
                            return (std::get<UnitaryGate>(gate).rotations[0].generator[0].qubit < 25) == (step == 0);
                          });
  }
  const Program program = compile_with_symmetries(job);
  EXPECT_EQ(program.symmetry.get_order(), 8);
  EXPECT_EQ(program.steps.back().end_layer, 30);
  EXPECT_EQ(program.steps.front().operations, program.steps.back().operations);
  expect_invariant_terms(program);
}

TEST(SymmetryFinderTest, AngleThatDiffersInItsLastBitBreaksASymmetry) {
  Layers layers = make_ising_ring(6);
  EXPECT_EQ(find_checked_order(make_circuit_job(6, layers)), 2);
  layers[1][1] = make_named_gate("rx", {1}, {std::nextafter(0.3, 1.0)});
  EXPECT_EQ(find_checked_order(make_circuit_job(6, layers)), 1);
}

TEST(SymmetryFinderTest, SignsThatCannotBeSolvedBreakASymmetry) {
  // Sign changes of modes can move a negative bond, unless Z rotations pin the sign of each Z.
  Layers layers = make_ising_ring(5);
  layers[0][0] = make_named_gate("rzz", {0, 1}, {-0.2});
  EXPECT_EQ(find_checked_order(make_circuit_job(5, layers, 2)), 2);
  for (uint32_t qubit = 0; qubit < 5; ++qubit) layers[0].push_back(make_named_gate("rz", {qubit}, {0.1}));
  EXPECT_EQ(find_checked_order(make_circuit_job(5, layers, 2)), 1);
}

TEST(SymmetryFinderTest, GradientNeedsEqualDerivatives) {
  Layers layers = make_ising_ring(4);
  for (uint32_t qubit = 0; qubit < 4; ++qubit) {
    layers[1][qubit] = UnitaryGate{{{{{qubit, Pauli::kX}}, 0, {{qubit % 2, qubit == 3 ? -1.0 : 1.0}}}}};
  }
  Job job = measure_all_qubits(make_circuit_job(4, layers, 2), Pauli::kZ);
  job.parameter_names = {"even", "odd"};
  job.parameter_points = {{0.3, 0.3}};
  EXPECT_EQ(find_checked_order(job), 8);
  job.gradient = true;
  EXPECT_EQ(find_checked_order(job), 4);
  job.parameter_points = {{0, 0}};
  EXPECT_EQ(find_checked_order(job), 4);
}

TEST(SymmetryFinderTest, GroupIsTheSameFromTwoRepetitionsOn) {
  // The Clifford gate moves the second repetition's rotations, which then have only one of the ring's mirrors.
  for (const auto& [gate, expected_order] :
       {std::pair{make_named_gate("swap", {0, 1}), 4U}, std::pair{make_named_gate("cx", {0, 1}), 1U}}) {
    Layers layers = make_ising_ring(6);
    layers.insert(layers.begin(), {gate});
    Job job = measure_all_qubits(make_circuit_job(6, layers), Pauli::kZ);
    EXPECT_EQ(find_checked_order(job), 12);
    job.circuit.repeat = 2;
    const SymmetryGroup group = compile_with_symmetries(job).symmetry;
    EXPECT_LE(group.get_order(), expected_order);
    for (job.circuit.repeat = 2; job.circuit.repeat < 5; ++job.circuit.repeat) {
      EXPECT_EQ(find_checked_order(job), group.get_order());
      EXPECT_EQ(compile_with_symmetries(job).symmetry.elements, group.elements);
    }
  }
}

TEST(SymmetryFinderTest, LargeGroupIsLimitedToASortedSubgroup) {
  const Job job =
      make_hubbard_job(R"("size": [12, 12], "boundary": "periodic")", R"("observable": {"quantity": "energy"})", 1);
  const Program program = compile_with_symmetries(job);
  const std::vector<ModePermutation>& elements = program.symmetry.elements;
  EXPECT_EQ(elements.size(), kMaxSymmetryOrder);
  EXPECT_EQ(elements.front(), make_identity_permutation(576));
  EXPECT_TRUE(std::ranges::is_sorted(elements, {}, &ModePermutation::images));
  for (size_t index = 0; index < elements.size(); ++index) {
    const ModePermutation product = compose_permutations(elements[index], elements[index * 7 % elements.size()]);
    ASSERT_TRUE(std::ranges::binary_search(elements, product.images, {}, &ModePermutation::images));
  }
  expect_invariant_terms(program);
}

TEST(SymmetryFinderTest, LayerMaySpanSeveralRounds) {
  const Program program = compile_with_symmetries(make_circuit_job(600, make_ising_ring(600)));
  EXPECT_EQ(program.symmetry.get_order(), 2);
  EXPECT_THAT(list_continuation_flags(program), ElementsAre(true, false, true, false));
  expect_invariant_terms(program);
}

TEST(SymmetryFinderTest, QubitsApartFromTheObservableAddNoElements) {
  Layers layers = make_ising_ring(4);
  for (uint32_t qubit = 4; qubit < 8; ++qubit) layers[1].push_back(make_named_gate("rx", {qubit}, {0.3}));
  EXPECT_EQ(find_checked_order(make_circuit_job(10, layers)), 2);
}

TEST(SymmetryFinderTest, IdleQubitsOfTheObservableAddNoElements) {
  Job job = measure_all_qubits(make_circuit_job(6, make_ising_ring(6)), Pauli::kZ);
  job.qubit_count = 46;
  for (ObservableTerm& term : job.observables[0].terms) {
    for (uint32_t qubit = 6; qubit < 46; ++qubit) term.pauli.push_back({qubit, Pauli::kZ});
  }
  EXPECT_EQ(find_checked_order(job), 12);
}

TEST(SymmetryFinderTest, ElementsThatFixMostStringsAreLeftOut) {
  // A string of few branches meets few of the 200 equivalent qubits around qubit 0.
  Layers layers(2);
  layers[1].push_back(make_named_gate("rx", {0}, {0.1}));
  for (uint32_t qubit = 1; qubit <= 200; ++qubit) {
    layers[0].push_back(make_named_gate("rzz", {0, qubit}, {0.2}));
    layers[1].push_back(make_named_gate("rx", {qubit}, {0.1}));
  }
  EXPECT_LE(find_checked_order(make_circuit_job(201, layers)), 2);
}

TEST(SymmetryFinderTest, HeisenbergRingInAFieldKeepsItsLatticeMaps) {
  Layers layers(3);
  for (uint32_t qubit = 0; qubit < 6; ++qubit) {
    for (const auto* name : {"rxx", "ryy", "rzz"}) {
      layers[qubit % 2].push_back(make_named_gate(name, {qubit, (qubit + 1) % 6}, {0.1}));
    }
    layers[2].push_back(make_named_gate("rx", {qubit}, {0.2}));
  }
  EXPECT_EQ(find_checked_order(measure_all_qubits(make_circuit_job(6, layers, 2), Pauli::kZ)), 6);
}

TEST(SymmetryFinderTest, NoisyProgramHasNoSymmetry) {
  Layers layers = make_ising_ring(4);
  layers.push_back({AmplitudeDamping{1, 0.1}});
  EXPECT_EQ(compile_with_symmetries(make_circuit_job(4, layers)).symmetry.get_order(), 1);
}

// Each layer is the orbit of a random string under the rotations of a ring, with random signs in half of the circuits.
TEST(SymmetryFinderTest, RandomCyclicCircuitsAgreeWithStateVectors) {
  std::mt19937 random(7);
  size_t symmetric_count = 0;
  for (uint32_t trial = 0; trial < 150; ++trial) {
    const uint32_t qubit_count = 3 + random() % 3;
    Layers layers(1 + random() % 4);
    for (std::vector<Gate>& layer : layers) {
      const auto first_letter = static_cast<Pauli>(1 + random() % 3);
      const auto second_letter = random() % 2 == 0 ? first_letter : Pauli::kI;
      const uint32_t distance = 1 + random() % (qubit_count - 1);
      for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
        SparsePauli generator{{qubit, first_letter}};
        if (second_letter != Pauli::kI) generator.push_back({(qubit + distance) % qubit_count, second_letter});
        layer.push_back(make_pauli_gate(generator, trial % 2 == 0 && random() % 4 == 0 ? -0.4 : 0.4));
      }
    }
    const Job job = measure_all_qubits(make_circuit_job(qubit_count, layers, 2), static_cast<Pauli>(1 + random() % 3));
    SCOPED_TRACE(trial);
    if (find_checked_order(job) > 1) ++symmetric_count;
  }
  EXPECT_GT(symmetric_count, 50);
}

}  // namespace
}  // namespace paulimesh
