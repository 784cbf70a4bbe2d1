#include "accuracy/cumulants/spins/cumulant_layout.h"

namespace paulimesh::cumulants::spins {

CumulantLayout::CumulantLayout(uint32_t qubit_count, std::span<const QubitPair> pairs, MemoryBudget& budget)
    : qubit_count_(qubit_count), reservation_(budget) {
  const size_t block_count = get_block_index(0, qubit_count_);
  reservation_.set_bytes(block_count * sizeof(uint32_t) + pairs.size_bytes());
  block_rows_.assign(block_count, get_factor_count());
  pairs_.reserve(pairs.size());
  for (const auto [low, high] : pairs) {
    block_rows_[get_block_index(low, high)] = static_cast<uint32_t>(get_row_count());
    pairs_.push_back({low, high});
  }
}

}  // namespace paulimesh::cumulants::spins
