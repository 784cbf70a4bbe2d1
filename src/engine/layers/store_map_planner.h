#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "engine/layers/class_loads.h"
#include "engine/layers/uniform_labels.h"

namespace paulimesh::layers {

// Plans which worker owns which terms. If possible, it keeps one set of uniform labels, so that a later map moves only
// some slices.
class StoreMapPlanner {
 public:
  explicit StoreMapPlanner(const LayerContext& context) : context_(context) {}

  // Collective. Returns a map for `shares` from a sample of all workers' terms, or nothing if the context's is as good.
  // The slots from `first_new_slot` on show where the operator grows.
  std::optional<matrix::TermMap> plan_map(std::span<const double> shares, uint64_t first_new_slot = UINT64_MAX);
  // Whether the context's map has uniform labels, as plan_slice_move requires.
  [[nodiscard]] bool has_slices() const { return context_.map && !labels_.mode_labels.empty(); }
  // Collective. Returns the context's map with few slices moved, so that the work follows `shares`. `worker_work` is by
  // rank, under the context's map.
  [[nodiscard]] matrix::TermMap plan_slice_move(std::span<const double> shares,
                                                std::span<const double> worker_work) const;
  // The next map searches for labels again.
  void discard_labels() { labeled_worker_count_ = 0; }

 private:
  // Collective. Searches for labels unless the present ones suit `worker_count`, and returns whether there are some.
  bool prepare_labels(const matrix::BranchTable& branches, const matrix::TermList& terms, size_t worker_count);

  // Collective.
  [[nodiscard]] ClassLoads gather_class_loads(const matrix::TermList& terms, const matrix::LabelClasses& classes) const;

  const LayerContext& context_;
  UniformLabels labels_;             // Empty unless the last map has them.
  size_t labeled_worker_count_ = 0;  // Of that search.
};

}  // namespace paulimesh::layers
