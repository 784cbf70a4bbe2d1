#pragma once

#include "engine/kernels/vectors.h"

// Vectorized operations on one key: unpacking, multiplication by a generator, and linear functions.
namespace paulimesh::PAULIMESH_TARGET {

// The rows of a LinearTable that a key selects.
struct KeyRows {
  alignas(kCacheLineBytes) std::array<uint16_t, 2 * kMaxQubitCount + 64> indices;
  uint32_t count;
};

// One bit for each gate of a window or a round.
struct GateMask {
  alignas(kCacheLineBytes) std::array<uint64_t, kMaxWindowWordCount> words;
};

inline void prefetch_term(const TermStore& store, TermId id) {
  const double* columns = store.get_columns(id);
  __builtin_prefetch(columns);
  __builtin_prefetch(columns + store.get_stride(id) - 1);
}

template <typename T>
inline T evaluate_scalar(const LinearTable<T>& table, const KeyRows& rows) {
  T value = 0;
#pragma GCC unroll 4
  for (uint32_t index = 0; index < rows.count; ++index) value ^= table.get_elements()[rows.indices[index]];
  return value;
}

// Evaluates kWordCount words of a table, from `first_word` on.
template <size_t kWordCount>
inline void evaluate_words(const LinearTable<uint64_t>& table, const KeyRows& rows, size_t first_word,
                           uint64_t* words) {
  constexpr size_t kPartWordCount = std::min(kWordCount, kRealsPerVector);
  constexpr size_t kPartCount = kWordCount / kPartWordCount;
  using Part = Vector<uint64_t, kPartWordCount * sizeof(uint64_t)>;
  Part parts[kPartCount] = {};  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.
  const uint64_t* elements = table.get_elements() + first_word;
  const size_t stride = table.get_stride();
#pragma GCC unroll 2
  for (uint32_t index = 0; index < rows.count; ++index) {
    const uint64_t* row = elements + rows.indices[index] * stride;
#pragma GCC unroll 16
    for (size_t part = 0; part < kPartCount; ++part) parts[part] ^= load_value<Part>(row + part * kPartWordCount);
  }
#pragma GCC unroll 16
  for (size_t part = 0; part < kPartCount; ++part) store_value(&words[first_word + part * kPartWordCount], parts[part]);
}

// Evaluates at least the first `word_count` words. The words after those, up to a multiple of 8, are arbitrary.
inline void evaluate_mask(const LinearTable<uint64_t>& table, const KeyRows& rows, uint32_t word_count,
                          GateMask& mask) {
  if (word_count <= 2) return evaluate_words<2>(table, rows, 0, mask.words.data());
  if (word_count <= 4) return evaluate_words<4>(table, rows, 0, mask.words.data());
  if (word_count <= 8) return evaluate_words<8>(table, rows, 0, mask.words.data());
  if (word_count <= 16) return evaluate_words<16>(table, rows, 0, mask.words.data());
  if (word_count <= 24) return evaluate_words<24>(table, rows, 0, mask.words.data());
  evaluate_words<kMaxWindowWordCount>(table, rows, 0, mask.words.data());
}

// Evaluates a table whose stride is a result of choose_stride.
inline void evaluate_all_words(const LinearTable<uint64_t>& table, const KeyRows& rows, uint64_t* words) {
  const uint32_t stride = table.get_stride();
  if (stride == 2) return evaluate_words<2>(table, rows, 0, words);
  if (stride == 4) return evaluate_words<4>(table, rows, 0, words);
  uint32_t word = 0;
  for (; word + 16 <= stride; word += 16) evaluate_words<16>(table, rows, word, words);
  if (word < stride) evaluate_words<8>(table, rows, word, words);
}

inline Attenuation sum_attenuations(const Window& window, const AttenuationWeights& weights, const GateMask& mask) {
  Attenuation sum = 0;
#if PAULIMESH_VECTOR_BYTES == 64
  if (weights.word_count > 4) {
    Words sums{};
    for (uint32_t word = 0; word < weights.word_count; word += kRealsPerVector) {
      sums += Words(_mm512_popcnt_epi64(load_value<__m512i>(&mask.words[word]))) *
              load_value<Words>(&weights.uniform[word]);
    }
    sum = add_elements(sums);
  } else
#endif
  {
    for (uint32_t word = 0; word < weights.word_count; ++word)
      sum += std::popcount(mask.words[word]) * weights.uniform[word];
  }
  for (const MixedWord& mixed : std::span(window.mixed_words.data(), weights.mixed_word_count)) {
    const uint64_t bits = mask.words[mixed.word];
#pragma GCC unroll 16
    for (size_t group = 0; group < 16; ++group) sum += mixed.sums[group][bits >> (4 * group) & 15];
  }
  return sum;
}

class KeyKernel {
 public:
  explicit KeyKernel(const KeyFormat& format) : format_(format), group_bytes_(format.get_field_bits() / 2) {
    for (SizeClass size_class = 0; size_class < kLongClass; ++size_class) {
      const uint32_t length = format.get_max_length(size_class);
      row_counts_[size_class] = format.is_sparse() ? length : (length + 3) / 4;
      const uint32_t spare_field_count = format.get_max_length(kLongClass - 1) - length;
      max_generator_lengths_[size_class] = std::min<uint32_t>(spare_field_count, sizeof(PackedKey) / sizeof(uint16_t));
    }
    for (uint32_t byte = 0; byte < 64 && format.is_sparse(); ++byte) {
      spread_indices_[byte] = static_cast<uint8_t>(std::min(byte / 8 * group_bytes_ + byte % 8, 63U));
      gather_indices_[byte] = static_cast<uint8_t>(std::min(byte / group_bytes_ * 8 + byte % group_bytes_, 63U));
      field_offsets_[byte] = static_cast<uint8_t>(byte % 8 / 2 * format.get_field_bits() + byte % 2 * 8);
    }
  }

