#include "circuit/states/parametric_preparation.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// Bug 1340.
TEST(ParametricPreparationTest, OnlyStringsInTheLightConeOfARotationHaveADerivative) {
  constexpr uint32_t kQubitCount = 4;
  ParametricPreparation preparation;
  preparation.states.emplace_back().symbols = "0+r1";
  preparation.rotations = {{{{0, Pauli::kY}}, 0.3, {{0, 1}}},
                           {{{0, Pauli::kX}, {1, Pauli::kZ}}, 0.4, {}},
                           {{{1, Pauli::kZ}, {2, Pauli::kZ}}, 0.5, {{0, 1}}},
                           {{{2, Pauli::kX}, {3, Pauli::kY}}, 0.6, {}}};
  const PreparedStates states = prepare_states(preparation.states, preparation.rotations, kStateForms, kQubitCount);
  const auto shifted =
      prepare_shifted_states(preparation, preparation.rotations, states, ShiftedStateStorage::kResident, kQubitCount);
  ASSERT_NE(shifted, nullptr);
  for (size_t rotation = 0; rotation < 2; ++rotation) {
    size_t skipped_count = 0;
    for (uint32_t code = 0; code < 1U << 2 * kQubitCount; ++code) {
      PauliString string(kQubitCount);
      for (uint32_t qubit = 0; qubit < kQubitCount; ++qubit)
        string.set_pauli(qubit, static_cast<Pauli>(code >> 2 * qubit & 3));
      if (shifted->may_have_derivative(string, rotation)) continue;
      ++skipped_count;
      EXPECT_NEAR(shifted->states[2 * rotation]->get_expectation(string),
                  shifted->states[2 * rotation + 1]->get_expectation(string), 1e-14);
    }
    // The cones are Y0 Z1, and Z1 Y2 Y3.
    EXPECT_EQ(skipped_count, rotation == 0 ? 32 : 8);
  }
}

}  // namespace
}  // namespace paulimesh
