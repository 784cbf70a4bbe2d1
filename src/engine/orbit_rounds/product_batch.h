#pragma once

#include "engine/kernels/vectors.h"

namespace paulimesh::PAULIMESH_TARGET {

// Computes the keys and signs of StringMapper::map_product for many pairs of anticommuting strings at once.
//
// Each product is a column of fields, and a sorting network orders all columns together. A column lists the modes of
// the product in reverse: first the generator's, in a fixed number of rows, and then the other string's.
class ProductBatch {
 public:
  static constexpr size_t kWidth = 32;

  ProductBatch(const OrbitMap& orbits, const KeyFormat& format)
      : orbits_(orbits),
        format_(format),
        is_majorana_(orbits.get_algebra() == Algebra::kMajorana),
        max_row_count_(format.is_sparse() ? format.get_max_length(kLongClass - 1) : kMaxRowCount) {
    clear_rows(kMaxRowCount);
  }

  // Must be called while the batch is empty. Generators longer than the rows are not accepted.
  void reserve_generator_rows(size_t max_generator_length) {
    generator_row_count_ = std::min(max_generator_length, kMaxGeneratorRowCount);
  }
  [[nodiscard]] bool accepts_product(std::span<const Mode> generator, std::span<const Mode> modes) const {
    return generator.size() <= generator_row_count_ && generator_row_count_ + modes.size() <= max_row_count_;
  }

  PAULIMESH_INLINE void set_product(size_t column, ElementIndex element, std::span<const Mode> generator,
                                    std::span<const Mode> modes) {
    const uint16_t* images = orbits_.get_signed_images(element);
    const auto write_rows = [&](Row* row, std::span<const Mode> factor) {
      for (size_t index = factor.size(); index-- > 0; ++row) row->set_value(column, images[factor[index]]);
    };
    write_rows(rows_.data(), generator);
    write_rows(rows_.data() + generator_row_count_, modes);
    row_count_ = std::max(row_count_, generator_row_count_ + modes.size());
    // The columns have the generator on the right, which negates the product. Sorting also moves the padding after a
    // short generator past the other modes.
    const size_t padding_swap_count = is_majorana_ ? (generator_row_count_ - generator.size()) * modes.size() : 0;
    signs_.set_value(column, 1 + padding_swap_count + (orbits_.negates_observable(element) ? 1 : 0));
  }

  // Stores kWidth keys and signs, which are arbitrary for the columns that were not set, and empties the batch.
  __attribute__((noinline)) void compute_products(PackedKey* keys, bool* is_negative) {
    decode_fields();
    if (!is_majorana_) count_qubit_swaps();
    cancel_duplicates();
    sort_fields();
    format_.is_sparse() ? pack_sparse_keys(keys) : pack_dense_keys(keys);
    for (size_t column = 0; column < kWidth; ++column) is_negative[column] = (signs_.get_value(column) & 1) != 0;
    clear_rows(row_count_);
  }

 private:
  static constexpr size_t kMaxGeneratorRowCount = 8;
  static constexpr size_t kMaxRowCount = kMaxSortingNetworkSize;
  static constexpr size_t kPartCount = kWidth * sizeof(int16_t) / kVectorBytes;

  using Part = Vector<int16_t>;
  struct Row {
    Part parts[kPartCount];  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.
    [[nodiscard]] int get_value(size_t column) const {
      return reinterpret_cast<const int16_t __attribute__((may_alias))*>(parts)[column];
    }
    void set_value(size_t column, size_t value) {
      reinterpret_cast<int16_t __attribute__((may_alias))*>(parts)[column] = static_cast<int16_t>(value);
    }
  };

  // The padding descends from row to row, below all fields. So all values of a column differ, and the number of swaps
  // has the parity of the permutation.
  void clear_rows(size_t row_count) {
    for (size_t row = 0; row < row_count; ++row) {
      for (Part& part : rows_[row].parts)
        part = Part{} - static_cast<int16_t>(2 * (row + 2 * kMaxGeneratorRowCount + 2));
    }
    row_count_ = 0;
  }

  // Turns signed images into fields, which are modes plus 1.
  void decode_fields() {
    Row signs = signs_;
    for (Row& row : std::span(rows_).first(row_count_)) {
      for (size_t part = 0; part < kPartCount; ++part) {
        signs.parts[part] ^= row.parts[part];
        row.parts[part] = (row.parts[part] >> 1) + 1;
      }
    }
    signs_ = signs;
  }

  // Counts how often the even mode of a qubit has an earlier row than its odd mode. Within one factor they are
  // adjacent.
  void count_qubit_swaps() {
    Row signs = signs_;
    const auto compare_rows = [&](size_t earlier, size_t later) {
      for (size_t part = 0; part < kPartCount; ++part) {
        const Part fields = rows_[earlier].parts[part];
        signs.parts[part] ^= fields & (rows_[later].parts[part] == fields + 1);
      }
    };
    for (size_t row = 0; row + 1 < row_count_; ++row) {
      if (row + 1 != generator_row_count_) compare_rows(row, row + 1);
      for (size_t later = generator_row_count_; row < generator_row_count_ && later < row_count_; ++later)
        compare_rows(row, later);
    }
    signs_ = signs;
  }