  // `words` is a stored key.
  void list_rows(const uint64_t* words, SizeClass size_class, KeyRows& rows) const {
    rows.count = row_counts_[size_class];
    if (size_class == kLongClass) [[unlikely]] {
      uint16_t* end = rows.indices.data();
      for (uint32_t word = 0; word < format_.get_word_count(kLongClass); ++word) {
        end = append_bit_positions(words[word], word * 64 + 1, end);
      }
      rows.count = static_cast<uint32_t>(end - rows.indices.data());
    } else if (format_.is_sparse()) {
      store_value(rows.indices.data(), unpack_fields(words, size_class));
    } else {
      list_dense_rows(words, 0, rows);
      if (size_class != 0) list_dense_rows(KeyFormat::load_key(words, size_class).words.data(), 2, rows);
    }
  }

  // See paulimesh::has_imaginary_phase. `rows` are those of the stored key `words`.
  [[nodiscard]] bool has_imaginary_phase(Algebra algebra, const uint64_t* words, SizeClass size_class,
                                         const KeyRows& rows) const {
    uint32_t count = 0;
    if (format_.is_sparse() && size_class != kLongClass) {
      const auto fields = load_value<Fields>(rows.indices.data());
      for (size_t part = 0; part < kFieldPartCount; ++part) {
        // Fields are mode + 1 in descending order, so the modes of one qubit are an even field and its successor.
        const FieldPart current = fields.parts[part];
        const auto counted =
            algebra == Algebra::kMajorana ? current != 0 : get_next_fields(fields, part) == ((current & -2) - 1);
        count += std::popcount(
                     get_byte_mask(counted & (algebra == Algebra::kMajorana ? FieldPart{} == 0 : (current & 1) == 0))) /
                 2;
      }
    } else {
      for (const uint64_t word : std::span(words, format_.get_word_count(size_class))) {
        count += std::popcount(algebra == Algebra::kMajorana ? word : word & word >> 1 & 0x5555555555555555);
      }
    }
    return (count & (algebra == Algebra::kMajorana ? 2 : 1)) != 0;
  }

