#include "engine/kernels/weight_table.h"

#include "compiler/encoding.h"

namespace paulimesh {

WeightTable::WeightTable(const Basis& basis, const WeightLimits& limits, const KeyFormat& format)
    : max_weight_(limits.max_weight.value_or(UINT32_MAX)),
      max_xy_weight_(limits.max_xy_weight.value_or(UINT32_MAX)),
      max_majorana_length_(limits.max_majorana_length.value_or(UINT32_MAX)),
      limits_only_length_(!limits.max_weight && !limits.max_xy_weight),
      limits_only_pairs_(basis.algebra == Algebra::kPauli && !limits.max_xy_weight && !limits.max_majorana_length) {
  const uint32_t qubit_word_count = (basis.get_qubit_count() + 63) / 64;
  x_word_count_ = limits.max_weight || limits.max_xy_weight ? qubit_word_count : 0;
  z_word_count_ = limits.max_weight ? qubit_word_count : 0;
  majorana_word_count_ = limits.max_majorana_length ? 2 * qubit_word_count : 0;
  const uint32_t stride = choose_stride(x_word_count_ + z_word_count_ + majorana_word_count_);
  std::vector<uint64_t> rows(basis.modes.size() * stride);
  for (size_t mode = 0; mode < basis.modes.size(); ++mode) {
    const PauliString& pauli = basis.modes[mode];
    uint64_t* row = std::copy_n(pauli.x.data(), x_word_count_, &rows[mode * stride]);
    row = std::copy_n(pauli.z.data(), z_word_count_, row);
    const uint32_t weight_limit = std::min(max_weight_, max_xy_weight_);
    const size_t factor_count = BlockString(pauli).count_factors();
    max_safe_length_ = std::min(max_safe_length_, weight_limit / factor_count);
    limits_only_pairs_ &= factor_count == 1;
    if (majorana_word_count_ == 0) continue;
    const BlockString majorana_bits = list_majorana_bits(BlockString(pauli));
    size_t majorana_length = 0;
    for (const BlockString::Block& block : majorana_bits.blocks) {
      row[block.index] = block.x;
      row[qubit_word_count + block.index] = block.z;
      majorana_length += std::popcount(block.x) + std::popcount(block.z);
    }
    max_safe_length_ = std::min(max_safe_length_, max_majorana_length_ / majorana_length);
    limits_only_length_ &= majorana_length == 1;
  }
  masks_ = LinearTable<uint64_t>(format, rows, stride);
}

}  // namespace paulimesh
