#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "engine/layers/uniform_labels.h"

namespace paulimesh::layers {

// Plans which worker owns which terms. If possible, it keeps one set of uniform labels, so that no growth needs a move.
class StoreMapPlanner {
 public:
  explicit StoreMapPlanner(const LayerContext& context) : context_(context) {}

  // Collective. Returns a map for `shares` from a sample of all workers' terms, or nothing if the context's is as good.
  // The slots from `first_new_slot` on show where the operator grows.
  std::optional<matrix::TermMap> plan_map(std::span<const double> shares, uint64_t first_new_slot = UINT64_MAX);
  // The next map searches for labels again.
  void discard_labels() { labeled_worker_count_ = 0; }

 private:
  // Collective. Searches for labels unless the present ones suit `worker_count`, and returns whether there are some.
  bool prepare_labels(const matrix::BranchTable& branches, const matrix::TermList& terms, size_t worker_count);

  const LayerContext& context_;
  UniformLabels labels_;             // Empty if the last search has found none.
  size_t labeled_worker_count_ = 0;  // Of that search.
};

}  // namespace paulimesh::layers
