#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "engine/orbits/orbit_map.h"

namespace paulimesh {

// Computes the keys and signs of StringMapper::map_product for many pairs of anticommuting strings at once.
//
// Each product is a column of fields, and a sorting network orders all columns together. A column lists the modes of
// the product in reverse: first the generator's, in a fixed number of rows, and then the other string's.
class ProductBatch {
 public:
  static constexpr size_t kWidth = 2 * kShortVectorLength;

  ProductBatch(const OrbitMap& orbits, const KeyFormat& format);

  // Must be called while the batch is empty. Generators longer than the rows are not accepted.
  void reserve_generator_rows(size_t max_generator_length) {
    generator_row_count_ = std::min(max_generator_length, kMaxGeneratorRowCount);
  }
  [[nodiscard]] bool accepts_product(std::span<const Mode> generator, std::span<const Mode> modes) const {
    return generator.size() <= generator_row_count_ && generator_row_count_ + modes.size() <= max_row_count_;
  }

  void set_product(size_t column, ElementIndex element, std::span<const Mode> generator, std::span<const Mode> modes) {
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
  void compute_products(PackedKey* keys, bool* is_negative);

 private:
  static constexpr size_t kMaxGeneratorRowCount = 8;
  static constexpr size_t kMaxRowCount = 32;

  struct Row {
    std::array<ShortVector, kWidth / kShortVectorLength> parts;
    void set_value(size_t column, size_t value) {
      reinterpret_cast<int16_t __attribute__((may_alias))*>(parts.data())[column] = static_cast<int16_t>(value);
    }
  };

  void clear_rows(size_t row_count);
  void decode_fields();
  void count_qubit_swaps();
  void cancel_duplicates();
  void sort_fields();
  void pack_sparse_keys(size_t part, PackedKey* keys) const;
  void pack_dense_keys(size_t part, PackedKey* keys) const;

  const OrbitMap& orbits_;
  const KeyFormat& format_;
  bool is_majorana_;
  size_t max_row_count_;
  size_t generator_row_count_ = 0;
  size_t row_count_ = 0;
  std::array<Row, kMaxRowCount> rows_{};
  Row signs_{};  // In the lowest bit.
};

}  // namespace paulimesh
