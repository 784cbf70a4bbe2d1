#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/streaming/kernels/streamed_keys.h"

namespace paulimesh::PAULIMESH_TARGET {

// Returns `value`, negated if `sign` is 1.
PAULIMESH_INLINE double apply_sign(double value, uint64_t sign) {
  return __builtin_bit_cast(double, __builtin_bit_cast(uint64_t, value) ^ sign << 63);
}

// Finds the frames of strings under a StreamedFrames, and maps them.
template <uint32_t kWordCount>
class ImageKernel {
 public:
  using Key = StreamedKey<kWordCount>;
  // The positions of a string's modes, padded to a multiple of kUnrolledCount.
  using Positions = std::span<const uint16_t>;
  static constexpr size_t kUnrolledCount = 4;
  static constexpr size_t kMaxListSize = 64 * (kWordCount + 1);  // The elements that list_positions may overwrite.

  // The elements that give a string's image the least short hash.
  struct LeastHash {
    ElementIndex first_element;
    bool is_repeated;
    uint32_t orbit_hash;  // Equal for all images of all strings of the coset.
  };

  explicit ImageKernel(const StreamedFrames& table)
      : table_(table), order_(table.order), row_count_(table.position_count + 1) {}

  PAULIMESH_INLINE Positions list_positions(const Key& key, uint16_t* output) const {
    uint16_t* end = output;
    if constexpr (kWordCount <= 4) {
      for (uint32_t word = 0; word < kWordCount; ++word) end = append_bit_positions(key.words[word], 64 * word, end);
    } else {
      uint32_t words = 0;
      for (uint32_t word = 0; word < kWordCount; ++word) words |= static_cast<uint32_t>(key.words[word] != 0) << word;
      for (; words != 0; words &= words - 1)
        end = append_bit_positions(key.words[std::countr_zero(words)], 64 * std::countr_zero(words), end);
    }
    store_value(end, Vector<uint16_t, 2 * kUnrolledCount>{} + static_cast<uint16_t>(row_count_ - 1));
    return {output, (end - output + kUnrolledCount - 1) / kUnrolledCount * kUnrolledCount};
  }

  // Returns the `sign` argument of map_string: 1 if ordering the modes by their positions negates their product.
  [[nodiscard]] PAULIMESH_INLINE uint64_t get_ordering_sign(Positions positions) const {
    if (table_.has_ascending_modes) return 0;
    Key key;
    return map_string(positions, 0, 0, key);
  }

  // Returns 1 if the coefficient of `image` is the negative of the string's.
  PAULIMESH_INLINE uint64_t map_string(Positions positions, uint64_t sign, ElementIndex element, Key& image) const {
    using Part = Vector<uint64_t, kWordCount == 4 ? std::min<size_t>(kVectorBytes, 32) : 16>;
    constexpr size_t kPartWordCount = sizeof(Part) / sizeof(uint64_t);
    const uint16_t* images = &table_.signed_images[element * row_count_];
    const uint64_t* masks = table_.masks.data();
    Part parts[kWordCount / kPartWordCount] = {};  // NOLINT(modernize-avoid-c-arrays): see ByteMatrix.
    Part inversions{};
    sign ^= table_.orbits.negates_observable(element) ? 1 : 0;
    for (size_t first = 0; first < positions.size(); first += kUnrolledCount) {
#pragma GCC unroll 4
      for (size_t index = 0; index < kUnrolledCount; ++index) {
        const size_t signed_image = images[positions[first + index]];
        const uint64_t* mask = masks + signed_image / 2 * 2 * kWordCount;
        sign ^= signed_image;
        for (size_t word = 0; word < kWordCount; word += kPartWordCount) {
          inversions ^= parts[word / kPartWordCount] & load_value<Part>(mask + kWordCount + word);
          parts[word / kPartWordCount] |= load_value<Part>(mask + word);
        }
      }
    }
    for (size_t word = 0; word < kWordCount; word += kPartWordCount)
      store_value(&image.words[word], parts[word / kPartWordCount]);
    sign &= 1;
    for (size_t word = 0; word < kPartWordCount; ++word) sign ^= inversions[word];
    return __builtin_parityll(sign);
  }

  PAULIMESH_INLINE LeastHash find_least_hash(Positions positions) {
    Integers squares{};
    const int16_t minimum = hash_images(positions, squares);
    size_t first_element = 0;
    uint32_t count = 0;
    for (size_t first = 0; first < order_; first += kLaneCount) {
      const uint64_t lanes = find_lanes(first, minimum);
      first_element = count == 0 ? first + std::countr_zero(lanes) : first_element;
      count += std::popcount(lanes);
    }
    const uint64_t square_sum = add_elements(Words(squares) + (Words(squares) >> 32)) & UINT32_MAX;
    return {static_cast<ElementIndex>(first_element), count > 1,
            static_cast<uint32_t>(square_sum * 0x9e3779b97f4a7c15 >> 32)};
  }

  [[nodiscard]] PAULIMESH_INLINE uint64_t hash_coset(Positions positions) const {
    uint64_t hash = 0;
    for (size_t first = 0; first < positions.size(); first += kUnrolledCount) {
#pragma GCC unroll 4
      for (size_t index = 0; index < kUnrolledCount; ++index) hash ^= table_.coset_hashes[positions[first + index]];
    }
    return hash;
  }

