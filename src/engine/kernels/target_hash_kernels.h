#pragma once

#include <immintrin.h>

#include <bit>

#include "engine/kernels/mask_extension.h"
#include "engine/kernels/target_pragmas.h"
#include "engine/orbits/wide_hash_kernels.h"

PAULIMESH_BEGIN_TARGET(PAULIMESH_TARGET_FEATURES)

namespace paulimesh::PAULIMESH_TARGET {
namespace wide_hashes {

// Unaligned, and read from arrays of another vector type.
using Hashes = int16_t __attribute__((vector_size(PAULIMESH_VECTOR_BYTES), aligned(16), may_alias));
using UnsignedHashes = uint16_t __attribute__((vector_size(PAULIMESH_VECTOR_BYTES)));
using HashPairs = uint32_t __attribute__((vector_size(PAULIMESH_VECTOR_BYTES)));
using ShortHashes = int16_t __attribute__((vector_size(16)));
inline constexpr size_t kVectorLength = sizeof(Hashes) / sizeof(int16_t);
inline constexpr size_t kVectorsPerBlock = WideHashKernels::kBlockLength / kVectorLength;

template <bool kAdds>
void combine_rows(const void* rows, uint32_t length, std::span<const Mode> modes, const void* initial, void* hashes) {
  const size_t vector_count = length / kVectorLength;
  for (size_t first = 0; first < vector_count; first += kVectorsPerBlock) {
    Hashes block[kVectorsPerBlock] = {};  // NOLINT(modernize-avoid-c-arrays): std::array would drop the attributes.
    for (size_t index = 0; initial != nullptr && index < kVectorsPerBlock; ++index)
      block[index] = static_cast<const Hashes*>(initial)[first + index];
    for (const size_t mode : modes) {
      const Hashes* row = static_cast<const Hashes*>(rows) + mode * vector_count + first;
#pragma GCC unroll 8
      for (size_t index = 0; index < kVectorsPerBlock; ++index)
        block[index] =
            kAdds ? Hashes(UnsignedHashes(block[index]) + UnsignedHashes(row[index])) : block[index] ^ row[index];
    }
#pragma GCC unroll 8
    for (size_t index = 0; index < kVectorsPerBlock; ++index)
      static_cast<Hashes*>(hashes)[first + index] = block[index];
  }
}

inline int16_t find_least_element(Hashes hashes) {
  ShortHashes parts[kVectorLength / 8];  // NOLINT(modernize-avoid-c-arrays): as above.
  __builtin_memcpy(&parts, &hashes, sizeof(hashes));
  ShortHashes least = parts[0];
  for (const ShortHashes part : parts) least = part < least ? part : least;
  auto words = __m128i(least);
  words = _mm_min_epi16(words, _mm_srli_si128(words, 8));
  words = _mm_min_epi16(words, _mm_srli_si128(words, 4));
  return static_cast<int16_t>(_mm_cvtsi128_si32(_mm_min_epi16(words, _mm_srli_si128(words, 2))));
}

// Returns one bit for each element that equals `value`.
inline uint64_t match_hashes(Hashes hashes, int16_t value) {
#if PAULIMESH_VECTOR_BYTES == 64
  return extend_mask(_mm512_cmpeq_epi16_mask(__m512i(hashes), _mm512_set1_epi16(value)));
#elif PAULIMESH_VECTOR_BYTES == 32
  const auto matches = __m256i(hashes == value);
  return _mm_movemask_epi8(_mm_packs_epi16(_mm256_castsi256_si128(matches), _mm256_extracti128_si256(matches, 1)));
#else
  return _mm_movemask_epi8(_mm_packs_epi16(__m128i(hashes == value), __m128i{}));
#endif
}

template <bool kHasFactor>
__attribute__((always_inline)) inline Hashes load_hashes(const void* hashes, const void* factor, size_t index) {
  const Hashes vector = static_cast<const Hashes*>(hashes)[index];
  return kHasFactor ? vector ^ static_cast<const Hashes*>(factor)[index] : vector;
}

// The blocks with a match are noted first, so that the search has no unpredictable branch.
template <bool kHasFactor>
std::pair<uint16_t, uint32_t> find_least_of_product(const void* hashes, const void* factor, uint32_t length,
                                                    uint32_t element_count, uint16_t* elements) {
  Hashes minima = load_hashes<kHasFactor>(hashes, factor, 0);
#pragma GCC unroll 2
  for (size_t index = 0; index < length / kVectorLength; ++index) {
    const Hashes vector = load_hashes<kHasFactor>(hashes, factor, index);
    minima = vector < minima ? vector : minima;
  }
  const int16_t least = find_least_element(minima);
  const size_t block_count = length / WideHashKernels::kBlockLength;
  uint64_t block_matches[64];  // NOLINT(modernize-avoid-c-arrays): no shared template may get this target's code.
  uint64_t matching_blocks = 0;
  for (size_t block = 0; block < block_count; ++block) {
    uint64_t matches = 0;
#pragma GCC unroll 8
    for (size_t index = 0; index < kVectorsPerBlock; ++index) {
      const Hashes vector = load_hashes<kHasFactor>(hashes, factor, block * kVectorsPerBlock + index);
      matches |= match_hashes(vector, least) << index * kVectorLength;
    }
    block_matches[block] = matches &= UINT64_MAX >> (block + 1 == block_count ? length - element_count : 0);
    matching_blocks |= static_cast<uint64_t>(matches != 0) << block;
  }
  const int first_block = __builtin_ctzll(matching_blocks);
  const auto first_element = static_cast<uint16_t>(64 * first_block + __builtin_ctzll(block_matches[first_block]));
  uint32_t count = 0;
  for (; matching_blocks != 0; matching_blocks &= matching_blocks - 1) {
    const int block = __builtin_ctzll(matching_blocks);
    for (uint64_t matches = block_matches[block]; matches != 0; matches &= matches - 1, ++count) {
      if (elements != nullptr) elements[count] = static_cast<uint16_t>(64 * block + __builtin_ctzll(matches));
    }
  }
  return {first_element, count};
}

inline std::pair<uint16_t, uint32_t> find_least(const void* hashes, const void* factor, uint32_t length,
                                                uint32_t element_count, uint16_t* elements) {
  return factor != nullptr ? find_least_of_product<true>(hashes, factor, length, element_count, elements)
                           : find_least_of_product<false>(hashes, factor, length, element_count, elements);
}

inline uint32_t sum_squares(const void* hashes, uint32_t length) {
  HashPairs sums{};
  for (size_t index = 0; index < length / kVectorLength; ++index) {
    const auto pairs = HashPairs(static_cast<const Hashes*>(hashes)[index]);
    sums += (pairs & UINT16_MAX) * (pairs & UINT16_MAX) + (pairs >> 16) * (pairs >> 16);
  }
  uint32_t sum = 0;
  for (size_t index = 0; index < kVectorLength / 2; ++index) sum += sums[index];
  return sum;
}

}  // namespace wide_hashes

// NOLINTNEXTLINE(misc-definitions-in-headers): one source for each target includes this header.
WideHashKernels get_wide_hash_kernels() {
  return {wide_hashes::combine_rows<false>, wide_hashes::combine_rows<true>, wide_hashes::find_least,
          wide_hashes::sum_squares};
}

}  // namespace paulimesh::PAULIMESH_TARGET

PAULIMESH_END_TARGET()
