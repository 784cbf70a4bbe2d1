#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/matrix/placement/graph_bisection.h"

namespace paulimesh::matrix {

inline constexpr uint16_t kNoOwner = UINT16_MAX;

// The weight that one worker has of a class.
struct ClassPart {
  uint16_t owner = 0;
  double weight = 0;
};

struct RefinementInput {
  const TrafficGraph& graph;
  std::span<const double> shares;  // By rank; their sum is 1.
  // By vertex: the worker that has all its terms now, or kNoOwner.
  std::span<const uint16_t> current_owners;
  double move_cost = 0;  // As traffic, for each unit of weight that leaves its current owner.
};

// Moves undivided vertices between any two workers, to lower the traffic and the moves and to balance the weights.
// So it also undoes the moves by which a recursive bisection makes up for its earlier ones. `parts` is by vertex, and
// has only owners with a positive share. It leaves `parts` as it is, if a worker would exceed its share by 1%.
void refine_owners(const RefinementInput& input, std::span<std::vector<ClassPart>> parts);

}  // namespace paulimesh::matrix
