#pragma once

#include <optional>
#include <span>

#include "engine/matrix/branch_table.h"
#include "engine/matrix/placement/term_map.h"
#include "engine/matrix/term_list.h"
#include "engine/peers/worker_group.h"

namespace paulimesh::matrix {

// With fewer terms for each worker, a window is too short to repay the search for labels.
inline constexpr uint64_t kMinLabeledTermCount = 2048;

// Returns a map for the window of `branches`, or nothing if `current` is good enough. Collective; all workers get the
// same result. `origins` is empty, or has kNewTerm for each new term of `local_terms`. `shares` has an entry for each
// rank. `current` may follow other shares of the same ranks, and few terms then move. It is null if the terms follow
// no known map, and then a map is always returned. The operator may grow to `max_term_count` terms under the new
// labels. journal/term-map.md has the method and its measurements.
std::optional<TermMap> plan_term_map(const MatrixContext& context, WorkerGroup& group, const BranchTable& branches,
                                     const TermList& local_terms, std::span<const uint32_t> origins,
                                     const TermMap* current, std::span<const double> shares,
                                     uint64_t min_labeled_term_count = kMinLabeledTermCount,
                                     uint64_t max_term_count = 0);

}  // namespace paulimesh::matrix
