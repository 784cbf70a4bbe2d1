#pragma once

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
};

// Converts between Fields and the packed form, in which each group of four fields starts at a byte boundary.
class FieldCodec {
 public:
  explicit FieldCodec(uint32_t field_bits) : bits_(field_bits) {
#if PAULIMESH_VECTOR_BYTES == 64
    const uint32_t group_bytes = field_bits / 2;
    for (uint32_t byte = 0; byte < 64; ++byte) {
      // Bytes past the key come from its last byte, and field_mask_ removes them.
      spread_indices_[byte] = static_cast<uint8_t>(std::min(byte / 8 * group_bytes + byte % 8, 31U));
      gather_indices_[byte] = static_cast<uint8_t>(std::min(byte / group_bytes * 8 + byte % group_bytes, 63U));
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
      gather_indices_[byte % 32] =
          static_cast<uint8_t>(byte % 16 < field_bits ? byte % 16 / group_bytes * 8 + byte % 16 % group_bytes : 0x80);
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

  // It may overwrite the 16 bytes after `key`.
  PAULIMESH_INLINE void pack_fields(const Fields& fields, PackedKey* key) const {
    for (size_t part = 0; part < kFieldPartCount; ++part) {
      const Words pairs =
          multiply_and_add(fields.parts[part], FieldPart(Vector<uint32_t>{} + (1U | 1U << (16 + bits_))));
      const Words groups = (pairs & UINT32_MAX) | pairs >> 32 << 2 * bits_;
#if PAULIMESH_VECTOR_BYTES == 64
      const auto packed = Words(_mm512_maskz_permutexvar_epi8(UINT64_MAX, __m512i(gather_indices_), __m512i(groups)));
      store_value(key, __builtin_shufflevector(packed, packed, 0, 1, 2, 3));
#elif PAULIMESH_VECTOR_BYTES == 32
      const auto halves = Words(_mm256_shuffle_epi8(__m256i(groups), __m256i(gather_indices_)));
      char* bytes = reinterpret_cast<char*>(key);
      store_value(bytes + std::min(2 * part * bits_, sizeof(PackedKey)), __builtin_shufflevector(halves, halves, 0, 1));
      store_value(bytes + std::min((2 * part + 1) * bits_, sizeof(PackedKey)),
                  __builtin_shufflevector(halves, halves, 2, 3));
#else
      for (size_t group = 0; group < kRealsPerVector; ++group) {
        // Groups past the key are zero.
        const size_t offset = std::min((part * kRealsPerVector + group) * (bits_ / 2), sizeof(PackedKey));
        store_value<uint64_t>(reinterpret_cast<char*>(key) + offset, groups[group]);
      }
#endif
    }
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

  // Multiplies the 16-bit elements and adds adjacent products.
  static PAULIMESH_INLINE Words multiply_and_add(FieldPart left, FieldPart right) {
#if PAULIMESH_VECTOR_BYTES == 64
    return Words(_mm512_madd_epi16(__m512i(left), __m512i(right)));
#elif PAULIMESH_VECTOR_BYTES == 32
    return Words(_mm256_madd_epi16(__m256i(left), __m256i(right)));
#else
    return Words(_mm_madd_epi16(__m128i(left), __m128i(right)));
#endif
  }

#if PAULIMESH_VECTOR_BYTES == 64
  // Byte permutations between the packed form and one group in each word, and each byte's bit offset in its group.
  Vector<uint8_t> spread_indices_{};
  Vector<uint8_t> gather_indices_{};
  Vector<uint8_t> field_offsets_{};
  FieldPart field_mask_{};
#elif PAULIMESH_VECTOR_BYTES == 32
  // NOLINTBEGIN(modernize-avoid-c-arrays): std::array would drop the vector attribute.
  Vector<uint32_t> dword_indices_[kFieldPartCount]{};
  Vector<uint8_t> spread_indices_[kFieldPartCount]{};
  // NOLINTEND(modernize-avoid-c-arrays)
  Vector<uint8_t> gather_indices_{};
#endif
  uint32_t bits_;
};

// Returns the elements from kOffset on of the concatenation of `low` and `high`.
template <size_t kOffset, size_t... kIndices>
PAULIMESH_INLINE FieldPart extract_part(FieldPart low, FieldPart high, std::index_sequence<kIndices...> /*indices*/) {
  return __builtin_shufflevector(low, high, (kIndices + kOffset)...);
}

PAULIMESH_INLINE FieldPart get_previous_fields(const Fields& fields, size_t part) {
  const FieldPart before = part == 0 ? FieldPart{} + INT16_MAX : fields.parts[part - 1];
  return extract_part<kFieldsPerPart - 1>(before, fields.parts[part], std::make_index_sequence<kFieldsPerPart>());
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

// Removes each of the first `length` fields of `generator` from the descending fields if it is there, and inserts it
// otherwise, without a branch.
PAULIMESH_INLINE Fields toggle_fields(const Fields& original, const PackedKey& generator, uint32_t length) {
  Fields fields = original;
#pragma GCC unroll 4
  for (uint32_t index = 0; index < length; ++index) {
    const FieldPart values = FieldPart{} + load_value<int16_t>(reinterpret_cast<const char*>(&generator) + 2 * index);
    // The modes of a generator are distinct, so the test for presence need not wait for the earlier toggles.
    // Fields above the value stay. The others move up by one after the value, or down by one over it.
#if PAULIMESH_VECTOR_BYTES == 64
    const auto current = __m512i(fields.parts[0]);
    const __mmask32 matches = _mm512_cmpeq_epi16_mask(__m512i(original.parts[0]), __m512i(values));
    const auto from_match = static_cast<__mmask32>(-static_cast<uint32_t>(matches != 0));
    const __m512i inserted = _mm512_min_epi16(__m512i(get_previous_fields(fields, 0)), __m512i(values));
    const auto next_positions =
        __m512i(__builtin_convertvector(load_value<Vector<uint8_t, 32>>(kBytePositions.data() + 1), FieldPart));
    const __m512i shifted = _mm512_mask_permutexvar_epi16(inserted, from_match & INT32_MAX, next_positions, current);
    fields.parts[0] =
        FieldPart(_mm512_mask_mov_epi16(shifted, _mm512_cmpgt_epi16_mask(current, __m512i(values)), current));
#else
    FieldPart matches{};
#pragma GCC unroll 4
    for (const FieldPart& part : original.parts) matches |= part == values;
    const auto is_present = FieldPart(Vector<int32_t>{} - static_cast<int32_t>(get_byte_mask(matches) != 0));
    const Fields before = fields;
#pragma GCC unroll 4
    for (size_t part = 0; part < kFieldPartCount; ++part) {
      const FieldPart previous = get_previous_fields(before, part);
      const FieldPart inserted = previous < values ? previous : values;
      const FieldPart shifted = (get_next_fields(before, part) & is_present) | (inserted & ~is_present);
      fields.parts[part] = before.parts[part] > values ? before.parts[part] : shifted;
    }
#endif
  }
  return fields;
}

}  // namespace paulimesh::PAULIMESH_TARGET
