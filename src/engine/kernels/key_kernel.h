#pragma once

#include "engine/kernels/vectors.h"

// Vectorized operations on one key: unpacking, multiplication by a generator, and linear functions.
namespace paulimesh::PAULIMESH_TARGET {

// A key as the store holds it.
struct StoredKey {
  const uint64_t* words;
  SizeClass size_class;
};

// The rows of a LinearTable that a key selects.
using KeyRows = std::span<const uint16_t>;

// The operations on a key have long dependency chains. Applying each to this many keys in turn lets the chains overlap.
inline constexpr size_t kKeyBatchSize = 32;

// One bit for each gate of a window or a round.
struct GateMask {
  alignas(kCacheLineBytes) std::array<uint64_t, kMaxWindowWordCount> words;
};

PAULIMESH_INLINE void prefetch_term(const TermStore& store, TermId id) {
  const double* columns = store.get_columns(id);
  prefetch_address(columns);
  prefetch_address(columns + store.get_stride(id) - 1);
}

template <typename T>
PAULIMESH_INLINE T evaluate_scalar(const LinearTable<T>& table, KeyRows rows) {
  const T* elements = table.get_elements();
  T value = 0;
  size_t index = 0;
  for (; index + 4 <= rows.size(); index += 4) {
    value ^=
        (elements[rows[index]] ^ elements[rows[index + 1]]) ^ (elements[rows[index + 2]] ^ elements[rows[index + 3]]);
  }
  for (; index < rows.size(); ++index) value ^= elements[rows[index]];
  return value;
}

PAULIMESH_INLINE Attenuation sum_attenuations(const Window& window, const AttenuationWeights& weights,
                                              const GateMask& mask) {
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

  [[nodiscard]] const KeyFormat& get_format() const { return format_; }
  // The number of rows of any key of a size class other than kLongClass.
  [[nodiscard]] uint32_t get_row_count(SizeClass size_class) const { return row_counts_[size_class]; }

  // Stores the rows of the stored key `words` and returns their number. It may overwrite 64 further elements.
  PAULIMESH_INLINE uint32_t list_rows(const uint64_t* words, SizeClass size_class, uint16_t* rows) const {
    if (size_class == kLongClass) [[unlikely]] {
      uint16_t* end = rows;
      for (uint32_t word = 0; word < format_.get_word_count(kLongClass); ++word) {
        end = append_bit_positions(words[word], word * 64 + 1, end);
      }
      return static_cast<uint32_t>(end - rows);
    }
    if (format_.is_sparse()) {
      store_value(rows, unpack_fields(words, size_class));
    } else {
      list_dense_rows(words, 0, rows);
      if (size_class != 0) list_dense_rows(KeyFormat::load_key(words, size_class).words.data(), 2, rows);
    }
    return row_counts_[size_class];
  }

  // See paulimesh::has_imaginary_phase. `rows` are those of `key`.
  [[nodiscard]] PAULIMESH_INLINE bool has_imaginary_phase(Algebra algebra, StoredKey key, const uint16_t* rows) const {
    const auto [words, size_class] = key;
    uint32_t count = 0;
    if (format_.is_sparse() && size_class != kLongClass) {
      const auto fields = load_value<Fields>(rows);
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
  PAULIMESH_INLINE void multiply_key(const uint64_t* words, SizeClass size_class, const GateTable& gate,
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
    const Fields original = unpack_fields(words, size_class);
    Fields fields = original;
    for (uint32_t index = 0; index < gate.generator_length; ++index) {
      const FieldPart values =
          FieldPart{} + load_value<int16_t>(reinterpret_cast<const char*>(&gate.generator) + 2 * index);
      // The modes of a generator are distinct, so this test need not wait for the earlier toggles.
      fields = toggle_field(fields, values, has_field(original, values));
    }
    pack_fields(fields, product);
  }

  // Returns whether `key` equals the stored key `words`.
  [[nodiscard]] PAULIMESH_INLINE bool matches_key(const PackedKey& key, const uint64_t* words,
                                                  SizeClass size_class) const {
#if PAULIMESH_VECTOR_BYTES > 16
    // A short stored key never equals a long `key`, whose first word is zero and whose second is not.
    if (size_class != kLongClass) [[likely]] {
      const auto difference = __m256i(load_key_vector(words, size_class) ^ load_value<KeyVector>(&key));
      return _mm256_testz_si256(difference, difference) != 0;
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

  static PAULIMESH_INLINE KeyVector load_key_vector(const uint64_t* words, SizeClass size_class) {
#if PAULIMESH_VECTOR_BYTES == 16
    return {KeyFormat::load_key(words, size_class)};
#else
    // Even a masked load waits for every cache line that it spans, so the second half rereads the first if it is
    // absent.
    const uint64_t* high = words + 2 * static_cast<size_t>(size_class != 0);
#if PAULIMESH_VECTOR_BYTES == 64
    const __m128i high_words = _mm_maskz_loadu_epi64(static_cast<__mmask8>((1U << size_class) - 1), high);
#else
    const auto is_stored = Vector<int64_t, 16>{0, 1} < static_cast<int64_t>(size_class);
    const __m128i high_words =
        _mm_maskload_epi64(reinterpret_cast<const long long*>(high), __m128i(is_stored));  // NOLINT
#endif
    return KeyVector(_mm256_set_m128i(high_words, load_value<__m128i>(words)));
#endif
  }

  // Lists the rows of two words of a dense key.
  static void list_dense_rows(const uint64_t* words, uint32_t first_word, uint16_t* rows) {
    const auto bytes = load_value<std::array<uint8_t, 16>>(words + first_word);
    std::array<uint32_t, 16> row_pairs;
    for (uint32_t byte = 0; byte < 16; ++byte) {
      const uint32_t first_row = (first_word * 8 + byte) * 32;
      row_pairs[byte] =
          ((bytes[byte] | uint32_t{bytes[byte]} << 12) & 0x000f000f) + (first_row | (first_row + 16) << 16);
    }
    store_value(rows + size_t{first_word} * 16, row_pairs);
  }

  [[nodiscard]] PAULIMESH_INLINE Fields unpack_fields(const uint64_t* words, SizeClass size_class) const {
    const uint32_t bits = format_.get_field_bits();
    Fields fields;
#if PAULIMESH_VECTOR_BYTES == 64
    const __m512i packed = _mm512_maskz_inserti64x4(0xf, __m512i{}, __m256i(load_key_vector(words, size_class)), 0);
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

  PAULIMESH_INLINE void pack_fields(const Fields& fields, PackedKey* key) const {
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

  static PAULIMESH_INLINE bool has_field(const Fields& fields, FieldPart values) {
#if PAULIMESH_VECTOR_BYTES == 64
    return _mm512_cmpeq_epi16_mask(__m512i(fields.parts[0]), __m512i(values)) != 0;
#else
    FieldPart matches{};
#pragma GCC unroll 4
    for (const FieldPart& part : fields.parts) matches |= part == values;
    return get_byte_mask(matches) != 0;
#endif
  }

  // Removes the value in all elements of `values` from the descending fields, or inserts it, without a branch.
  static PAULIMESH_INLINE Fields toggle_field(const Fields& fields, FieldPart values, bool removes) {
    const auto is_present = FieldPart(Vector<int32_t>{} - static_cast<int32_t>(removes));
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

// The rows of at most kKeyBatchSize keys.
class RowBatch {
 public:
  RowBatch(const KeyKernel& keys, std::span<const StoredKey> batch, Buffer<uint16_t>& memory) : count_(batch.size()) {
    constexpr size_t kRowsPerLine = kCacheLineBytes / sizeof(uint16_t);
    uint16_t* next = memory.reset_size(kKeyBatchSize * (keys.get_format().get_mode_count() + 2 * kRowsPerLine));
    for (size_t index = 0; index < batch.size(); ++index) {
      rows_[index] = next;
      row_counts_[index] = keys.list_rows(batch[index].words, batch[index].size_class, next);
      next += (row_counts_[index] + kRowsPerLine - 1) / kRowsPerLine * kRowsPerLine;
    }
  }

  [[nodiscard]] KeyRows get_rows(size_t index) const { return {rows_[index], row_counts_[index]}; }

  // Stores the first choose_stride(word_count) words of the table's value for each key, `output_stride` words apart.
  void evaluate_masks(const LinearTable<uint64_t>& table, uint32_t word_count, uint64_t* output,
                      size_t output_stride) const {
    if (word_count <= 2) return evaluate_words<2>(table, 0, output, output_stride);
    if (word_count <= 4) return evaluate_words<4>(table, 0, output, output_stride);
    uint32_t word = 0;
    for (; word + 16 < word_count; word += 24) evaluate_words<24>(table, word, output, output_stride);
    if (word + 8 < word_count) return evaluate_words<16>(table, word, output, output_stride);
    if (word < word_count) evaluate_words<8>(table, word, output, output_stride);
  }
  void evaluate_masks(const LinearTable<uint64_t>& table, uint32_t word_count, GateMask* masks) const {
    evaluate_masks(table, word_count, reinterpret_cast<uint64_t*>(masks), kMaxWindowWordCount);
  }

 private:
  template <size_t kWordCount>
  void evaluate_words(const LinearTable<uint64_t>& table, size_t first_word, uint64_t* output,
                      size_t output_stride) const {
    constexpr size_t kPartWordCount = std::min(kWordCount, kRealsPerVector);
    constexpr size_t kPartCount = kWordCount / kPartWordCount;
    using Part = Vector<uint64_t, kPartWordCount * sizeof(uint64_t)>;
    const uint64_t* elements = table.get_elements() + first_word;
    const size_t stride = table.get_stride();
    for (size_t index = 0; index < count_; ++index) {
      Part parts[kPartCount] = {};  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.
      // Two rows in each iteration; row 0 is zero.
      const KeyRows rows = get_rows(index);
      const uint64_t* odd_row = elements + (rows.size() % 2 != 0 ? rows.back() * stride : 0);
#pragma GCC unroll 16
      for (size_t part = 0; part < kPartCount; ++part) parts[part] = load_value<Part>(odd_row + part * kPartWordCount);
      for (size_t position = 0; position + 1 < rows.size(); position += 2) {
        const uint64_t* first = elements + rows[position] * stride;
        const uint64_t* second = elements + rows[position + 1] * stride;
#pragma GCC unroll 16
        for (size_t part = 0; part < kPartCount; ++part) {
          parts[part] ^=
              load_value<Part>(first + part * kPartWordCount) ^ load_value<Part>(second + part * kPartWordCount);
        }
      }
#pragma GCC unroll 16
      for (size_t part = 0; part < kPartCount; ++part)
        store_value(output + index * output_stride + first_word + part * kPartWordCount, parts[part]);
    }
  }

  size_t count_;
  std::array<const uint16_t*, kKeyBatchSize> rows_;
  std::array<uint32_t, kKeyBatchSize> row_counts_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
