#include "pauli/parity_solver.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>
#include <set>

namespace paulimesh {
namespace {

constexpr Mode kVariableCount = 9;

ModeList list_variables(uint32_t mask) {
  ModeList variables;
  for (; mask != 0; mask &= mask - 1) variables.push_back(static_cast<Mode>(std::countr_zero(mask)));
  return variables;
}

template <typename Value>
Value sum_values(const std::vector<Value>& values, uint32_t mask) {
  Value sum = 0;
  for (const Mode variable : list_variables(mask)) sum ^= values[variable];
  return sum;
}

TEST(ParitySolverTest, AgreesWithTheEnumeratedSpan) {
  for (uint32_t seed = 0; seed < 24; ++seed) {
    std::mt19937_64 random(seed);
    ParitySolver solver(kVariableCount);
    std::set<uint32_t> span = {0};
    std::vector<uint32_t> equations(seed / 2);
    std::vector<uint8_t> right_sides;
    const uint64_t known_solution = random();
    for (uint32_t& equation : equations) {
      equation = random() % (1U << kVariableCount);
      EXPECT_EQ(solver.add_equation(list_variables(equation)), !span.contains(equation));
      for (const uint32_t sum : std::set(span)) span.insert(sum ^ equation);
      right_sides.push_back(std::popcount(equation & known_solution) % 2);
    }
    const std::vector<uint8_t> solution = solver.solve_system(right_sides);
    for (size_t index = 0; index < equations.size(); ++index)
      EXPECT_EQ(sum_values(solution, equations[index]), right_sides[index]);
    const auto hashes = solver.solve_homogeneous_system([](uint64_t variable) { return uint64_t{1} << variable; });
    for (uint32_t mask = 0; mask < 1U << kVariableCount; ++mask) {
      EXPECT_EQ(sum_values(hashes, mask) == 0, span.contains(mask));
      EXPECT_EQ(solver.compute_remainder(list_variables(mask)).empty(), span.contains(mask));
    }
  }
}

}  // namespace
}  // namespace paulimesh
