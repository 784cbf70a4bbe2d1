#pragma once

#include <immintrin.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "engine/streaming/kernels/streamed_keys.h"

// Linear functions of groups of streamed keys.
namespace paulimesh::PAULIMESH_TARGET {

// The functions below evaluate this many keys, whatever their number, so arrays are padded to a multiple of it.
inline constexpr size_t kKeyGroupSize = 64;

using Bytes = Vector<uint8_t>;
using ByteMatrix = Bytes[16];  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.

// Interleaves the bytes from `kFirst` on in each 16-byte part of two vectors.
template <size_t kFirst, size_t... kIndex>
PAULIMESH_INLINE Bytes interleave_bytes(Bytes left, Bytes right, std::index_sequence<kIndex...> /*indices*/) {
  return __builtin_shufflevector(left, right,
                                 (kIndex / 16 * 16 + kFirst + kIndex % 16 / 2 + kIndex % 2 * kVectorBytes)...);
}

// Transposes the 16 x 16 matrix in each 16-byte part of the vectors.
PAULIMESH_INLINE void transpose_bytes(ByteMatrix& rows) {
#pragma GCC unroll 4
  for (int stage = 0; stage < 4; ++stage) {
    ByteMatrix shuffled;
#pragma GCC unroll 8
    for (size_t row = 0; row < 8; ++row) {
      shuffled[2 * row] = interleave_bytes<0>(rows[row], rows[row + 8], std::make_index_sequence<kVectorBytes>());
      shuffled[2 * row + 1] = interleave_bytes<8>(rows[row], rows[row + 8], std::make_index_sequence<kVectorBytes>());
    }
#pragma GCC unroll 16
    for (size_t row = 0; row < 16; ++row) rows[row] = shuffled[row];
  }
}

PAULIMESH_INLINE Bytes look_up_nibbles(const std::array<uint8_t, 16>& entries, Bytes nibbles) {
#if PAULIMESH_VECTOR_BYTES == 64
  return Bytes(
      _mm512_shuffle_epi8(_mm512_maskz_broadcast_i32x4(UINT16_MAX, load_value<__m128i>(&entries)), __m512i(nibbles)));
#elif PAULIMESH_VECTOR_BYTES == 32
  return Bytes(_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(load_value<__m128i>(&entries)), __m256i(nibbles)));
#else
  for (size_t index = 0; index < kVectorBytes; ++index) nibbles[index] = entries[nibbles[index]];
  return nibbles;
#endif
}

// kKeyGroupSize consecutive keys, with one row for each group of four bits.
template <uint32_t kWordCount>
class KeyGroup {
 public:
  __attribute__((noinline, flatten)) explicit KeyGroup(const uint64_t* keys) {
    for (size_t part = 0; part < kPartCount; ++part) {
      for (size_t word = 0; word < kWordCount; word += 2)
        transpose_keys(keys + part * kVectorBytes * kWordCount, part, word);
    }
  }

  __attribute__((noinline)) void evaluate_matrix(const NibbleMatrix& matrix, WordPair* values) const {
    ByteMatrix sums[kPartCount];  // NOLINT(modernize-avoid-c-arrays): see ByteMatrix.
    const NibbleMatrix::Table* table = matrix.tables.data();
    for (size_t byte = 0; byte < matrix.table_ends.size(); ++byte) {
      Bytes parts[kPartCount] = {};  // NOLINT(modernize-avoid-c-arrays): see ByteMatrix.
      for (const auto* end = matrix.tables.data() + matrix.table_ends[byte]; table != end; ++table) {
#pragma GCC unroll 4
        for (size_t part = 0; part < kPartCount; ++part)
          parts[part] ^= look_up_nibbles(table->entries, load_value<Bytes>(&rows_[table->nibble][part * kVectorBytes]));
      }
      for (size_t part = 0; part < kPartCount; ++part) sums[part][byte] = parts[part];
    }
    for (size_t part = 0; part < kPartCount; ++part) {
      transpose_bytes(sums[part]);
#pragma GCC unroll 16
      for (size_t row = 0; row < 16; ++row)
        store_value(values + (part * 16 + row) * (kVectorBytes / 16), sums[part][row]);
    }
  }

 private:
  static constexpr size_t kPartCount = kKeyGroupSize / kVectorBytes;

  // Fills one vector of the rows of the keys' 16 bytes from `word` on.
  PAULIMESH_INLINE void transpose_keys(const uint64_t* keys, size_t part, size_t word) {
    ByteMatrix bytes;
#pragma GCC unroll 16
    for (size_t row = 0; row < 16; ++row, keys += kRealsPerVector * kWordCount / 2) {
      if constexpr (kWordCount == 2) {
        bytes[row] = load_value<Bytes>(keys);
      } else {
        bytes[row] = Bytes(gather_parts([&](size_t key) { return keys + key * kWordCount + word; }, 0, 1));
      }
    }
    transpose_bytes(bytes);
#pragma GCC unroll 16
    for (size_t byte = 0; byte < 16; ++byte) {
      store_value(&rows_[16 * word + 2 * byte][part * kVectorBytes], bytes[byte] & 15);
      store_value(&rows_[16 * word + 2 * byte + 1][part * kVectorBytes], Bytes(Words(bytes[byte]) >> 4) & 15);
    }
  }

