#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "engine/layers/packed_key.h"
#include "engine/orbits/orbit_map.h"

namespace paulimesh::layers {

// Computes StringMapper::map_product for a batch of products of Majorana modes, and packs the results. Each product is
// one vector lane of a sorting network, so no branch depends on a mode. For one thread.
class ProductBatch {
 public:
  static constexpr size_t kCapacity = 128;

  explicit ProductBatch(const OrbitMap& orbits);

  [[nodiscard]] size_t size() const { return size_; }

  // Requires size() < kCapacity.
  void append_product(ElementIndex element, std::span<const Mode> left, std::span<const Mode> right) {
    const size_t length = left.size() + right.size();
    if (length + kPaddingRowCount > rows_.size()) [[unlikely]]
      reserve_rows(length);
    const uint16_t* const sort_keys = &sort_keys_[element * mode_count_];
    const size_t lane = size_++;
    Row* row = rows_.data();
    for (const Mode mode : left) (row++)->lanes[lane] = sort_keys[mode] & ~kRightBit;
#pragma GCC unroll 4
    for (const Mode mode : right) (row++)->lanes[lane] = sort_keys[mode];
    signs_.lanes[lane] = orbits_.negates_observable(element) ? 1 : 0;
    uint32_t& row_count = row_counts_[lane / kChunkSize];
    row_count = std::max<uint32_t>(row_count, length);
  }

  // Empties the batch. The results are valid until the next call of append_product.
  void compute_keys() {
    key_word_count_ = count_words(std::ranges::max(row_counts_));
    for (size_t first = 0; first < size_; first += kChunkSize) {
      const size_t row_count = std::exchange(row_counts_[first / kChunkSize], 0);
      sort_chunk(first, row_count);
      while (cancel_first_pairs(first, row_count)) continue;
      pack_chunk(first, row_count);
    }
    size_ = 0;
  }
  [[nodiscard]] KeyView get_key(size_t index) const {
    return {reinterpret_cast<const char*>(&keys_[index * key_word_count_]), lengths_.lanes[index]};
  }
  [[nodiscard]] bool is_negative(size_t index) const { return (signs_.lanes[index] & 1) != 0; }

 private:
  // A sort key is four times a mode's image, plus kRightBit for the right factor, plus 1 for a negative sign.
  static constexpr uint16_t kRightBit = 2;
  static constexpr uint16_t kPaddingKey = 0xfffc;
  static constexpr size_t kPaddingRowCount = 2;
  static constexpr size_t kVectorSize = 16;
  static constexpr size_t kChunkSize = 2 * kVectorSize;

  using Vector = uint16_t __attribute__((vector_size(2 * kVectorSize), aligned(2), may_alias));
  struct alignas(64) Row {
    // With AVX2, GCC would keep a single vector of kChunkSize lanes in memory.
    Vector* get_vectors(size_t first_lane) { return reinterpret_cast<Vector*>(&lanes[first_lane]); }

    std::array<uint16_t, kCapacity> lanes;
  };
  struct Comparator {
    uint32_t low_row;
    uint32_t high_row;
  };

  void reserve_rows(size_t length);
  // Returns a sorting network for `row_count` rows, which is valid until the next call.
  std::span<const Comparator> get_network(size_t row_count);
  [[nodiscard]] size_t count_words(size_t length) const { return length * packer_.get_width() / 64 + 1; }

  // Each exchange of two sort keys changes the sign.
  void sort_chunk(size_t first_lane, size_t row_count) {
    Row* const rows = rows_.data();
    Vector first_signs = signs_.get_vectors(first_lane)[0];
    Vector second_signs = signs_.get_vectors(first_lane)[1];
    for (size_t row = 0; row < row_count; ++row) {
      first_signs ^= rows[row].get_vectors(first_lane)[0];
      second_signs ^= rows[row].get_vectors(first_lane)[1];
    }
    const auto sort_pair = [](Vector* low, Vector* high, Vector* signs) {
      const Vector left = *low;
      const Vector right = *high;
      const Vector least = left < right ? left : right;
      *low = least;
      *high = left < right ? right : left;
      *signs ^= reinterpret_cast<Vector>(least == left);
    };
    const std::span<const Comparator> network = get_network(row_count);
    for (const auto [low_row, high_row] : network) {
      Vector* const low = rows[low_row].get_vectors(first_lane);
      Vector* const high = rows[high_row].get_vectors(first_lane);
      sort_pair(low, high, &first_signs);
      sort_pair(low + 1, high + 1, &second_signs);
    }
    // The loop has counted the comparators without an exchange.
    const auto parity = static_cast<uint16_t>(network.size());
    signs_.get_vectors(first_lane)[0] = first_signs ^ parity;
    signs_.get_vectors(first_lane)[1] = second_signs ^ parity;
  }

