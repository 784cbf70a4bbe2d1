#include "engine/state/run_statistics.h"

#include <algorithm>

namespace paulimesh {

void add_statistics(RunStatistics& total, const RunStatistics& run) {
  if (run.peak_term_count > total.peak_term_count) {
    total.peak_term_count = run.peak_term_count;
    total.max_worker_imbalance = run.max_worker_imbalance;
    total.derivative_term_count = run.derivative_term_count;
    total.symmetry_group_order = run.symmetry_group_order;
  }
  // Results that were stored before symmetries were used lack the stored count.
  total.peak_stored_term_count = std::max(
      total.peak_stored_term_count, run.peak_stored_term_count > 0 ? run.peak_stored_term_count : run.peak_term_count);
  total.peak_memory_bytes = std::max(total.peak_memory_bytes, run.peak_memory_bytes);
  total.branch_count += run.branch_count;
  total.remote_branch_count += run.remote_branch_count;
  total.wire_bytes += run.wire_bytes;
  total.exchange_count += run.exchange_count;
  total.rebalanced_term_count += run.rebalanced_term_count;
  total.swept_term_count += run.swept_term_count;
  total.evaluation_work += run.evaluation_work;
}

uint64_t get_refused_circuit_layer(const CapacityError& error, const RunStatistics& statistics) {
  return error.layer - std::min(error.layer, statistics.previous_level_layer_count);
}

}  // namespace paulimesh
