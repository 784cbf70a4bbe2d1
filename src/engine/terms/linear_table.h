#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include <boost/align/aligned_allocator.hpp>

#include "base/buffer.h"
#include "engine/terms/key_format.h"
#include "pauli/mode_products.h"

namespace paulimesh {

template <typename T>
using AlignedVector = std::vector<T, boost::alignment::aligned_allocator<T, kCacheLineBytes>>;

// A stride that the kernels' vector widths divide.
inline uint32_t choose_stride(uint32_t word_count) {
  return word_count <= 8 ? std::bit_ceil(std::max(word_count, 2U)) : (word_count + 7) / 8 * 8;
}

// A function of keys that is linear over GF(2): its value is the XOR of one row for each part of the key.
// A sparse or long key selects row mode + 1 for each mode, and row 0 is zero. A dense key selects row 16 i + v, where
// v is the value of its i-th group of four bits.
template <typename T>
class LinearTable {
 public:
  LinearTable() = default;

  // `mode_rows` has `stride` elements for each mode.
  LinearTable(const KeyFormat& format, std::span<const T> mode_rows, uint32_t stride = 1) : stride_(stride) {
    if (format.is_sparse()) {
      elements_.resize(stride + mode_rows.size() + kPaddingCount);
      std::copy(mode_rows.begin(), mode_rows.end(), elements_.begin() + stride);
      return;
    }
    const size_t row_count = size_t{16} * ((format.get_mode_count() + 3) / 4);
    elements_.resize(row_count * stride + kPaddingCount);
    for (size_t row = 0; row < row_count; ++row) {
      const size_t mode = row / 16 * 4 + std::countr_zero(row % 16);
      if (row % 16 == 0 || mode >= format.get_mode_count()) continue;
      for (size_t column = 0; column < stride; ++column) {
        elements_[row * stride + column] =
            elements_[(row & (row - 1)) * stride + column] ^ mode_rows[mode * stride + column];
      }
    }
  }

  [[nodiscard]] const T* get_elements() const { return elements_.data(); }
  // The value for the key of one mode.
  [[nodiscard]] const T* get_mode_row(const KeyFormat& format, size_t mode) const {
    return &elements_[(format.is_sparse() ? mode + 1 : mode / 4 * 16 + (size_t{1} << (mode % 4))) * stride_];
  }
  [[nodiscard]] uint32_t get_stride() const { return stride_; }
  [[nodiscard]] size_t get_byte_count() const { return elements_.size() * sizeof(T); }

 private:
  static constexpr size_t kPaddingCount = 8;  // Kernels may read this many elements from any position.

  AlignedVector<T> elements_;
  uint32_t stride_ = 0;
};

}  // namespace paulimesh
