#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <mutex>
#include <span>
#include <string>
#include <vector>

#include "engine/matrix/layer_matrix.h"

namespace paulimesh::matrix {

// The product of the sum of a matrix's layers with several vectors at once: the values at successive times.
class SnapshotProduct {
 public:
  static constexpr size_t kSnapshotCount = 8;
  using RowSums = std::array<uint64_t, kSnapshotCount>;

  // Collective. `snapshots` is [term][kSnapshotCount], and 0 from `snapshot_count` on. `weights` has a result of
  // LayerMatrix::list_weights for each layer. The arguments must outlive the product.
  SnapshotProduct(const MatrixContext& context, const LayerMatrix& matrix,
                  std::span<const std::vector<int64_t>> weights, OperandRounding rounding, const Value* snapshots,
                  size_t snapshot_count);

  // Writes the sum of each row of the block, modulo 2^64. Thread-safe.
  void multiply_block(size_t block_index, std::span<RowSums> sums) const {
    std::ranges::fill(sums, RowSums{});
    for (size_t layer = 0; layer < weights_.size(); ++layer) {
      const int64_t* const weights = weights_[layer].data();
      add_entries(matrix_.get_blocks()[block_index].get_entries(layer), weights, snapshots_, sums,
                  [rounding = rounding_](const Value* values) { return round_snapshots(values, rounding); });
      if (const GhostColumns* ghosts = matrix_.get_ghosts()) {
        add_entries(ghosts->get_blocks()[block_index].get_entries(layer), weights, ghost_snapshots_[layer].data(), sums,
                    [this](const int16_t* narrow_operands) { return widen_operands(narrow_operands); });
      }
    }
  }

 private:
  using Operands = std::array<Value, kSnapshotCount>;
  // In place of a ghost's first operand. Its next elements then hold an index into `wide_operands_`.
  static constexpr int16_t kWideMarker = INT16_MIN;

  static Operands round_snapshots(const Value* values, OperandRounding rounding) {
    Operands operands;
#pragma GCC unroll 1
    for (size_t snapshot = 0; snapshot < kSnapshotCount; ++snapshot)
      operands[snapshot] = rounding.round_value(values[snapshot]);
    return operands;
  }

  [[nodiscard]] Operands widen_operands(const int16_t* narrow_operands) const {
    if (narrow_operands[0] == kWideMarker) [[unlikely]] {
      size_t index = 0;
      std::memcpy(&index, narrow_operands + 1, sizeof(index));
      return wide_operands_[index];
    }
    Operands operands;
    std::copy_n(narrow_operands, kSnapshotCount, operands.begin());
    return operands;
  }

  template <typename Element, typename OperandReader>
  static void add_entries(std::span<const Entry> entries, const int64_t* weights, const Element* columns,
                          std::span<RowSums> sums, const OperandReader& read_operands) {
    constexpr size_t kBatchSize = 32;
    while (!entries.empty()) {
      const std::span<const Entry> batch = entries.first(std::min(kBatchSize, entries.size()));
      entries = entries.subspan(batch.size());
      prefetch_each_into_l2(entries.first(std::min(kBatchSize, entries.size())),
                            [&](const Entry& entry) { return columns + entry.column * kSnapshotCount; });
      for (const Entry& entry : batch) {
        const auto weight = static_cast<uint64_t>(weights[entry.weight_index]);
        const Operands operands = read_operands(columns + entry.column * kSnapshotCount);
        RowSums& row_sums = sums[entry.row];
#pragma GCC unroll 1
        for (size_t snapshot = 0; snapshot < kSnapshotCount; ++snapshot)
          row_sums[snapshot] += weight * static_cast<uint64_t>(operands[snapshot]);
      }
    }
  }

  // Returns a section with the snapshots of `terms`.
  [[nodiscard]] std::string encode_snapshots(std::span<const uint32_t> terms) const;
  // Thread-safe.
  void decode_snapshots(std::string_view bytes, std::span<int16_t> narrow_operands);

  InstructionSet instruction_set_;
  const LayerMatrix& matrix_;
  std::span<const std::vector<int64_t>> weights_;
  OperandRounding rounding_;
  const Value* snapshots_;
  size_t snapshot_count_;
  std::vector<MappedArray<int16_t>> ghost_snapshots_;  // By layer. They are rounded already.
  std::mutex wide_operand_mutex_;                      // Guards the next one during the construction.
  Buffer<Operands> wide_operands_;
};

}  // namespace paulimesh::matrix
