#include "engine/matrix/gate_lanes.h"

#include <gtest/gtest.h>

#include <random>
#include <set>
#include <utility>

#include "engine/state/engine_options.h"

namespace paulimesh::matrix {
namespace {

// `gates_by_mode` is a result of make_random_gates.
GateLanes make_gate_lanes(MemoryBudget& budget, const std::vector<std::vector<uint32_t>>& gates_by_mode,
                          size_t gate_count) {
  std::vector<size_t> offsets = {0};
  std::vector<uint32_t> mode_gates;
  for (const std::vector<uint32_t>& gates : gates_by_mode) {
    mode_gates.insert(mode_gates.end(), gates.begin(), gates.end());
    offsets.push_back(mode_gates.size());
  }
  GateLanes lanes(budget);
  lanes.assign_gates(offsets, mode_gates, gate_count);
  return lanes;
}

// Returns the gates of each mode. A gate has 1 to 4 modes that lie close together.
std::vector<std::vector<uint32_t>> make_random_gates(size_t mode_count, size_t gate_count, std::mt19937& random) {
  std::vector<std::vector<uint32_t>> gates_by_mode(mode_count);
  for (uint32_t gate = 0; gate < gate_count; ++gate) {
    const size_t first_mode = random() % mode_count;
    std::set<size_t> modes;
    for (size_t index = 0; index <= gate % 4; ++index) modes.insert((first_mode + random() % 20) % mode_count);
    for (const size_t mode : modes) gates_by_mode[mode].push_back(gate);
  }
  return gates_by_mode;
}

TEST(GateLanesTest, ListsEachGateWithAnOddCountAtItsFirstPosition) {
  if (detect_instruction_set() != InstructionSet::kAvx512) GTEST_SKIP() << "the processor lacks AVX-512";
  std::mt19937 random(1);
  MemoryBudget budget;
  for (const auto& [mode_count, gate_count] : {std::pair(5U, 40U), std::pair(600U, 500U), std::pair(1024U, 65536U)}) {
    const auto gates_by_mode = make_random_gates(mode_count, gate_count, random);
    const GateLanes lanes = make_gate_lanes(budget, gates_by_mode, gate_count);
    ASSERT_FALSE(lanes.is_empty());
    for (size_t inverse_density = 1; inverse_density < 2000; inverse_density *= 3) {
      ModeList modes;
      std::vector<uint32_t> candidates;
      for (size_t mode = 0; mode < mode_count; ++mode) {
        if (random() % inverse_density != 0) continue;
        modes.push_back(mode);
        candidates.insert(candidates.end(), gates_by_mode[mode].begin(), gates_by_mode[mode].end());
      }
      std::vector<uint32_t> counts(gate_count);
      for (const uint32_t gate : candidates) ++counts[gate];
      std::vector<uint32_t> expected_gates;
      std::vector<uint32_t> expected_positions;
      for (uint32_t position = 0; position < candidates.size(); ++position) {
        if (std::exchange(counts[candidates[position]], 0) % 2 == 0) continue;
        expected_gates.push_back(candidates[position]);
        expected_positions.push_back(position);
      }
      std::vector<uint32_t> gates(candidates.size() + GateLanes::kPaddingCount);
      std::vector<uint32_t> positions(gates.size());
      gates.resize(lanes.list_gates(modes, gates.data(), positions.data()));
      positions.resize(gates.size());
      EXPECT_EQ(gates, expected_gates);
      EXPECT_EQ(positions, expected_positions);
    }
  }
}

TEST(GateLanesTest, StaysEmptyBeyondItsLimits) {
  std::mt19937 random(1);
  MemoryBudget budget;
  EXPECT_TRUE(make_gate_lanes(budget, make_random_gates(1025, 10, random), 10).is_empty());
  EXPECT_TRUE(make_gate_lanes(budget, make_random_gates(100, 65537, random), 65537).is_empty());
  EXPECT_TRUE(make_gate_lanes(budget, {{0}, {0}, {0}, {0}, {0}}, 1).is_empty());
}

}  // namespace
}  // namespace paulimesh::matrix
