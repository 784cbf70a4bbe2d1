#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "engine/kernels/kernels.h"
#include "engine/kernels/vectors.h"

// One key in vector registers: loading, comparing, and the fields of the sparse form.
namespace paulimesh::PAULIMESH_TARGET {

// A key as the store holds it.
struct StoredKey {
  const uint64_t* words;
  SizeClass size_class;
};

#if PAULIMESH_VECTOR_BYTES == 16
// The baseline has no register for a whole key.
struct KeyVector : PackedKey {
  KeyVector operator^(KeyVector other) const {
    for (uint32_t word = 0; word < kPackedWordCount; ++word) other.words[word] ^= words[word];
    return other;
  }
};
#else
using KeyVector = Vector<uint64_t, sizeof(PackedKey)>;
#endif

// `size_class` is not kLongClass.
PAULIMESH_INLINE KeyVector load_key_vector(const uint64_t* words, SizeClass size_class) {
#if PAULIMESH_VECTOR_BYTES == 16
  return {KeyFormat::load_key(words, size_class)};
#else
  // A masked load would wait for every cache line that it spans. So the second load ends where the key ends, and a
  // shuffle moves its words to their positions.
  alignas(kCacheLineBytes) static constexpr std::array<std::array<int64_t, 2>, 3> kSelectors = {
      {{-1, -1}, {0x0f0e0d0c0b0a0908, -1}, {0x0706050403020100, 0x0f0e0d0c0b0a0908}}};
  const __m128i high_words =
      _mm_shuffle_epi8(load_value<__m128i>(words + size_class), load_value<__m128i>(&kSelectors[size_class]));
  return KeyVector(_mm256_set_m128i(high_words, load_value<__m128i>(words)));
#endif
}

// Returns whether `key` equals the stored key `words`.
PAULIMESH_INLINE bool matches_key(const KeyFormat& format, const PackedKey& key, const uint64_t* words,
                                  SizeClass size_class) {
#if PAULIMESH_VECTOR_BYTES > 16
  // A short stored key never equals a long `key`, whose first word is zero and whose second is not.
  if (size_class != kLongClass) [[likely]] {
    const auto difference = __m256i(load_key_vector(words, size_class) ^ load_value<KeyVector>(&key));
    return _mm256_testz_si256(difference, difference) != 0;
  }
#endif
  return format.is_same_key(key, KeyFormat::load_key(words, size_class));
}

using FieldPart = Vector<int16_t>;
inline constexpr size_t kFieldsPerPart = kVectorBytes / sizeof(int16_t);
inline constexpr size_t kFieldPartCount = 32 / kFieldsPerPart;

// The fields of a sparse key, widened to 16 bits. The last one is always zero.
struct Fields {
  FieldPart parts[kFieldPartCount];  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.

  // GCC copies a whole structure in 16-byte pieces, and a wider load of those waits until they are in the cache.
  static PAULIMESH_INLINE Fields load_parts(const uint16_t* values) {
    Fields fields;
#pragma GCC unroll 4
    for (size_t part = 0; part < kFieldPartCount; ++part)
      fields.parts[part] = load_value<FieldPart>(values + part * kFieldsPerPart);
    return fields;
  }
  PAULIMESH_INLINE void store_parts(void* values) const {
#pragma GCC unroll 4
    for (size_t part = 0; part < kFieldPartCount; ++part)
      store_value(static_cast<char*>(values) + part * kVectorBytes, parts[part]);
  }
};

// Extracts Fields from the packed form, in which each group of four fields starts at a byte boundary.
class FieldCodec {
 public:
  explicit FieldCodec(uint32_t field_bits) : bits_(field_bits) {
#if PAULIMESH_VECTOR_BYTES == 64
    const uint32_t group_bytes = field_bits / 2;
    for (uint32_t byte = 0; byte < 64; ++byte) {
      // Bytes past the key come from its last byte, and field_mask_ removes them.
      spread_indices_[byte] = static_cast<uint8_t>(std::min(byte / 8 * group_bytes + byte % 8, 31U));
      field_offsets_[byte] = static_cast<uint8_t>(byte % 8 / 2 * field_bits + byte % 2 * 8);
      field_mask_[byte / 2] =
          static_cast<int16_t>(byte / 2 < 8 * sizeof(PackedKey) / field_bits ? (1 << field_bits) - 1 : 0);
    }
#elif PAULIMESH_VECTOR_BYTES == 32
    // Each 16-byte half of a part has two groups, which are `field_bits` bytes of the packed form.
    const uint32_t group_bytes = field_bits / 2;
    for (uint32_t byte = 0; byte < 64; ++byte) {
      const uint32_t first_dword = byte / 16 * field_bits / 4;
      const uint32_t source = byte / 8 * group_bytes + byte % 8;
      const bool is_used = byte % 8 < group_bytes && source < sizeof(PackedKey);
      dword_indices_[byte / 32][byte % 32 / 4] = first_dword + byte % 16 / 4;
      spread_indices_[byte / 32][byte % 32] = static_cast<uint8_t>(is_used ? source - 4 * first_dword : 0x80);
    }
#endif
  }

