#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "accuracy/cumulants/spins/spin_gates.h"
#include "base/buffer.h"

namespace paulimesh::cumulants::spins {

// The rows of a table of cumulants: one for each factor, a block of zeros, and a block for each stored pair of qubits.
class CumulantLayout {
 public:
  static constexpr uint32_t kBlockRowCount = kLetterCount * kLetterCount;

  // `pairs` are distinct. Throws LimitExceeded.
  CumulantLayout(uint32_t qubit_count, std::span<const QubitPair> pairs, MemoryBudget& budget);

  [[nodiscard]] uint32_t get_factor_count() const { return kLetterCount * qubit_count_; }
  [[nodiscard]] uint32_t get_first_pair_row() const { return get_factor_count() + kBlockRowCount; }
  [[nodiscard]] size_t get_row_count() const { return get_first_pair_row() + kBlockRowCount * pairs_.size(); }
  // A pair that is not stored has a row of the block of zeros.
  [[nodiscard]] uint32_t get_pair_row(Factor first, Factor second) const {
    const Factor low = std::min(first, second);
    const Factor high = std::max(first, second);
    return block_rows_[get_block_index(get_qubit(low), get_qubit(high))] + kLetterCount * get_letter(low) +
           get_letter(high);
  }
  // `row` is at least get_first_pair_row().
  [[nodiscard]] std::array<Factor, 2> get_pair_factors(size_t row) const {
    const size_t offset = row - get_first_pair_row();
    const auto [low, high] = pairs_[offset / kBlockRowCount];
    return {make_factor(low, offset % kBlockRowCount / kLetterCount), make_factor(high, offset % kLetterCount)};
  }

 private:
  static size_t get_block_index(size_t low_qubit, size_t high_qubit) {
    return high_qubit * (high_qubit + 1) / 2 + low_qubit;
  }

  uint32_t qubit_count_;
  Reservation reservation_;
  std::vector<uint32_t> block_rows_;  // By get_block_index.
  std::vector<QubitPair> pairs_;
};

}  // namespace paulimesh::cumulants::spins