  // Stores the frames in ascending order, and returns their number.
  __attribute__((noinline)) uint32_t list_frames(Positions positions, ElementIndex* frames) {
    Integers squares{};
    const int16_t minimum = hash_images(positions, squares);
    uint64_t least_hash = UINT64_MAX;
    uint32_t count = 0;
    for (size_t first = 0; first < order_; first += kLaneCount) {
      visit_bits(find_lanes(first, minimum), [&](size_t lane) {
        const uint16_t* images = &table_.signed_images[(first + lane) * row_count_];
        uint64_t hash = 0;
        for (const uint16_t position : positions) hash ^= table_.coset_hashes[images[position] / 2];
        if (hash > least_hash) return;
        if (std::exchange(least_hash, hash) != hash) count = 0;
        frames[count++] = static_cast<ElementIndex>(first + lane);
      });
    }
    return count;
  }

 private:
  using Shorts = Vector<int16_t>;
  using Integers = Vector<uint32_t>;
  static constexpr size_t kShortsPerVector = kVectorBytes / sizeof(int16_t);
  static constexpr size_t kLaneCount = StreamedFrames::kLaneCount;
  static constexpr size_t kPartCount = kLaneCount / kShortsPerVector;

  static PAULIMESH_INLINE int16_t find_minimum(Shorts values) {
    using Part = Vector<int16_t, 16>;
    auto least = load_value<Part>(&values);
    for (size_t offset = sizeof(Part); offset < kVectorBytes; offset += sizeof(Part)) {
      const auto part = load_value<Part>(reinterpret_cast<const char*>(&values) + offset);
      least = part < least ? part : least;
    }
#if PAULIMESH_VECTOR_BYTES > 16
    return static_cast<int16_t>(Part(_mm_minpos_epu16(__m128i(least ^ int16_t{INT16_MIN})))[0] ^ INT16_MIN);
#else
    return std::ranges::min(load_value<std::array<int16_t, 8>>(&least));
#endif
  }

  static PAULIMESH_INLINE Integers add_adjacent_squares(Shorts values) {
#if PAULIMESH_VECTOR_BYTES == 64
    return Integers(_mm512_madd_epi16(__m512i(values), __m512i(values)));
#elif PAULIMESH_VECTOR_BYTES == 32
    return Integers(_mm256_madd_epi16(__m256i(values), __m256i(values)));
#else
    return Integers(_mm_madd_epi16(__m128i(values), __m128i(values)));
#endif
  }

  // Returns one bit for each of the kLaneCount elements from `first` on whose hash is `value`.
  [[nodiscard]] PAULIMESH_INLINE uint64_t find_lanes(size_t first, int16_t value) const {
    Shorts equal[kPartCount];  // NOLINT(modernize-avoid-c-arrays): see ByteMatrix.
    for (size_t part = 0; part < kPartCount; ++part)
      equal[part] = load_value<Shorts>(&hashes_[first + part * kShortsPerVector]) == value;
#if PAULIMESH_VECTOR_BYTES == 64
    const uint32_t lanes = _mm512_movepi16_mask(__m512i(equal[0]));
#elif PAULIMESH_VECTOR_BYTES == 32
    const auto bytes = Words(_mm256_packs_epi16(__m256i(equal[0]), __m256i(equal[1])));
    const uint64_t lanes = get_byte_mask(__builtin_shufflevector(bytes, bytes, 0, 2, 1, 3));
#else
    const uint64_t lanes = get_byte_mask(_mm_packs_epi16(__m128i(equal[0]), __m128i(equal[1]))) |
                           get_byte_mask(_mm_packs_epi16(__m128i(equal[2]), __m128i(equal[3]))) << 16;
#endif
    return lanes & make_low_bits(std::min(kLaneCount, order_ - first));
  }

  // Fills `hashes_`, adds their squares to `squares`, and returns their minimum.
  PAULIMESH_INLINE int16_t hash_images(Positions positions, Integers& squares) {
    const auto lanes =
        __builtin_convertvector(load_value<Vector<uint8_t, kShortsPerVector>>(kBytePositions.data()), Shorts);
    Shorts least = Shorts{} + int16_t{INT16_MAX};
    const StreamedFrames::ShortHashes* rows = table_.short_hashes.data();
    const size_t order = order_;
    for (size_t first = 0; first < order; first += kLaneCount, rows += row_count_) {
      Shorts sums[kPartCount] = {};  // NOLINT(modernize-avoid-c-arrays): see ByteMatrix.
      for (size_t first_position = 0; first_position < positions.size(); first_position += kUnrolledCount) {
#pragma GCC unroll 16
        for (size_t index = 0; index < kUnrolledCount * kPartCount; ++index) {
          const StreamedFrames::ShortHashes& row = rows[positions[first_position + index / kPartCount]];
          sums[index % kPartCount] ^= load_value<Shorts>(&row.lanes[index % kPartCount * kShortsPerVector]);
        }
      }
      const Shorts counts = static_cast<int16_t>(order - first) - lanes;
#pragma GCC unroll 4
      for (size_t part = 0; part < kPartCount; ++part) {
        store_value(&hashes_[first + part * kShortsPerVector], sums[part]);
        squares += add_adjacent_squares(sums[part]);
        const Shorts lower = sums[part] < least ? sums[part] : least;
        least = counts > static_cast<int16_t>(part * kShortsPerVector) ? lower : least;
      }
    }
    return find_minimum(least);
  }

  const StreamedFrames& table_;
  const size_t order_;
  const size_t row_count_;
  alignas(kCacheLineBytes) std::array<int16_t, StreamedFrames::kMaxOrder> hashes_;  // By element.
};

}  // namespace paulimesh::PAULIMESH_TARGET
