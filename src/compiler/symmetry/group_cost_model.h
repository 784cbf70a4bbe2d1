#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/symmetry/colored_graph.h"
#include "compiler/symmetry/symbolic_sum.h"

namespace paulimesh {

// Estimates the engine's time with a group from a sample of the strings that a propagation reaches. An element that
// fixes most of them saves no terms, and makes each one slower.
class GroupCostModel {
 public:
  // The first `observable_term_count` of `terms` form the observable, and the others are gates. In `graph`, each mode
  // is a vertex whose neighbors from `mode_count` on are its terms, with term t as vertex mode_count + t.
  GroupCostModel(Algebra algebra, uint32_t mode_count, const ColoredGraph& graph,
                 std::span<const SymbolicSum::Term* const> terms, size_t observable_term_count);

  // Returns the time relative to that without a symmetry. An element lists the image of each mode.
  [[nodiscard]] double estimate_time(std::span<const std::vector<uint32_t>> elements) const;

 private:
  std::vector<ModeList> strings_;
  std::vector<uint64_t> string_masks_;  // For each mode, the strings that have it.
};

}  // namespace paulimesh
