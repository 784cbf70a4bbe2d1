#pragma once

#include <immintrin.h>

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <numbers>
#include <numeric>

#include "engine/kernels/kernels.h"
#include "engine/kernels/mask_extension.h"

#define PAULIMESH_INLINE __attribute__((always_inline)) inline

// Vector types of the target's width, and the few operations that the compiler's vector extensions cannot express.
namespace paulimesh::PAULIMESH_TARGET {

inline constexpr size_t kVectorBytes = PAULIMESH_VECTOR_BYTES;

inline constexpr auto kBytePositions = [] {
  std::array<uint8_t, 64> positions{};
  std::iota(positions.begin(), positions.end(), 0);
  return positions;
}();

template <typename Element, size_t kBytes>
struct VectorType {
  // NOLINTNEXTLINE(modernize-use-using): an alias declaration drops a dependent vector_size attribute.
  typedef Element Type __attribute__((vector_size(kBytes)));
};
template <typename Element, size_t kBytes = kVectorBytes>
using Vector = typename VectorType<Element, kBytes>::Type;

using Reals = Vector<double>;
using Words = Vector<uint64_t>;
using Mask = decltype(Reals{} > Reals{});  // All ones or all zeros in each element.
inline constexpr size_t kRealsPerVector = kVectorBytes / sizeof(double);

template <typename Value>
inline Value load_value(const void* address) {
  Value value;
  __builtin_memcpy(&value, address, sizeof(value));
  return value;
}

template <typename Value>
inline void store_value(void* address, Value value) {
  __builtin_memcpy(address, &value, sizeof(value));
}

inline Reals get_absolute(Reals values) { return Reals(Words(values) & INT64_MAX); }
inline Reals get_maximum(Reals left, Reals right) { return left > right ? left : right; }

inline uint64_t add_elements(Words words) {
#if PAULIMESH_VECTOR_BYTES == 64
  const auto half =
      __builtin_shufflevector(words, words, 0, 1, 2, 3) + __builtin_shufflevector(words, words, 4, 5, 6, 7);
#elif PAULIMESH_VECTOR_BYTES == 32
  const auto half = words;
#endif
#if PAULIMESH_VECTOR_BYTES > 16
  const auto quarter = __builtin_shufflevector(half, half, 0, 1) + __builtin_shufflevector(half, half, 2, 3);
#else
  const auto quarter = words;
#endif
  return quarter[0] + quarter[1];
}

// The comparisons return one bit for each element.
PAULIMESH_INLINE uint64_t find_greater(Reals left, Reals right) {
#if PAULIMESH_VECTOR_BYTES == 64
  return extend_mask(_mm512_cmp_pd_mask(left, right, _CMP_GT_OQ));
#elif PAULIMESH_VECTOR_BYTES == 32
  return _mm256_movemask_pd(Reals(left > right));
#else
  return _mm_movemask_pd(Reals(left > right));
#endif
}

PAULIMESH_INLINE uint64_t find_equal(Words left, Words right) {
#if PAULIMESH_VECTOR_BYTES == 64
  return extend_mask(_mm512_cmpeq_epi64_mask(__m512i(left), __m512i(right)));
#elif PAULIMESH_VECTOR_BYTES == 32
  return _mm256_movemask_pd(Reals(left == right));
#else
  return _mm_movemask_pd(Reals(left == right));
#endif
}

template <typename Visitor>
PAULIMESH_INLINE void visit_bits(uint64_t bits, const Visitor& visit_position) {
  for (; bits != 0; bits &= bits - 1) visit_position(static_cast<size_t>(std::countr_zero(bits)));
}

// Adds `addends` to the elements of `sums` whose bit is set in the low bits of `bits`.
PAULIMESH_INLINE Words add_where(uint64_t bits, Words sums, Words addends) {
#if PAULIMESH_VECTOR_BYTES == 64
  return Words(_mm512_mask_add_epi64(__m512i(sums), static_cast<__mmask8>(bits), __m512i(sums), __m512i(addends)));
#else
  alignas(kCacheLineBytes) static constexpr auto kMasks = [] {
    std::array<std::array<uint64_t, kRealsPerVector>, 1 << kRealsPerVector> masks{};
    for (size_t pattern = 0; pattern < masks.size(); ++pattern) {
      for (size_t element = 0; element < kRealsPerVector; ++element)
        masks[pattern][element] = -(pattern >> element & 1);
    }
    return masks;
  }();
  return sums + (addends & load_value<Words>(&kMasks[bits % kMasks.size()]));
#endif
}

// Moves the elements whose bit is set in `bits`, which has no other bits, to the front. The other elements are
// undefined.
PAULIMESH_INLINE Words compress_words(uint64_t bits, Words words) {
#if PAULIMESH_VECTOR_BYTES == 64
  return Words(_mm512_mask_compress_epi64(__m512i(words), static_cast<__mmask8>(bits), __m512i(words)));
#elif PAULIMESH_VECTOR_BYTES == 32
  alignas(kCacheLineBytes) static constexpr auto kPermutations = [] {
    std::array<std::array<uint32_t, 8>, 16> permutations{};
    for (size_t pattern = 0; pattern < permutations.size(); ++pattern) {
      for (uint32_t half = 0, position = 0; half < 8; ++half) {
        if ((pattern >> (half / 2) & 1) != 0) permutations[pattern][position++] = half;
      }
    }
    return permutations;
  }();
  return Words(_mm256_permutevar8x32_epi32(__m256i(words), load_value<__m256i>(&kPermutations[bits])));
#else
  return Words{words[~bits & 1], words[1]};
#endif
}

PAULIMESH_INLINE void prefetch_to_second_level(const void* address) {
  asm volatile("prefetcht1 (%0)" : : "r"(address));
}

// Returns one bit for each byte of `condition`, the result of a vector comparison.
template <typename Condition>
inline uint64_t get_byte_mask(Condition condition) {
#if PAULIMESH_VECTOR_BYTES == 64
  return _mm512_movepi8_mask(__m512i(condition));
#elif PAULIMESH_VECTOR_BYTES == 32
  return static_cast<uint32_t>(_mm256_movemask_epi8(__m256i(condition)));
#else
  return static_cast<uint32_t>(_mm_movemask_epi8(__m128i(condition)));
#endif
}

// Returns one bit for each of 64 bytes.
inline uint64_t find_bytes_at_least(const uint8_t* bytes, uint8_t minimum) {
  uint64_t bits = 0;
  for (size_t offset = 0; offset < 64; offset += kVectorBytes) {
    bits |= get_byte_mask(load_value<Vector<uint8_t>>(bytes + offset) >= minimum) << offset;
  }
  return bits;
}

// Appends `first` + the position of each set bit, and returns the new end. It may overwrite 64 elements.
inline uint16_t* append_bit_positions(uint64_t bits, uint32_t first, uint16_t* output) {
#if PAULIMESH_VECTOR_BYTES == 64
  const auto positions = Words(_mm512_maskz_compress_epi8(bits, load_value<__m512i>(kBytePositions.data())));
  const auto store_half = [&](Vector<uint64_t, 32> half, uint16_t* destination) {
    store_value(destination, Vector<uint16_t>(_mm512_cvtepu8_epi16(__m256i(half))) + static_cast<uint16_t>(first));
  };
  store_half(__builtin_shufflevector(positions, positions, 0, 1, 2, 3), output);
  if (std::popcount(bits) > 32) store_half(__builtin_shufflevector(positions, positions, 4, 5, 6, 7), output + 32);
  output += std::popcount(bits);
#else
  for (; bits != 0; bits &= bits - 1) *output++ = static_cast<uint16_t>(first + std::countr_zero(bits));
#endif
  return output;
}

using paulimesh::convert_to_fixed_point;
PAULIMESH_DEFINE_CONVERT_TO_FIXED_POINT(Reals, Words)

using paulimesh::creates_term, paulimesh::passes_branch_test, paulimesh::retains_term;
PAULIMESH_DEFINE_TRUNCATION_RULE(Reals)

// Returns the product of cosines with each attenuation; exactly 1 for 0.
PAULIMESH_INLINE Reals compute_factors(Words attenuations) {
  constexpr int kDegree = 13;
  constexpr auto kTaylorCoefficients = [] {
    std::array<double, kDegree + 1> coefficients{};
    long double coefficient = 1;
    for (int order = 0; order <= kDegree; ++order) {
      coefficients[order] = static_cast<double>(coefficient);
      coefficient *= -std::numbers::ln2_v<long double> / (order + 1);
    }
    return coefficients;
  }();
  // Split into an integer and a fraction in [-1/2, 1/2). The unit of attenuation matches a double's exponent field.
  const Words rounded = attenuations + kAttenuationUnit / 2;
  const Reals fraction = Reals((rounded & (kAttenuationUnit - 1)) | std::bit_cast<uint64_t>(1.0)) - 1.5;
  // Even and odd orders form two independent chains, which halves the latency.
  const Reals square = fraction * fraction;
  Reals odd = Reals{} + kTaylorCoefficients[kDegree];
  Reals even = Reals{} + kTaylorCoefficients[kDegree - 1];
#pragma GCC unroll 8
  for (int order = kDegree - 2; order > 1; order -= 2) {
    odd = odd * square + kTaylorCoefficients[order];
    even = even * square + kTaylorCoefficients[order - 1];
  }
  const Reals power = 1.0 + ((odd * square + kTaylorCoefficients[1]) * fraction + even * square);
  return Reals(Words(power) - (rounded & ~(kAttenuationUnit - 1)));
}

// The columns of kRealsPerVector terms.
template <ColumnLayout kLayout>
struct ColumnVectors {
  Reals columns[kLayout.get_column_count()];  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector
                                              // attribute.

