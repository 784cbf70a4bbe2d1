#pragma once

#include <atomic>
#include <cstddef>
#include <utility>

#include "accuracy/correction/hub_analysis.h"
#include "base/memory_budget.h"

namespace paulimesh::correction {

// The point before an operation of a growth step, as the indices of both. The second may be the number of operations.
using ProgramPosition = std::pair<size_t, size_t>;

// The operations of one repetition between two basis changes. A mode list has one meaning throughout.
struct BasisSegment {
  ProgramPosition begin;
  ProgramPosition end;
  const Basis* basis = nullptr;  // With all Clifford gates of the segment applied.
  HubAnalysis hubs;

  [[nodiscard]] bool contains_position(ProgramPosition position) const { return begin <= position && position <= end; }
};

// Reuses the hubs of `previous`, which may be default-constructed, if it has the same operations and basis. Throws
// Interrupted or LimitExceeded. `cancelled` may be null.
BasisSegment find_basis_segment(const Program& program, ProgramPosition position, const BasisSegment& previous,
                                const std::atomic<bool>* cancelled, MemoryBudget& budget);

}  // namespace paulimesh::correction
