#include "engine/orbits/product_batch.h"

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

namespace paulimesh {
namespace {

using UnsignedVector = uint16_t __attribute__((vector_size(16)));
using Comparator = std::pair<uint8_t, uint8_t>;
constexpr size_t kPartCount = ProductBatch::kWidth / kShortVectorLength;

// Batcher's merge exchange network.
std::vector<Comparator> list_comparators(size_t size) {
  std::vector<Comparator> comparators;
  const size_t top = std::bit_ceil(size) / 2;
  for (size_t phase = top; phase > 0; phase /= 2) {
    for (size_t limit = top, residue = 0, distance = phase; distance > 0; distance = limit - phase, limit /= 2) {
      for (size_t index = 0; index + distance < size; ++index) {
        if ((index & phase) == residue) comparators.emplace_back(index, index + distance);
      }
      residue = phase;
    }
  }
  return comparators;
}

// Each stage interleaves row r with row r + 4. Three stages transpose eight rows.
void transpose_rows(std::array<UnsignedVector, kShortVectorLength>& rows) {
  for (int stage = 0; stage < 3; ++stage) {
    const std::array<UnsignedVector, kShortVectorLength> old = rows;
    for (size_t row = 0; row < 4; ++row) {
      rows[2 * row] = __builtin_shufflevector(old[row], old[row + 4], 0, 8, 1, 9, 2, 10, 3, 11);
      rows[2 * row + 1] = __builtin_shufflevector(old[row], old[row + 4], 4, 12, 5, 13, 6, 14, 7, 15);
    }
  }
}

ShortVector get_maximum(ShortVector left, ShortVector right) { return left > right ? left : right; }
ShortVector get_minimum(ShortVector left, ShortVector right) { return left < right ? left : right; }

}  // namespace

ProductBatch::ProductBatch(const OrbitMap& orbits, const KeyFormat& format)
    : orbits_(orbits),
      format_(format),
      is_majorana_(orbits.get_algebra() == Algebra::kMajorana),
      max_row_count_(format.is_sparse() ? format.get_max_length(kLongClass - 1) : kMaxRowCount) {
  clear_rows(kMaxRowCount);
}

// The padding descends from row to row, below all fields. So all values of a column differ, and the number of swaps
// has the parity of the permutation.
void ProductBatch::clear_rows(size_t row_count) {
  for (size_t row = 0; row < row_count; ++row)
    rows_[row].parts.fill(ShortVector{} - static_cast<int16_t>(2 * (row + 2 * kMaxGeneratorRowCount + 2)));
  row_count_ = 0;
}

void ProductBatch::compute_products(PackedKey* keys, bool* is_negative) {
  decode_fields();
  if (!is_majorana_) count_qubit_swaps();
  cancel_duplicates();
  sort_fields();
  for (size_t part = 0; part < kPartCount; ++part) {
    PackedKey* part_keys = keys + part * kShortVectorLength;
    format_.is_sparse() ? pack_sparse_keys(part, part_keys) : pack_dense_keys(part, part_keys);
    for (size_t column = 0; column < kShortVectorLength; ++column)
      is_negative[part * kShortVectorLength + column] = (signs_.parts[part][column] & 1) != 0;
  }
  clear_rows(row_count_);
}

// Turns signed images into fields, which are modes plus 1.
void ProductBatch::decode_fields() {
  Row signs = signs_;
  for (Row& row : std::span(rows_).first(row_count_)) {
    for (size_t part = 0; part < kPartCount; ++part) {
      signs.parts[part] ^= row.parts[part];
      row.parts[part] = (row.parts[part] >> 1) + 1;
    }
  }
  signs_ = signs;
}

// Counts how often the even mode of a qubit has an earlier row than its odd mode. Within one factor they are adjacent.
void ProductBatch::count_qubit_swaps() {
  Row signs = signs_;
  const auto compare_rows = [&](size_t earlier, size_t later) {
    for (size_t part = 0; part < kPartCount; ++part) {
      const ShortVector fields = rows_[earlier].parts[part];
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
void ProductBatch::cancel_duplicates() {
  for (size_t generator_row = 0; generator_row < std::min(generator_row_count_, row_count_); ++generator_row) {
    const Row fields = rows_[generator_row];
    const ShortVector replacement = ShortVector{} - static_cast<int16_t>(2 * generator_row);
    Row has_duplicate{};
    for (Row& row : std::span(rows_).subspan(generator_row_count_, row_count_ - generator_row_count_)) {
      for (size_t part = 0; part < kPartCount; ++part) {
        const ShortVector is_equal = row.parts[part] == fields.parts[part];
        row.parts[part] ^= (fields.parts[part] ^ (replacement - 1)) & is_equal;
        has_duplicate.parts[part] |= is_equal;
      }
    }
    for (size_t part = 0; part < kPartCount; ++part)
      rows_[generator_row].parts[part] ^= (fields.parts[part] ^ replacement) & has_duplicate.parts[part];
  }
}

void ProductBatch::sort_fields() {
  static const auto kNetworks = [] {
    std::array<std::vector<Comparator>, kMaxRowCount + 1> networks;
    for (size_t size = 2; size < networks.size(); ++size) networks[size] = list_comparators(size);
    return networks;
  }();
  Row swaps{};
  for (const auto& [first, second] : kNetworks[row_count_]) {
    const Row upper = rows_[first];
    const Row lower = rows_[second];
    for (size_t part = 0; part < kPartCount; ++part) {
      swaps.parts[part] ^= lower.parts[part] > upper.parts[part];
      rows_[first].parts[part] = get_maximum(upper.parts[part], lower.parts[part]);
      rows_[second].parts[part] = get_minimum(upper.parts[part], lower.parts[part]);
    }
  }
  for (size_t part = 0; is_majorana_ && part < kPartCount; ++part) signs_.parts[part] ^= swaps.parts[part];
}

void ProductBatch::pack_sparse_keys(size_t part, PackedKey* keys) const {
  // The 16-bit words of the keys, with one more for the zeros that the last field shifts out.
  std::array<UnsignedVector, 2 * kShortVectorLength + 1> words{};
  const int field_bits = static_cast<int>(format_.get_field_bits());
  for (int row = 0, bit = 0; row < static_cast<int>(row_count_); ++row, bit += field_bits) {
    const auto fields = UnsignedVector(get_maximum(rows_[row].parts[part], ShortVector{}));
    words[bit / 16] |= fields << (bit % 16);
    words[bit / 16 + 1] = fields >> 1 >> (15 - bit % 16);
  }
  for (size_t half = 0; half < 2; ++half) {
    std::array<UnsignedVector, kShortVectorLength> halves;
    std::copy_n(&words[half * kShortVectorLength], kShortVectorLength, halves.begin());
    transpose_rows(halves);
    for (size_t column = 0; column < kShortVectorLength; ++column)
      std::memcpy(&keys[column].words[2 * half], &halves[column], sizeof(UnsignedVector));
  }
}

void ProductBatch::pack_dense_keys(size_t part, PackedKey* keys) const {
  std::fill_n(keys, kShortVectorLength, PackedKey{});
  for (const Row& row : std::span(rows_).first(row_count_)) {
    for (size_t column = 0; column < kShortVectorLength; ++column) {
      const int mode = row.parts[part][column] - 1;
      keys[column].words[mode >> 6 & (kPackedWordCount - 1)] |= static_cast<uint64_t>(mode >= 0) << (mode & 63);
    }
  }
}

}  // namespace paulimesh
