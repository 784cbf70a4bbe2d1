#pragma once

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <tuple>

#include "compiler/symmetry/mode_algebra.h"
#include "compiler/symmetry/symmetry_finder.h"
#include "compiler/test_circuits.h"
#include "reference/state_vector.h"

// Checks of programs and their symmetries, which use Pauli strings and state vectors instead of the finder's algebra.
namespace paulimesh {

// Returns the image of `modes` under `element`, as a string in `basis` with coefficient +-1.
inline ObservableTerm map_to_string(const Basis& basis, const ModePermutation& element, const ModeList& modes) {
  PauliString string(basis.get_qubit_count());
  uint32_t exponent = has_imaginary_phase(basis.algebra, modes) ? 1 : 0;
  for (const Mode mode : modes) {
    string *= basis.modes[element.images[mode]];
    exponent += 2 * element.is_negated[mode];
  }
  exponent += string.phase;
  EXPECT_EQ(exponent % 2, 0);
  return {string.list_factors(), exponent % 4 == 0 ? 1.0 : -1.0};
}

// Returns `job` with the image of the program's gates under `element` as its circuit. The observable is not mapped.
inline Job decompile_program(Job job, const Program& program, const ModePermutation& element) {
  const Basis& basis = *program.steps.back().basis;
  std::vector<Gate> gates;
  for (const GrowthStep& step : program.steps) {
    for (const Round* round : list_operations<Round>(step)) {
      for (const CompiledGate& gate : round->gates) {
        const ObservableTerm image = map_to_string(basis, element, gate.generator);
        Rotation rotation{image.pauli, image.coefficient * gate.angle, gate.derivatives};
        for (ParameterTerm& term : rotation.parameter_terms) term.scale *= image.coefficient;
        gates.emplace_back(UnitaryGate{{rotation}});
      }
    }
  }
  job.circuit = {{{gates.rbegin(), gates.rend()}}, 1, true};
  job.parameter_points = {std::vector<double>(job.parameter_names.size())};
  job.observables = {{"", {{{}, program.identity_coefficient}}}};
  std::vector<CompiledTerm> terms = program.observable;
  terms.insert(terms.end(), program.conserved_terms.begin(), program.conserved_terms.end());
  for (const CompiledTerm& term : terms) {
    job.observables[0].terms.push_back(map_to_string(basis, make_identity_permutation(basis.modes.size()), term.modes));
    job.observables[0].terms.back().coefficient *= term.coefficient;
  }
  return job;
}

inline std::vector<ModePermutation> list_elements_or_identity(const Program& program) {
  if (!program.symmetry.elements.empty()) return program.symmetry.elements;
  return {make_identity_permutation(program.initial_basis->modes.size())};
}

// Expects the image of `program` under each element to give the job's values and gradients in random product states.
inline void expect_exact_values(Job job, const Program& program, double tolerance = 1e-11) {
  std::mt19937 random(1);
  job.initial_states.assign(2, std::string(job.qubit_count, '0'));
  for (std::string& state : job.initial_states) {
    for (char& symbol : state) symbol = "01+-rl"[random() % 6];
  }
  const auto list_results = [](const Job& simulated) {
    std::vector<double> results;
    for (const auto& values : compute_exact_values(simulated)) results.push_back(values.back());
    if (!simulated.gradient) return results;
    for (const auto& gradient : compute_exact_gradients(simulated)) {
      results.insert(results.end(), gradient.begin(), gradient.end());
    }
    return results;
  };
  const std::vector<double> expected = list_results(job);
  for (const ModePermutation& element : list_elements_or_identity(program)) {
    const std::vector<double> actual = list_results(decompile_program(job, program, element));
    for (size_t index = 0; index < expected.size(); ++index) ASSERT_NEAR(actual[index], expected[index], tolerance);
  }
}

// Expects each element to permute the gates of each round group, and to map the observable to +- itself.
inline void expect_invariant_terms(const Program& program) {
  const Basis& basis = *program.initial_basis;
  const auto map_terms = [&](const ModePermutation& element) {
    std::multiset<std::tuple<size_t, SparsePauli, double>> terms;
    for (const CompiledTerm& term : program.observable) {
      const ObservableTerm image = map_to_string(basis, element, term.modes);
      terms.emplace(0, image.pauli, (element.negates_observable ? -1 : 1) * image.coefficient * term.coefficient);
    }
    size_t group = 1;
    for (const GrowthStep& step : program.steps) {
      for (const Round* round : list_operations<Round>(step)) {
        for (const CompiledGate& gate : round->gates) {
          const ObservableTerm image = map_to_string(basis, element, gate.generator);
          terms.emplace(group, image.pauli, image.coefficient * gate.angle);
        }
        if (!round->continues_group) ++group;
      }
    }
    return terms;
  };
  const auto expected = map_terms(make_identity_permutation(basis.modes.size()));
  const std::vector<ModePermutation>& elements = program.symmetry.elements;
  for (size_t index = 0; index < elements.size(); index += elements.size() / 16 + 1) {
    ASSERT_TRUE(map_terms(elements[index]) == expected) << "element " << index;
  }
}

inline Program compile_with_symmetries(const Job& job) {
  Job plain_job = job;
  plain_job.use_symmetry = false;
  Program program = compile_program(plain_job, {});
  find_symmetries(program);
  return program;
}

// Returns the order of the job's group after checking it, for at most 12 qubits against state vectors too.
inline uint32_t find_checked_order(const Job& job) {
  const Program program = compile_with_symmetries(job);
  expect_invariant_terms(program);
  if (job.qubit_count <= 12) expect_exact_values(job, program);
  return program.symmetry.get_order();
}

}  // namespace paulimesh
