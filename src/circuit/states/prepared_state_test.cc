#include "circuit/states/prepared_state.h"

#include <gtest/gtest.h>

#include "circuit/states/cluster_state.h"
#include "circuit/states/gaussian_state.h"

namespace paulimesh {
namespace {

TEST(PreparedStateTest, DominantParitiesIgnoreASmallRotation) {
  const StateRecipe recipe{.bloch_vectors = list_bloch_vectors("10")};
  for (const double angle : {0.0, 1e-9, 0.3}) {
    const std::vector<Rotation> rotations = {{{{0, Pauli::kX}, {1, Pauli::kY}}, angle, {}}};
    double operation_count = 0;
    for (const auto& state : {make_cluster_state(recipe.bloch_vectors, rotations, operation_count),
                              make_gaussian_state(recipe, rotations, 2, operation_count)}) {
      const PauliString hopping(2, {{0, Pauli::kX}, {1, Pauli::kX}});
      EXPECT_EQ(state->has_small_values(), angle != 0);
      EXPECT_EQ(state->get_parities(hopping) == 0, angle != 0);
      EXPECT_NE(state->get_dominant_parities(hopping), 0);
      EXPECT_EQ(state->get_dominant_parities(PauliString(2, {{0, Pauli::kZ}})), 0);
    }
  }
}

TEST(PreparedStateTest, AStateVectorHasTheValuesAndParitiesOfTheTable) {
  // The last qubit is a mixed cluster of its own.
  std::vector<BlochVector> vectors = list_bloch_vectors("01101001m");
  std::vector<Rotation> rotations;
  for (uint32_t qubit = 0; qubit < 7; ++qubit) {
    rotations.push_back({{{qubit, Pauli::kY}, {qubit + 1, Pauli::kX}}, 0.2 + 0.05 * qubit, {}});
    rotations.push_back({{{qubit, Pauli::kZ}, {7, Pauli::kZ}}, -0.3, {}});
  }
  for (const BlochVector& vector : {BlochVector{0, 0, 1}, {0.36, 0.48, -0.8}, {-0.36, 0.48, 0.8}, {0.3, 0.2, 0.6}}) {
    vectors[2] = vector;
    double operation_count = 0;
    const auto expected = make_cluster_state(vectors, rotations, operation_count);
    const auto state = make_cluster_state(vectors, rotations, operation_count, StateForm::kCompact);
    EXPECT_EQ(state->get_byte_count() < expected->get_byte_count(), vector[2] != 0.6);
    for (uint64_t index = 0; index < 1 << 16; index += 7) {
      PauliString string(9, {});
      string.x[0] = index & 255;
      string.z[0] = index >> 8;
      ASSERT_NEAR(state->get_expectation(string), expected->get_expectation(string), 1e-13);
      ASSERT_EQ(state->get_parities(string) == 0, expected->get_parities(string) == 0);
    }
  }
}

}  // namespace
}  // namespace paulimesh