  // Stores the key of the product of a stored key and a generator. It may overwrite the 8 bytes after `product`.
  void multiply_key(const uint64_t* words, SizeClass size_class, const GateTable& gate,
                    std::pmr::memory_resource& long_keys, PackedKey* product) const {
    if (!format_.is_sparse()) {
      store_value(product, load_key_vector(words, size_class) ^ load_value<KeyVector>(&gate.generator));
      return;
    }
    if (gate.generator_length > max_generator_lengths_[size_class]) [[unlikely]] {
      void* long_words = long_keys.allocate(format_.get_word_count(kLongClass) * sizeof(uint64_t));
      *product = format_.toggle_modes(KeyFormat::load_key(words, size_class), gate.source->generator,
                                      static_cast<uint64_t*>(long_words));
      return;
    }
    Fields fields = unpack_fields(words, size_class);
    for (uint32_t index = 0; index < gate.generator_length; ++index) {
      fields = toggle_field(fields, load_value<int16_t>(reinterpret_cast<const char*>(&gate.generator) + 2 * index));
    }
    pack_fields(fields, product);
  }

  // Returns whether `key` equals the stored key `words`.
  [[nodiscard]] bool matches_key(const PackedKey& key, const uint64_t* words, SizeClass size_class) const {
#if PAULIMESH_VECTOR_BYTES == 64
    // A short stored key never equals a long `key`, whose first word is zero and whose second is not.
    if (size_class != kLongClass) [[likely]] {
      return _mm256_cmpneq_epi64_mask(__m256i(load_key_vector(words, size_class)), load_value<__m256i>(&key)) == 0;
    }
#endif
    return format_.is_same_key(key, KeyFormat::load_key(words, size_class));
  }

 private:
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
  using FieldPart = Vector<int16_t>;
  static constexpr size_t kFieldsPerPart = kVectorBytes / sizeof(int16_t);
  static constexpr size_t kFieldPartCount = 32 / kFieldsPerPart;

  // The fields of a sparse key, widened to 16 bits.
  struct Fields {
    FieldPart parts[kFieldPartCount];  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.
  };

  static KeyVector load_key_vector(const uint64_t* words, SizeClass size_class) {
#if PAULIMESH_VECTOR_BYTES == 64
    return KeyVector(_mm256_maskz_loadu_epi64(static_cast<__mmask8>((4U << size_class) - 1), words));
#elif PAULIMESH_VECTOR_BYTES == 32
    const auto is_stored = Vector<int64_t>{-2, -1, 0, 1} < static_cast<int64_t>(size_class);
    return KeyVector(_mm256_maskload_epi64(reinterpret_cast<const long long*>(words), __m256i(is_stored)));  // NOLINT
#else
    return {KeyFormat::load_key(words, size_class)};
#endif
  }

  // Lists the rows of two words of a dense key.
  static void list_dense_rows(const uint64_t* words, uint32_t first_word, KeyRows& rows) {
    const auto bytes = load_value<std::array<uint8_t, 16>>(words + first_word);
    std::array<uint32_t, 16> row_pairs;
    for (uint32_t byte = 0; byte < 16; ++byte) {
      const uint32_t first_row = (first_word * 8 + byte) * 32;
      row_pairs[byte] =
          ((bytes[byte] | uint32_t{bytes[byte]} << 12) & 0x000f000f) + (first_row | (first_row + 16) << 16);
    }
    store_value(&rows.indices[size_t{first_word} * 16], row_pairs);
  }

  [[nodiscard]] Fields unpack_fields(const uint64_t* words, SizeClass size_class) const {
    const uint32_t bits = format_.get_field_bits();
    Fields fields;
#if PAULIMESH_VECTOR_BYTES == 64
    const __m512i packed = _mm512_maskz_loadu_epi64(static_cast<__mmask8>((4U << size_class) - 1), words);
    const __m512i groups = _mm512_maskz_permutexvar_epi8(UINT64_MAX, load_value<__m512i>(&spread_indices_), packed);
    fields.parts[0] =
        FieldPart(_mm512_maskz_multishift_epi64_epi8(UINT64_MAX, load_value<__m512i>(&field_offsets_), groups)) &
        static_cast<int16_t>((1 << bits) - 1);
#else
    // Each group of four fields starts at a byte boundary.
    std::array<char, 2 * sizeof(PackedKey)> bytes{};
    store_value(bytes.data(), load_key_vector(words, size_class));
    for (size_t part = 0; part < kFieldPartCount; ++part) {
      Words groups{};
      for (size_t group = 0; group < kRealsPerVector; ++group) {
        groups[group] = load_value<uint64_t>(&bytes[(part * kRealsPerVector + group) * group_bytes_]);
      }
      const uint64_t pair_mask = (uint64_t{1} << 2 * bits) - 1;
      const auto pairs = Vector<uint32_t>((groups & pair_mask) | (groups >> 2 * bits & pair_mask) << 32);
      fields.parts[part] = FieldPart((pairs & ((1U << bits) - 1)) | pairs >> bits << 16);
    }
#endif
    return fields;
  }

