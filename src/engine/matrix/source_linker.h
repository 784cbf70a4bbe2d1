#pragma once

#include <cmath>
#include <cstdint>
#include <vector>

#include "engine/matrix/branch_table.h"
#include "engine/matrix/ghost_columns.h"
#include "engine/matrix/placement/term_map.h"

namespace paulimesh::matrix {

inline constexpr double kAngleUnit = 0x1p-36;

// Sums over branches, in units of kAngleUnit.
struct AngleSums {
  int64_t squares = 0;
  int64_t magnitudes = 0;

  void add_multiple(const AngleSums& other, int64_t factor = 1) {
    squares += factor * other.squares;
    magnitudes += factor * other.magnitudes;
  }
};

inline AngleSums quantize_angle(double angle) {
  return {static_cast<int64_t>(std::ceil(angle * angle / kAngleUnit)),
          static_cast<int64_t>(std::ceil(std::abs(angle) / kAngleUnit))};
}

// All branches of one term.
struct BranchTotals {
  AngleSums angles;
  // Those into orbits that do not vanish. The branches into a vanishing orbit cancel each other, so none is dropped.
  AngleSums effective_angles;
  size_t branch_count = 0;
};

// Returns the totals of `gates`, as if no orbit vanished. `gate_angles` has an element for each gate of the table.
inline BranchTotals sum_branches(std::span<const AngleSums> gate_angles, std::span<const uint32_t> gates) {
  AngleSums angles;
  for (const uint32_t gate : gates) angles.add_multiple(gate_angles[gate]);
  return {angles, angles, gates.size()};
}

struct SourceLinks {
  std::vector<Buffer<Entry>> block_entries;  // The storage of the source blocks' entries.
  MappedArray<BranchTotals> branch_totals;   // By source.
  std::vector<RemoteLinkList> remote_links;
};

// What determines an entry's weight index: (angle class x orbit_sizes.size() + index of the source's orbit size) x 2,
// plus 1 for a negative weight.
struct WeightLayout {
  std::span<const uint32_t> orbit_sizes;
  std::span<const AngleSums> gate_angles;
};

// Collective. Looks up the branches of all sources among the selected terms of all workers, and gives the source
// blocks of `blocks` their local entries. `map` is null on a single worker.
SourceLinks link_sources(const MatrixContext& context, const BranchTable& branches, const TermList& terms,
                         const TermMap* map, const WeightLayout& weights, RowBlockList& blocks);

}  // namespace paulimesh::matrix
