#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <mutex>
#include <vector>

#include "accuracy/cumulants/fermions/state_symmetry.h"
#include "base/buffer.h"

namespace paulimesh::cumulants::fermions {

// The value of a longer string is taken to be 0.
inline constexpr size_t kMaxEvaluatedLength = 14;
// A string and the three modes that a quartic gate adds.
inline constexpr size_t kMaxPositionCount = kMaxEvaluatedLength + 1;

// The index of a pair of positions, for `first` < `second`.
constexpr size_t get_position_pair(size_t first, size_t second) { return second * (second - 1) / 2 + first; }

// What a program computes for a string whose modes are sorted by class.
struct ProgramShape {
  enum class Result : uint8_t {
    kMoment,
    // The change of the moment under the quadratic gates. The slots then hold the moments of all subsequences.
    kHopSum,
    // The moment of the string without one mode, followed by three added modes.
    // It reads the slots of kHopSum.
    kBranchMoment,
  };

  std::array<uint8_t, kModeClassCount> class_counts{};
  Result result = Result::kMoment;
  uint8_t omitted_position = 0;
  uint8_t added_classes = 0;  // Two bits for each added mode.
  uint8_t padding = 0;

  [[nodiscard]] uint64_t get_hash() const { return std::bit_cast<uint64_t>(*this) * 0x9e3779b97f4a7c15; }
  auto operator<=>(const ProgramShape&) const = default;
};

// Straight-line code for sums over partitions, on an array of slots. The first three hold 0, 1 and -1. From
// `first_slot` on come the cumulants of `pairs` and `quartets`, with kHopSum their hop sums too, and then the sums.
// Each pair is followed by its negative.
struct PartitionProgram {
  // Consecutive sums with equally many steps. A step adds one product of two slots and subtracts another, and has
  // their four indices in `operands`.
  struct Run {
    uint32_t sum_count = 0;
    uint16_t step_count = 0;
    // If set, two sums at a time have a common factor in each product, which is loaded once. A step of both then has
    // six indices: for each product the common factor, and the other factors of the first sum and of the second.
    bool has_shared_factors = false;
  };
  // An address is then a base plus 8 times an index, which needs no instruction of its own.
  static constexpr size_t kSlotScale = 8;
  static constexpr std::array<float, 3> kConstants{0, 1, -1};

  std::vector<std::array<uint8_t, 2>> pairs;  // Positions.
  // Its first two positions and its last two, by get_position_pair, multiplied by kSlotScale. kKeyPadding further
  // entries follow in both lists.
  std::vector<std::array<uint16_t, 2>> quartets;
  std::vector<uint16_t> quartet_masks;  // A bit for each position.
  uint32_t quartet_count = 0;
  std::vector<uint16_t> operands;  // Multiplied by kSlotScale.
  std::vector<Run> runs;
  uint32_t first_slot = 0;
  uint32_t moment_slot = 0;  // With kHopSum, that of the whole string.
  uint32_t result_slot = 0;
  uint32_t end_slot = 0;
};

// Compiles programs on demand. Thread-safe.
class PartitionProgramCache {
 public:
  PartitionProgramCache(const std::array<uint64_t, kModeClassCount>& class_charges, MemoryBudget& budget)
      : class_charges_(class_charges), reservation_(budget) {}

  // The result lives as long as the cache.
  const PartitionProgram& get_program(const ProgramShape& shape);

 private:
  std::array<uint64_t, kModeClassCount> class_charges_;
  std::mutex mutex_;
  Reservation reservation_;
  std::map<ProgramShape, PartitionProgram> programs_;
};

}  // namespace paulimesh::cumulants::fermions
