#include "partition/drift.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// Each of 8 qubits is rotated about the axis of its even mode. Terms have the odd modes of the first 4 qubits.
std::vector<CompiledTerm> drift_through_rotations(double angle) {
  Round round;
  for (Mode mode = 0; mode < 16; mode += 2) round.gates.push_back({{mode}, angle, {}});
  Program program;
  program.initial_basis = std::make_shared<Basis>(Basis{Algebra::kPauli, std::vector<PauliString>(16)});
  GrowthStep step;
  step.operations = std::make_shared<std::vector<Operation>>(1, round);
  return simulate_drift(program, step, std::vector<CompiledTerm>(1000, {{1, 3, 5, 7}, 1}));
}

TEST(DriftTest, SmallAnglesGiveNoDriftedSample) { EXPECT_TRUE(drift_through_rotations(0.05).empty()); }

TEST(DriftTest, TermsBranchOnlyAtAnticommutingGates) {
  const std::vector<CompiledTerm> terms = drift_through_rotations(0.7);
  ASSERT_EQ(terms.size(), 1000U);
  for (Mode mode = 0; mode < 16; mode += 2) {
    const auto has_mode = [&](const CompiledTerm& term) { return std::ranges::binary_search(term.modes, mode); };
    EXPECT_NEAR(std::ranges::count_if(terms, has_mode), mode < 8 ? 500 : 0, mode < 8 ? 60 : 0) << "mode " << mode;
  }
}

}  // namespace
}  // namespace paulimesh
