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

}  // namespace
}  // namespace paulimesh
