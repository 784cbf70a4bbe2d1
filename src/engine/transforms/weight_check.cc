#include <array>

#include "engine/kernels/weight_table.h"
#include "engine/transforms/term_masks.h"
#include "engine/transforms/transforms.h"

namespace paulimesh {

void remove_heavy_terms(WorkerOperator& state, const Basis& basis) {
  const WeightTable& weights = state.get_weight_table(basis);
  TermTable& table = *state.table;
  table.visit_blocks([&](TermId block, uint32_t thread_index) {
    Workspace& workspace = state.workspaces[thread_index];
    std::array<TermId, kBlockSize> heavy_ids;
    size_t heavy_count = 0;
    visit_masks(state, weights.get_masks(), block, thread_index, [&](TermId id, const uint64_t* mask) {
      if (!weights.exceeds_limit(mask)) return;
      const double* columns = table.get_store().get_columns(id);
      workspace.totals.drop_coefficient(columns[kCoefficientColumn]);
      if (state.layout.has_gradient) workspace.drop_tangent(columns[kTangentColumn]);
      heavy_ids[heavy_count++] = id;
    });
    table.erase_terms({heavy_ids.data(), heavy_count});
    workspace.totals.erased_count += heavy_count;
  });
  table.reclaim_slots();
}

}  // namespace paulimesh