  [[nodiscard]] PAULIMESH_INLINE Fields unpack_fields(StoredKey key) const {
    Fields fields;
#if PAULIMESH_VECTOR_BYTES == 64
    const __m512i packed = _mm512_castsi256_si512(__m256i(load_key_vector(key.words, key.size_class)));
    const __m512i groups = _mm512_maskz_permutexvar_epi8(UINT64_MAX, __m512i(spread_indices_), packed);
    fields.parts[0] =
        FieldPart(_mm512_maskz_multishift_epi64_epi8(UINT64_MAX, __m512i(field_offsets_), groups)) & field_mask_;
#else
    const KeyVector packed = load_key_vector(key.words, key.size_class);
#pragma GCC unroll 4
    for (size_t part = 0; part < kFieldPartCount; ++part) {
      const Words groups = spread_groups(packed, part);
      const uint64_t pair_mask = (uint64_t{1} << 2 * bits_) - 1;
      const auto pairs = Vector<uint32_t>((groups & pair_mask) | (groups >> 2 * bits_ & pair_mask) << 32);
      fields.parts[part] = FieldPart((pairs & ((1U << bits_) - 1)) | pairs >> bits_ << 16);
    }
#endif
    return fields;
  }

 private:
#if PAULIMESH_VECTOR_BYTES < 64
  // Returns the groups of one part, one in the low bits of each word.
  [[nodiscard]] PAULIMESH_INLINE Words spread_groups(KeyVector packed, size_t part) const {
#if PAULIMESH_VECTOR_BYTES == 32
    return Words(_mm256_shuffle_epi8(_mm256_permutevar8x32_epi32(__m256i(packed), __m256i(dword_indices_[part])),
                                     __m256i(spread_indices_[part])));
#else
    std::array<char, 2 * sizeof(PackedKey)> bytes{};
    store_value(bytes.data(), packed);
    return Words{load_value<uint64_t>(&bytes[part * bits_]), load_value<uint64_t>(&bytes[part * bits_ + bits_ / 2])};
#endif
  }
#endif

#if PAULIMESH_VECTOR_BYTES == 64
  // A byte permutation from the packed form to one group in each word, and each byte's bit offset in its group.
  Vector<uint8_t> spread_indices_{};
  Vector<uint8_t> field_offsets_{};
  FieldPart field_mask_{};
#elif PAULIMESH_VECTOR_BYTES == 32
  // NOLINTBEGIN(modernize-avoid-c-arrays): std::array would drop the vector attribute.
  Vector<uint32_t> dword_indices_[kFieldPartCount]{};
  Vector<uint8_t> spread_indices_[kFieldPartCount]{};
  // NOLINTEND(modernize-avoid-c-arrays)
#endif
  [[maybe_unused]] uint32_t bits_;  // AVX-512 uses only the vectors.
};

// Returns the elements from kOffset on of the concatenation of `low` and `high`.
template <size_t kOffset, size_t... kIndices>
PAULIMESH_INLINE FieldPart extract_part(FieldPart low, FieldPart high, std::index_sequence<kIndices...> /*indices*/) {
  return __builtin_shufflevector(low, high, (kIndices + kOffset)...);
}

PAULIMESH_INLINE FieldPart get_next_fields(const Fields& fields, size_t part) {
  const FieldPart after = part + 1 == kFieldPartCount ? FieldPart{} : fields.parts[part + 1];
  return extract_part<1>(fields.parts[part], after, std::make_index_sequence<kFieldsPerPart>());
}

PAULIMESH_INLINE uint32_t count_fields(const Fields& fields) {
  uint32_t byte_count = 0;
  for (const FieldPart& part : fields.parts) byte_count += std::popcount(get_byte_mask(part != 0));
  return byte_count / 2;
}

// Counts the qubits q with both modes 2q and 2q + 1. Their fields are an even value followed by its predecessor.
PAULIMESH_INLINE uint32_t count_qubit_pairs(const Fields& fields) {
  uint32_t byte_count = 0;
  for (size_t part = 0; part < kFieldPartCount; ++part) {
    const FieldPart current = fields.parts[part];
    byte_count += std::popcount(get_byte_mask(((current & 1) | ((get_next_fields(fields, part) + 1) ^ current)) == 0));
  }
  return byte_count / 2;
}

}  // namespace paulimesh::PAULIMESH_TARGET
