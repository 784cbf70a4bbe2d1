#include "compiler/passes/angle_grouping.h"

#include <gmock/gmock.h>

namespace paulimesh {
namespace {

Round make_round_of_angles(const std::vector<double>& angles, bool continues_group = false) {
  Round round{{}, nullptr, continues_group};
  for (const double angle : angles) round.gates.push_back({{static_cast<Mode>(2 * round.gates.size())}, angle, {}});
  return round;
}

// Returns the angles of each round after the split.
std::vector<std::vector<double>> list_split_angles(std::vector<Operation> operations) {
  Program program;
  program.steps.push_back({std::make_shared<const std::vector<Operation>>(std::move(operations)), nullptr, 1, true});
  program.steps.push_back(program.steps.front());
  split_rounds_by_angle(program);
  EXPECT_EQ(program.steps[0].operations, program.steps[1].operations);
  std::vector<std::vector<double>> angles;
  for (const Operation& operation : *program.steps[0].operations) {
    std::ranges::transform(std::get<Round>(operation).gates, std::back_inserter(angles.emplace_back()),
                           &CompiledGate::angle);
  }
  return angles;
}

std::vector<double> list_mostly_small_angles() {
  std::vector<double> angles(40, 1e-4);
  angles[7] = 0.1;
  angles[30] = -0.1;
  return angles;
}

TEST(AngleGroupingTest, FewLargeAnglesGetTheirOwnRound) {
  EXPECT_THAT(list_split_angles({make_round_of_angles(list_mostly_small_angles())}),
              testing::ElementsAre(std::vector{0.1, -0.1}, std::vector(38, 1e-4)));
}

TEST(AngleGroupingTest, UniformDisorderStaysInOneRound) {
  std::vector<double> angles;
  for (int index = 1; index <= 200; ++index) angles.push_back(1e-3 * index);
  EXPECT_THAT(list_split_angles({make_round_of_angles(angles)}), testing::ElementsAre(angles));
}

TEST(AngleGroupingTest, GroupOfSeveralRoundsIsUnchanged) {
  const std::vector<double> angles = list_mostly_small_angles();
  EXPECT_THAT(list_split_angles({make_round_of_angles(angles, true), make_round_of_angles(angles)}),
              testing::ElementsAre(angles, angles));
}

}  // namespace
}  // namespace paulimesh
