#include "partition/label_space.h"

#include <algorithm>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

constexpr Mode kModeCount = 160;

// A chain whose even and odd bonds form two rounds, with one term on each mode.
TrafficModel make_chain_model() {
  TrafficModel model;
  model.rounds = {{.relative_count = 2}, {.relative_count = 1}};
  TrafficModel::Period& period = model.periods.emplace_back();
  period.time_fraction = 1;
  for (Mode mode = 0; mode < kModeCount; ++mode) {
    model.first_images.push_back(mode);
    period.modes.push_back(mode);
    period.terms.push_back({1, 1.0F / kModeCount, 1.0F / kModeCount});
    if (mode > 0)
      model.gates.push_back({.generator = {static_cast<Mode>(mode - 1), mode}, .rounds = {(mode + 1U) % 2}});
  }
  return model;
}

TEST(LabelSpaceTest, MostFrequentRoundStaysLocal) {
  const TrafficModel model = make_chain_model();
  const std::vector<ParitySolver> solvers = list_local_round_solvers(model, 0.1);
  ASSERT_EQ(solvers.size(), 2U);
  EXPECT_EQ(LabelSpace(model, solvers.back()).get_basis().size(), kModeCount);

  const LabelSpace space(model, solvers.front());
  ASSERT_EQ(space.get_basis().size(), kModeCount / 2U);
  BitSet modes(kModeCount);
  for (const size_t mode : {4, 7, 150}) modes.flip_bit(mode);
  std::vector<size_t> projection;
  space.project_parity(modes).visit_bits([&](size_t mode) { projection.push_back(mode); });
  EXPECT_EQ(projection, (std::vector<size_t>{4, 5, 150, 151}));
}

TEST(LabelSpaceTest, NoRoundStaysLocalIfTheClassesWouldBeTooLarge) {
  EXPECT_EQ(list_local_round_solvers(make_chain_model(), 1.5 / kModeCount).size(), 1U);
}

}  // namespace
}  // namespace paulimesh