  // Removes each lane's first pair of equal modes. Returns whether some lane had another one.
  bool cancel_first_pairs(size_t first_lane, size_t row_count) {
    Row* const rows = rows_.data();
    Vector has_second_pair{};
    for (size_t lane = first_lane; lane < first_lane + kChunkSize; lane += kVectorSize) {
      Vector has_pair{};
      Vector key = *rows[0].get_vectors(lane);
      Vector next_key = *rows[1].get_vectors(lane);
      for (size_t row = 0; row < row_count; ++row) {
        const Vector later_key = *rows[row + 2].get_vectors(lane);
        const auto is_pair = reinterpret_cast<Vector>((key ^ next_key) == kRightBit);
        has_second_pair |= has_pair & is_pair;
        has_pair |= is_pair;
        *rows[row].get_vectors(lane) = (later_key & has_pair) | (key & ~has_pair);
        key = next_key;
        next_key = later_key;
      }
    }
    const auto words = std::bit_cast<std::array<uint64_t, sizeof(Vector) / 8>>(has_second_pair);
    return (words[0] | words[1] | words[2] | words[3]) != 0;
  }

  // Also restores the padding of the rows.
  void pack_chunk(size_t first_lane, size_t row_count) {
    const size_t width = packer_.get_width();
    alignas(64) std::array<uint64_t, kChunkSize> words{};
    alignas(64) std::array<uint16_t, kChunkSize> lengths{};
    uint64_t* output = &keys_[first_lane * key_word_count_];
    const size_t key_word_count = key_word_count_;
    const auto write_words = [&] {
      for (size_t lane = 0; lane < kChunkSize; ++lane) output[lane * key_word_count] = words[lane];
      ++output;
    };
    size_t bit_count = 0;
    for (size_t row = 0; row < row_count; ++row) {
      uint16_t* const sort_keys = &rows_[row].lanes[first_lane];
      alignas(64) std::array<uint16_t, kChunkSize> modes;
      for (size_t lane = 0; lane < kChunkSize; ++lane) {
        lengths[lane] += sort_keys[lane] != kPaddingKey ? 1 : 0;
        modes[lane] = sort_keys[lane] != kPaddingKey ? sort_keys[lane] >> 2 : 0;
        sort_keys[lane] = kPaddingKey;
      }
      for (size_t lane = 0; lane < kChunkSize; ++lane) words[lane] |= uint64_t{modes[lane]} << bit_count;
      bit_count += width;
      if (bit_count < 64) continue;
      write_words();
      bit_count -= 64;
      for (size_t lane = 0; lane < kChunkSize; ++lane) words[lane] = uint64_t{modes[lane]} >> (width - bit_count);
    }
    write_words();
    std::ranges::copy(lengths, &lengths_.lanes[first_lane]);
  }

  Row signs_{};  // In the lowest bit.
  Row lengths_{};
  const OrbitMap& orbits_;
  const size_t mode_count_;
  const KeyPacker packer_;
  std::vector<uint16_t> sort_keys_;  // [element][mode], for the right factor.
  std::vector<Row> rows_;            // A lane has the sort keys of a product, and then kPaddingKey.
  std::array<uint32_t, kCapacity / kChunkSize> row_counts_{};  // By chunk: the most sort keys of a lane.
  std::vector<std::vector<Comparator>> networks_;              // By row count; the last one is for any larger count.
  std::vector<uint64_t> keys_;                                 // [lane][word]
  size_t key_word_count_ = 0;
  size_t size_ = 0;
};

}  // namespace paulimesh::layers
