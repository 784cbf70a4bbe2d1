#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/kernels/kernels.h"
#include "engine/kernels/sparse_products.h"

// Operations on batches of keys: multiplication by a generator, and linear functions.
namespace paulimesh::PAULIMESH_TARGET {

// The rows of a LinearTable that a key selects.
using KeyRows = std::span<const uint16_t>;

// The operations on a key have long dependency chains. Applying each to this many keys in turn lets the chains overlap.
inline constexpr size_t kKeyBatchSize = 32;

// One bit for each gate of a scaling span or a round.
struct GateMask {
  alignas(kCacheLineBytes) std::array<uint64_t, kMaxScalingSpanWordCount> words;
};

PAULIMESH_INLINE void prefetch_term(const TermStore& store, TermId id) {
  prefetch_address(store.get_columns(id));
  prefetch_address(store.get_key_words(id) + store.get_size_class(id) + 1);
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

PAULIMESH_INLINE Attenuation sum_attenuations(const ScalingSpan& scaling_span, const AttenuationWeights& weights,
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
  // A string anticommutes with few gates, so only the nonzero bytes of the mixed words are visited.
  for (size_t first = 0; first < weights.mixed_word_count; first += 8) {
    const MixedWord* mixed_words = &scaling_span.mixed_words[first];
    uint64_t nonzero_bytes = 0;
    for (size_t index = std::min<size_t>(weights.mixed_word_count - first, 8); index-- > 0;) {
      const __m128i bytes = _mm_cvtsi64_si128(static_cast<int64_t>(mask.words[mixed_words[index].word]));
      nonzero_bytes = nonzero_bytes << 8 | static_cast<uint8_t>(~_mm_movemask_epi8(_mm_cmpeq_epi8(bytes, __m128i{})));
    }
    visit_bits(nonzero_bytes, [&](size_t position) {
      const MixedWord& mixed = mixed_words[position / 8];
      const size_t group = position % 8 * 2;
      const uint64_t bits = mask.words[mixed.word] >> (4 * group);
      sum += mixed.sums[group][bits & 15] + mixed.sums[group + 1][bits >> 4 & 15];
    });
  }
  return sum;
}

class KeyKernel {
 public:
  explicit KeyKernel(const KeyFormat& format) : codec_(format.get_field_bits()), format_(format) {}

  [[nodiscard]] const KeyFormat& get_format() const { return format_; }
  [[nodiscard]] const FieldCodec& get_codec() const { return codec_; }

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
      codec_.unpack_fields({words, size_class}).store_parts(rows);
      return format_.get_max_length(size_class);
    }
    uint16_t* end = append_dense_rows(words, 0, rows);
    if (size_class != 0) end = append_dense_rows(KeyFormat::load_key(words, size_class).words.data(), 2, end);
    // Fewer distinct counts make the loops over rows more predictable. Row 0 is zero.
    store_value(end, uint64_t{0});
    return (static_cast<uint32_t>(end - rows) + 3) / 4 * 4;
  }

  // See paulimesh::has_imaginary_phase. `rows` are those of `key`.
  [[nodiscard]] PAULIMESH_INLINE bool has_imaginary_phase(Algebra algebra, StoredKey key, const uint16_t* rows) const {
    const auto [words, size_class] = key;
    uint32_t count = 0;
    if (format_.is_sparse() && size_class != kLongClass) {
      const auto fields = Fields::load_parts(rows);
      count = algebra == Algebra::kMajorana ? count_fields(fields) : count_qubit_pairs(fields);
    } else {
      for (const uint64_t word : std::span(words, format_.get_word_count(size_class))) {
        count += std::popcount(algebra == Algebra::kMajorana ? word : word & word >> 1 & 0x5555555555555555);
      }
    }
    return (count & (algebra == Algebra::kMajorana ? 2 : 1)) != 0;
  }

