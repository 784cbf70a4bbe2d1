#pragma once

#include <cstddef>
#include <utility>

#include "engine/correction/hub_analysis.h"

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

BasisSegment find_basis_segment(const Program& program, ProgramPosition position);

}  // namespace paulimesh::correction
