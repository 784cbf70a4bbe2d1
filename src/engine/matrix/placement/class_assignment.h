#pragma once

#include <span>
#include <vector>

#include "engine/matrix/placement/label_classes.h"
#include "engine/matrix/placement/placement_sample.h"

namespace paulimesh::matrix {

// A TermMap with one range for each class instead of each label.
struct ClassOwners {
  [[nodiscard]] TermMap make_map(const LabelClasses& classes) const;

  std::vector<TermMap::CellRange> ranges;
  std::vector<uint16_t> cell_owners;
};

struct AssignmentInput {
  const LabelClasses& classes;
  // For each class, the work of its old terms and then that of its new terms. At least one is positive.
  std::span<const uint64_t> class_work;
  const BranchTable& branches;
  const PlacementSample& sample;
  std::span<const double> shares;  // By rank; their sum is 1.
  // If set, it has the same labels, and moving all terms away from its owners costs as much as a crossing share of
  // `move_cost`.
  const TermMap* current = nullptr;
  double move_cost = 0;
};

// Gives each worker its share of the work, by recursive bisection of the graph of the classes and refine_owners.
ClassOwners assign_classes(ThreadPool& pool, const AssignmentInput& input);

}  // namespace paulimesh::matrix
