#pragma once

#include <immintrin.h>

#include <cstddef>
#include <cstdint>
#include <utility>

#include "engine/kernels/vectors.h"

// Loads of vectors from one address for each element, and integer operations that lack a portable vector form.
// The gather instructions are no faster than single loads, and a load of 16 bytes serves two vectors.
namespace paulimesh::PAULIMESH_TARGET {

inline constexpr auto kElementIndices = std::make_index_sequence<kRealsPerVector>();
inline constexpr uint64_t kAllElements = (uint64_t{1} << kRealsPerVector) - 1;

// Returns `count` low bits, for a count from 1 to 64.
PAULIMESH_INLINE uint64_t make_low_bits(size_t count) { return UINT64_MAX >> (64 - count); }

PAULIMESH_INLINE Words list_indices(size_t first) {
  return __builtin_convertvector(load_value<Vector<uint8_t, kRealsPerVector>>(kBytePositions.data()), Words) + first;
}

// The first and the second word at the address of each element.
struct WordVectors {
  Words low;
  Words high;
};

// Concatenates the 16 bytes at `get_address(first)`, `get_address(first + stride)` and so on.
template <typename Getter>
PAULIMESH_INLINE Words gather_parts(const Getter& get_address, size_t first, [[maybe_unused]] size_t stride) {
  const auto part = load_value<__m128i>(get_address(first));
#if PAULIMESH_VECTOR_BYTES == 64
  __m512i parts = _mm512_maskz_broadcast_i32x4(UINT16_MAX, part);
  parts = _mm512_inserti32x4(parts, load_value<__m128i>(get_address(first + stride)), 1);
  parts = _mm512_inserti32x4(parts, load_value<__m128i>(get_address(first + 2 * stride)), 2);
  return Words(_mm512_inserti32x4(parts, load_value<__m128i>(get_address(first + 3 * stride)), 3));
#elif PAULIMESH_VECTOR_BYTES == 32
  return Words(_mm256_set_m128i(load_value<__m128i>(get_address(first + stride)), part));
#else
  return Words(part);
#endif
}

template <size_t... kIndex>
PAULIMESH_INLINE WordVectors interleave_words(Words even, Words odd, std::index_sequence<kIndex...> /*indices*/) {
  return {__builtin_shufflevector(even, odd, (kIndex / 2 * 2 + kIndex % 2 * kRealsPerVector)...),
          __builtin_shufflevector(even, odd, (kIndex / 2 * 2 + kIndex % 2 * kRealsPerVector + 1)...)};
}

template <typename Getter>
PAULIMESH_INLINE WordVectors gather_pairs(const Getter& get_address) {
  return interleave_words(gather_parts(get_address, 0, 2), gather_parts(get_address, 1, 2), kElementIndices);
}

// It also reads the word after each address.
template <typename Getter>
PAULIMESH_INLINE Words gather_words(const Getter& get_address) {
  return gather_pairs(get_address).low;
}

template <size_t... kIndex>
PAULIMESH_INLINE WordVectors load_pairs(const void* address, std::index_sequence<kIndex...> /*indices*/) {
  const auto first = load_value<Words>(address);
  const auto second = load_value<Words>(static_cast<const char*>(address) + kVectorBytes);
  return {__builtin_shufflevector(first, second, (2 * kIndex)...),
          __builtin_shufflevector(first, second, (2 * kIndex + 1)...)};
}

// Like gather_pairs, for consecutive pairs.
PAULIMESH_INLINE WordVectors load_pairs(const void* address) { return load_pairs(address, kElementIndices); }

// Multiplies the low 32 bits of each element by `factor`.
PAULIMESH_INLINE uint64_t multiply_low_half(uint64_t word, uint32_t factor) { return (word & UINT32_MAX) * factor; }
PAULIMESH_INLINE Words multiply_low_half(Words words, uint32_t factor) {
#if PAULIMESH_VECTOR_BYTES == 64
  return Words(_mm512_maskz_mul_epu32(UINT8_MAX, __m512i(words), __m512i(Words{} + factor)));
#elif PAULIMESH_VECTOR_BYTES == 32
  return Words(_mm256_mul_epu32(__m256i(words), __m256i(Words{} + factor)));
#else
  return Words(_mm_mul_epu32(__m128i(words), __m128i(Words{} + factor)));
#endif
}

PAULIMESH_INLINE Words count_set_bits(Words words) {
#if PAULIMESH_VECTOR_BYTES == 64
  return Words(_mm512_popcnt_epi64(__m512i(words)));
#elif PAULIMESH_VECTOR_BYTES == 32
  const auto counts = __m256i(Words{0x0302020102010100, 0x0403030203020201, 0x0302020102010100, 0x0403030203020201});
  const __m256i low_counts = _mm256_shuffle_epi8(counts, __m256i(words & 0x0f0f0f0f0f0f0f0f));
  const __m256i high_counts = _mm256_shuffle_epi8(counts, __m256i(words >> 4 & 0x0f0f0f0f0f0f0f0f));
  return Words(_mm256_sad_epu8(_mm256_add_epi8(low_counts, high_counts), __m256i{}));
#else
  words -= words >> 1 & 0x5555555555555555;
  words = (words & 0x3333333333333333) + (words >> 2 & 0x3333333333333333);
  words = (words + (words >> 4)) & 0x0f0f0f0f0f0f0f0f;
  return Words(_mm_sad_epu8(__m128i(words), __m128i{}));
#endif
}

}  // namespace paulimesh::PAULIMESH_TARGET