  void pack_fields(const Fields& fields, PackedKey* key) const {
    const uint32_t bits = format_.get_field_bits();
    for (size_t part = 0; part < kFieldPartCount; ++part) {
      const auto halves = Vector<uint32_t>(fields.parts[part]);
      const auto pairs = Words((halves & 0xffff) | halves >> 16 << bits);
      const Words groups = (pairs & 0xffffffff) | pairs >> 32 << 2 * bits;
#if PAULIMESH_VECTOR_BYTES == 64
      const auto packed =
          Words(_mm512_maskz_permutexvar_epi8(UINT64_MAX, load_value<__m512i>(&gather_indices_), __m512i(groups)));
      store_value(key, __builtin_shufflevector(packed, packed, 0, 1, 2, 3));
#else
      for (size_t group = 0; group < kRealsPerVector; ++group) {
        // Groups past the key are zero.
        const size_t offset = std::min((part * kRealsPerVector + group) * group_bytes_, sizeof(PackedKey));
        store_value<uint64_t>(reinterpret_cast<char*>(key) + offset, groups[group]);
      }
#endif
    }
  }

  // Returns the elements from kOffset on of the concatenation of `low` and `high`.
  template <size_t kOffset, size_t... kIndices>
  static FieldPart extract_part(FieldPart low, FieldPart high, std::index_sequence<kIndices...> /*indices*/) {
    return __builtin_shufflevector(low, high, (kIndices + kOffset)...);
  }
  static FieldPart get_previous_fields(const Fields& fields, size_t part) {
    const FieldPart before = part == 0 ? FieldPart{} + INT16_MAX : fields.parts[part - 1];
    return extract_part<kFieldsPerPart - 1>(before, fields.parts[part], std::make_index_sequence<kFieldsPerPart>());
  }
  static FieldPart get_next_fields(const Fields& fields, size_t part) {
    const FieldPart after = part + 1 == kFieldPartCount ? FieldPart{} : fields.parts[part + 1];
    return extract_part<1>(fields.parts[part], after, std::make_index_sequence<kFieldsPerPart>());
  }

  // Removes `value` from the descending fields if it is there, and inserts it otherwise, without a branch.
  static Fields toggle_field(const Fields& fields, int16_t value) {
    const FieldPart values = FieldPart{} + value;
    uint64_t matches = 0;
#pragma GCC unroll 4
    for (const FieldPart& part : fields.parts) matches |= get_byte_mask(part == values);
    const FieldPart is_present = FieldPart{} + static_cast<int16_t>(-static_cast<int>(matches != 0));
    Fields result;
#pragma GCC unroll 4
    for (size_t part = 0; part < kFieldPartCount; ++part) {
      const FieldPart current = fields.parts[part];
      const FieldPart previous = get_previous_fields(fields, part);
      const FieldPart inserted = previous < values ? previous : values;
      const FieldPart shifted = (get_next_fields(fields, part) & is_present) | (inserted & ~is_present);
      result.parts[part] = current > values ? current : shifted;
    }
    return result;
  }

  KeyFormat format_;
  uint32_t group_bytes_;
  std::array<uint32_t, kSizeClassCount> row_counts_{};
  std::array<uint32_t, kSizeClassCount> max_generator_lengths_{};  // For which the product is surely a sparse key.
  // Byte permutations between packed fields and one group of four fields in each word, and each byte's bit offset
  // there.
  alignas(kCacheLineBytes) std::array<uint8_t, 64> spread_indices_{};
  std::array<uint8_t, 64> gather_indices_{};
  std::array<uint8_t, 64> field_offsets_{};
};

}  // namespace paulimesh::PAULIMESH_TARGET
