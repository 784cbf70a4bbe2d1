#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "engine/matrix/branch_table.h"
#include "engine/matrix/placement/term_map.h"
#include "engine/matrix/priority_rule.h"
#include "engine/matrix/term_list.h"

namespace paulimesh::matrix {

struct Selection {
  TermList terms;  // The sources and the leaves are each in the order of SiteOrder.
  // For each term, its index in the previous list if it had a value there, and otherwise kNewTerm.
  MappedArray<uint32_t> origins;
  // The least priority of a selected string, or 0 if the budget has excluded none.
  int threshold = 0;
};

struct RemovedTerm {
  uint32_t index = 0;  // In the previous list.
  std::span<const Mode> modes;
  Value value = 0;
  uint32_t orbit_size = 0;
};

// Called concurrently for each term that has a value and is not selected.
using RemovalVisitor = std::function<void(const RemovedTerm& term, uint32_t thread_index)>;

// How the terms are divided among the workers.
struct TermDistribution {
  const TermMap* map = nullptr;  // Null on a single worker.
  double share = 1;              // The fraction of the terms that this worker is expected to own.
};

// Collective. Chooses the terms for the gates of `branches`, whose angles are the sums over a window.
//
// A string's priority is the larger of its own and the best that it inherits along a path of branches. The strings of
// the highest priorities are selected, and a hash of the key breaks ties. So the result is a function of the set of
// nonzero `terms`, whatever their order, the threads and the workers. Each stays or arises on its owner, and new terms
// have the value 0.
Selection select_terms(const MatrixContext& context, const BranchTable& branches, const SelectionRule& rule,
                       const TermDistribution& distribution, TermList terms, const RemovalVisitor& visit_removed_term);

}  // namespace paulimesh::matrix