  alignas(kCacheLineBytes) std::array<std::array<uint8_t, kKeyGroupSize>, size_t{16} * kWordCount> rows_;
};

using GateGroup = std::array<GateBits, kKeyGroupSize>;
using GateGroups = std::array<GateGroup, kMaxRoundGateCount / kGateBlockSize>;

// Stores StreamedPass::get_gate_word_count words for each key, with a bit for each gate that it anticommutes with.
template <uint32_t kWordCount>
PAULIMESH_INLINE void find_gates(const StreamedPass& pass, const KeyGroup<kWordCount>& keys, GateGroups& gates) {
  size_t block = 0;
  for (; block < pass.gate_blocks.size(); ++block)
    keys.evaluate_matrix(pass.gate_blocks[block].anticommuting_gates, gates[block].data());
  for (; 2 * block < pass.get_gate_word_count(); ++block) gates[block] = {};
}

// Adds the attenuation of each of the first `count` sets of gates to `sums`, which has whole vectors.
inline void add_attenuations(const GateBlock& block, const GateGroup& gates, size_t count,
                             Attenuation* __restrict sums) {
  if (block.byte_attenuations.empty()) {
    const Attenuation attenuation = block.uniform_attenuation;
    for (size_t key = 0; key < count; ++key)
      sums[key] += static_cast<uint64_t>(std::popcount(gates[key].low) + std::popcount(gates[key].high)) * attenuation;
    return;
  }
#if PAULIMESH_VECTOR_BYTES == 64
  // One permutation looks up four gates for eight keys.
  constexpr size_t kVectorCount = kKeyGroupSize / kRealsPerVector;
  Words totals[kVectorCount] = {};  // NOLINT(modernize-avoid-c-arrays): see ByteMatrix.
  for (size_t first = 0; first < block.nibble_attenuations.size(); first += 16) {
    Words words[kVectorCount];  // NOLINT(modernize-avoid-c-arrays): see ByteMatrix.
#pragma GCC unroll 8
    for (size_t index = 0; index < kVectorCount; ++index) {
      const WordVectors pairs = load_pairs(&gates[index * kRealsPerVector]);
      words[index] = first == 0 ? pairs.low : pairs.high;
    }
    for (size_t nibble = first; nibble < std::min(first + 16, block.nibble_attenuations.size()); ++nibble) {
      const auto low = load_value<__m512i>(block.nibble_attenuations[nibble].data());
      const auto high = load_value<__m512i>(block.nibble_attenuations[nibble].data() + kRealsPerVector);
#pragma GCC unroll 8
      for (size_t index = 0; index < kVectorCount; ++index) {
        totals[index] += Words(_mm512_permutex2var_epi64(low, __m512i(words[index]), high));
        words[index] >>= 4;
      }
    }
  }
#pragma GCC unroll 8
  for (size_t index = 0; index < kVectorCount; ++index) {
    Attenuation* address = sums + index * kRealsPerVector;
    if (index * kRealsPerVector < count) store_value(address, load_value<Words>(address) + totals[index]);
  }
#else
  for (size_t first = 0; first < block.byte_attenuations.size(); first += 8) {
    const std::array<Attenuation, 256>* tables = &block.byte_attenuations[first];
    for (size_t key = 0; key < count; ++key) {
      const uint8_t* bytes = reinterpret_cast<const uint8_t*>(&gates[key]) + first;
      Attenuation sum = sums[key];
#pragma GCC unroll 8
      for (size_t byte = 0; byte < 8; ++byte) sum += tables[byte][bytes[byte]];
      // This prevents the vectorization of the loop, which would triple its instructions.
      asm("" : "+r"(sum));
      sums[key] = sum;
    }
  }
#endif
}

// Replaces the first `count` attenuations, and the rest of their last vector, with the bits of their factors. The long
// dependency chains of several vectors overlap only in a loop of their own.
__attribute__((noinline)) inline void convert_to_factors(Attenuation* attenuations, size_t count) {
  for (size_t first = 0; first < count; first += kRealsPerVector)
    store_value(attenuations + first, compute_factors(load_value<Words>(attenuations + first)));
}

// Stores the attenuation of each of the first `count` keys under `blocks`.
template <uint32_t kWordCount>
void sum_attenuations(std::span<const GateBlock> blocks, const KeyGroup<kWordCount>& keys, size_t count,
                      Attenuation* sums) {
  std::fill_n(sums, count, 0);
  for (const GateBlock& block : blocks) {
    GateGroup gates;
    keys.evaluate_matrix(block.anticommuting_gates, gates.data());
    add_attenuations(block, gates, count, sums);
  }
}

}  // namespace paulimesh::PAULIMESH_TARGET