  // Stores the key of the product of each term and the generator of its item.
  template <ColumnLayout kLayout>
  void multiply_keys(std::span<const ActiveTerm> terms, const GateItem* items, const RoundTable& round,
                     std::pmr::memory_resource& long_keys, PackedKey* products) const {
    const GateTable* gates = round.gates.data();
    const auto get_key = [&](size_t index) {
      return StoredKey{reinterpret_cast<const uint64_t*>(terms[index].columns + kLayout.get_column_count()),
                       terms[index].size_class};
    };
    if (!format_.is_sparse()) {
      for (size_t index = 0; index < terms.size(); ++index) {
        const StoredKey key = get_key(index);
        store_value(products + index, load_key_vector(key.words, key.size_class) ^
                                          load_value<KeyVector>(&gates[items[index] & kGateIndexMask].generator));
      }
      return;
    }
    const bool has_long_generators = round.max_generator_length > SparseProducts::kMaxGeneratorLength;
    SparseProducts group;
    for (size_t first = 0; first < terms.size(); first += SparseProducts::kKeyCount) {
      const size_t count = std::min(SparseProducts::kKeyCount, terms.size() - first);
      uint64_t long_products = 0;
      for (size_t index = 0; index < count; ++index) {
        const StoredKey key = get_key(first + index);
        const GateTable& gate = gates[items[first + index] & kGateIndexMask];
        if (key.size_class == kLongClass ||
            (has_long_generators && gate.generator_length > SparseProducts::kMaxGeneratorLength)) [[unlikely]] {
          long_products |= uint64_t{1} << index;
          group.set_factors(index, KeyVector{}, {});
        } else {
          group.set_factors(index, load_key_vector(key.words, key.size_class), gate.generator);
        }
      }
      for (size_t index = count; index < SparseProducts::kKeyCount; ++index) group.set_factors(index, KeyVector{}, {});
      long_products |= group.multiply_keys(format_.get_field_bits(),
                                           std::min(round.max_generator_length, SparseProducts::kMaxGeneratorLength));
      for (size_t index = 0; index < count; ++index) group.get_product(index, products + first + index);
      visit_bits(long_products, [&](size_t index) {
        multiply_long_key(get_key(first + index), gates[items[first + index] & kGateIndexMask], long_keys,
                          products + first + index);
      });
    }
  }

 private:
  __attribute__((noinline)) void multiply_long_key(StoredKey key, const GateTable& gate,
                                                   std::pmr::memory_resource& long_keys, PackedKey* product) const {
    void* long_words = long_keys.allocate(format_.get_word_count(kLongClass) * sizeof(uint64_t));
    *product = format_.toggle_modes(KeyFormat::load_key(key.words, key.size_class), gate.source->generator,
                                    static_cast<uint64_t*>(long_words));
  }

  // Appends the rows for the nonzero groups of four bits in two words of a dense key, and returns the new end.
  static PAULIMESH_INLINE uint16_t* append_dense_rows(const uint64_t* words, uint32_t first_word, uint16_t* rows) {
#if PAULIMESH_VECTOR_BYTES == 64
    const auto bytes =
        Vector<uint32_t>(_mm512_maskz_cvtepu8_epi32(UINT16_MAX, load_value<__m128i>(words + first_word)));
    const auto groups = Vector<uint16_t>((bytes | bytes << 12) & 0x000f000f);
    const auto positions = __builtin_convertvector(
        load_value<Vector<uint8_t, 32>>(kBytePositions.data() + size_t{first_word} * 16), Vector<uint16_t>);
    const __mmask32 nonzero = _mm512_test_epi16_mask(__m512i(groups), __m512i(groups));
    store_value(rows, _mm512_maskz_compress_epi16(nonzero, __m512i(groups + (positions << 4))));
    return rows + std::popcount(nonzero);
#else
    for (uint32_t word = first_word; word < first_word + 2; ++word) {
      const uint64_t bits = words[word];
      visit_bits((bits | bits >> 1 | bits >> 2 | bits >> 3) & 0x1111111111111111, [&](size_t bit) {
        *rows++ = static_cast<uint16_t>(word * size_t{256} + bit * 4 + (bits >> bit & 15));
      });
    }
    return rows;
#endif
  }

  FieldCodec codec_;
  KeyFormat format_;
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
    evaluate_masks(table, word_count, reinterpret_cast<uint64_t*>(masks), kMaxScalingSpanWordCount);
  }

  // Stores each key's number of set bits among `gates`, which are the words of `table` from `first_word` on.
  void count_gates(const LinearTable<uint64_t>& table, uint32_t first_word, std::span<const uint64_t> gates,
                   uint32_t* counts) const {
    constexpr size_t kStride = kMaxScalingSpanWordCount + kMaxRoundWordCount;
    std::array<uint64_t, kKeyBatchSize * kStride> masks;
    evaluate_words<kMaxRoundWordCount>(table, first_word, masks.data(), kStride);
    for (size_t index = 0; index < count_; ++index) {
      counts[index] = 0;
      for (size_t word = 0; word < gates.size(); ++word)
        counts[index] += std::popcount(masks[index * kStride + first_word + word] & gates[word]);
    }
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