  [[nodiscard]] Reals get_magnitudes() const {
    const Reals coefficients = get_absolute(columns[kCoefficientColumn]);
    if constexpr (!kLayout.has_gradient) {
      return coefficients;
    } else {
      return get_maximum(coefficients, get_absolute(columns[kTangentColumn]));
    }
  }
  [[nodiscard]] ColumnVectors multiply_columns(Reals factors) const {
    ColumnVectors products;
    for (uint32_t column = 0; column < kLayout.get_column_count(); ++column)
      products.columns[column] = columns[column] * factors;
    return products;
  }
  // Returns one bit for each term that a scaling pass keeps; see ScalingContext.
  [[nodiscard]] PAULIMESH_INLINE uint64_t find_retained_terms(double cutoff, bool keeps_adjoints) const {
    uint64_t retained = retains_term(get_magnitudes(), cutoff);
    if constexpr (kLayout.has_gradient) {
      if (keeps_adjoints) retained |= find_greater(get_absolute(columns[kAdjointColumn]), Reals{});
    }
    return retained;
  }
  [[nodiscard]] Words get_norms() const {
    return convert_to_fixed_point(columns[kCoefficientColumn] * columns[kCoefficientColumn]);
  }
};

}  // namespace paulimesh::PAULIMESH_TARGET