  // A mode of both factors cancels. Its two fields become consecutive values below 1, which leaves the sign unchanged.
  void cancel_duplicates() {
    for (size_t generator_row = 0; generator_row < std::min(generator_row_count_, row_count_); ++generator_row) {
      const Row fields = rows_[generator_row];
      const Part replacement = Part{} - static_cast<int16_t>(2 * generator_row);
      Row has_duplicate{};
      for (Row& row : std::span(rows_).subspan(generator_row_count_, row_count_ - generator_row_count_)) {
        for (size_t part = 0; part < kPartCount; ++part) {
          const Part is_equal = row.parts[part] == fields.parts[part];
          row.parts[part] ^= (fields.parts[part] ^ (replacement - 1)) & is_equal;
          has_duplicate.parts[part] |= is_equal;
        }
      }
      for (size_t part = 0; part < kPartCount; ++part)
        rows_[generator_row].parts[part] ^= (fields.parts[part] ^ replacement) & has_duplicate.parts[part];
    }
  }

  void sort_fields() {
    Row swaps{};
    for (const auto& comparator : get_sorting_network(row_count_)) {
      const auto [first, second] = comparator;
      // A copy of a whole row would be made of narrower stores than the loads that follow it, which stalls them.
      for (size_t part = 0; part < kPartCount; ++part) {
        const Part upper = rows_[first].parts[part];
        const Part lower = rows_[second].parts[part];
        swaps.parts[part] ^= lower > upper;
        rows_[first].parts[part] = upper > lower ? upper : lower;
        rows_[second].parts[part] = upper < lower ? upper : lower;
      }
    }
    for (size_t part = 0; is_majorana_ && part < kPartCount; ++part) signs_.parts[part] ^= swaps.parts[part];
  }

  void pack_sparse_keys(PackedKey* keys) const {
    // The 16-bit words of the keys, with one more for the zeros that the last field shifts out.
    std::array<Row, 2 * kShortVectorLength + 1> words{};
    const int field_bits = static_cast<int>(format_.get_field_bits());
    for (int row = 0, bit = 0; row < static_cast<int>(row_count_); ++row, bit += field_bits) {
      for (size_t part = 0; part < kPartCount; ++part) {
        const auto fields = Vector<uint16_t>(rows_[row].parts[part] > 0 ? rows_[row].parts[part] : Part{});
        words[bit / 16].parts[part] |= Part(fields << (bit % 16));
        words[bit / 16 + 1].parts[part] = Part(fields >> 1 >> (15 - bit % 16));
      }
    }
    for (size_t first_column = 0; first_column < kWidth; first_column += kShortVectorLength) {
      for (size_t half = 0; half < 2; ++half) {
        std::array<ShortVector, kShortVectorLength> halves;
#pragma GCC unroll 8
        for (size_t word = 0; word < kShortVectorLength; ++word)
          halves[word] = load_value<ShortVector>(
              reinterpret_cast<const int16_t*>(&words[half * kShortVectorLength + word]) + first_column);
        transpose_rows(halves);
#pragma GCC unroll 8
        for (size_t column = 0; column < kShortVectorLength; ++column)
          store_value(&keys[first_column + column].words[2 * half], halves[column]);
      }
    }
  }

  void pack_dense_keys(PackedKey* keys) const {
    std::fill_n(keys, kWidth, PackedKey{});
    for (const Row& row : std::span(rows_).first(row_count_)) {
      for (size_t column = 0; column < kWidth; ++column) {
        const int mode = row.get_value(column) - 1;
        keys[column].words[mode >> 6 & (kPackedWordCount - 1)] |= static_cast<uint64_t>(mode >= 0) << (mode & 63);
      }
    }
  }

  // Each stage interleaves row r with row r + 4. Three stages transpose eight rows.
  static void transpose_rows(std::array<ShortVector, kShortVectorLength>& rows) {
    for (int stage = 0; stage < 3; ++stage) {
      const std::array<ShortVector, kShortVectorLength> old = rows;
      for (size_t row = 0; row < 4; ++row) {
        rows[2 * row] = __builtin_shufflevector(old[row], old[row + 4], 0, 8, 1, 9, 2, 10, 3, 11);
        rows[2 * row + 1] = __builtin_shufflevector(old[row], old[row + 4], 4, 12, 5, 13, 6, 14, 7, 15);
      }
    }
  }

  const OrbitMap& orbits_;
  const KeyFormat& format_;
  bool is_majorana_;
  size_t max_row_count_;
  size_t generator_row_count_ = 0;
  size_t row_count_ = 0;
  std::array<Row, kMaxRowCount> rows_{};
  Row signs_{};  // In the lowest bit.
};

}  // namespace paulimesh::PAULIMESH_TARGET
