#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "engine/orbits/orbit_map.h"

namespace paulimesh::matrix {

// Lists the gates that anticommute with a string, with AVX-512. The string is a bitmap in two vector registers, in
// which one instruction looks up the other modes of 8 gates of a mode.
class GateLanes {
 public:
  // The outputs of list_gates need this much room beyond the gates of all modes.
  static constexpr size_t kPaddingCount = 8;

  explicit GateLanes(MemoryBudget& budget) : rows_(budget) {}

  // The gates that anticommute with a mode start at its element of `mode_offsets` in `mode_gates`. The object stays
  // empty if there are over 1,024 modes or 65,536 gates, or if a gate anticommutes with over 4 modes.
  void assign_gates(std::span<const size_t> mode_offsets, std::span<const uint32_t> mode_gates, size_t gate_count);
  [[nodiscard]] bool is_empty() const { return modes_.empty(); }

  // Has the results of BranchFinder::list_gates and get_positions, and returns their size. `positions` may be null.
  size_t list_gates(std::span<const Mode> modes, uint32_t* gates, uint32_t* positions) const;

 private:
  static constexpr size_t kRowGateCount = 8;
  static constexpr size_t kMaxOtherModeCount = 3;

  // Each of the first three groups of lanes describes another mode of each gate, and the last has the gates.
  using Row = std::array<uint16_t, (kMaxOtherModeCount + 1) * kRowGateCount>;
  struct ModeRows {
    uint32_t first_row = 0;
    uint32_t gate_count = 0;
  };

  std::vector<ModeRows> modes_;
  Buffer<Row> rows_;
};

}  // namespace paulimesh::matrix
