#pragma once

#include <algorithm>
#include <array>

#include "engine/operator/worker_operator.h"

namespace paulimesh {

// Calls visit_term(id, mask) for each term of `block`, where `mask` is the value of `masks` for its key.
template <typename Visitor>
void visit_masks(WorkerOperator& state, const LinearTable<uint64_t>& masks, TermId block, uint32_t thread_index,
                 const Visitor& visit_term) {
  // The masks of a batch stay in the first-magnitude bucket cache.
  constexpr size_t kBatchSize = 32;
  std::array<TermId, kBlockSize> ids;
  size_t count = 0;
  state.table->get_store().visit_block(block, [&](TermId id) { ids[count++] = id; });
  const size_t stride = masks.get_stride();
  Workspace& workspace = state.workspaces[thread_index];
  uint64_t* words = workspace.masks.reset_size(kBatchSize * stride);
  for (size_t first = 0; first < count; first += kBatchSize) {
    const std::span batch(&ids[first], std::min(kBatchSize, count - first));
    state.kernels->evaluate_terms(*state.table, masks, batch, words, workspace);
    for (size_t index = 0; index < batch.size(); ++index) visit_term(batch[index], words + index * stride);
  }
}

}  // namespace paulimesh
