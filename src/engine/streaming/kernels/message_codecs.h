#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "engine/kernels/branch_codec.h"
#include "engine/streaming/kernels/streamed_keys.h"

// The encodings in the requests and replies of streamed rounds.
namespace paulimesh::PAULIMESH_TARGET {

inline CoefficientCodec make_request_codec(const RoundContext& context) {
  return CoefficientCodec(context.truncation.branch_cutoff / context.round.max_strength);
}

inline CoefficientCodec make_reply_codec(const RoundContext& context) {
  // Within a step, many stored coefficients are this far below the cutoff.
  constexpr double kReplyExponentRange = 16;
  return CoefficientCodec(context.truncation.cutoff / kReplyExponentRange);
}

// Encodes a sequence of keys as their differences, which have few nonzero bytes within a coset. Each word of a
// difference, up to the last nonzero one, is one bit for each nonzero byte, a bit that tells whether a word follows,
// and those bytes.
template <uint32_t kWordCount>
class KeySequenceCodec {
  using Key = StreamedKey<kWordCount>;

 public:
  static constexpr size_t kMaxBytes = size_t{10} * kWordCount;

  PAULIMESH_INLINE void write_key(const Key& key, BitWriter& writer) {
    const Key difference = key.toggle_modes(std::exchange(previous_, key).words);
    uint32_t last_word = 0;
    for (uint32_t word = 1; word < kWordCount; ++word) last_word = difference.words[word] != 0 ? word : last_word;
    for (uint32_t word = 0; word <= last_word; ++word) {
      const __m128i bytes = _mm_cvtsi64_si128(static_cast<int64_t>(difference.words[word]));
      const auto nonzero = static_cast<uint8_t>(~_mm_movemask_epi8(_mm_cmpeq_epi8(bytes, __m128i{})));
      uint64_t packed = 0;
#pragma GCC unroll 8
      for (uint32_t byte = 0; byte < 8; ++byte)
        packed |= (difference.words[word] >> 8 * byte & UINT8_MAX) << kByteShifts[nonzero][byte];
      const uint32_t width = 8 * std::popcount(nonzero);
      writer.write_bits((packed & UINT32_MAX) << kHeaderWidth | uint64_t{word != last_word} << 8 | nonzero,
                        kHeaderWidth + std::min(width, 32U));
      writer.write_bits(packed >> 32, width - std::min(width, 32U));
    }
  }

  PAULIMESH_INLINE Key read_key(BitReader& reader) {
#pragma GCC unroll 2
    for (uint64_t& word : previous_.words) {
      const uint64_t header = reader.read_bits(kHeaderWidth);
      const auto nonzero = static_cast<uint8_t>(header);
      const uint64_t packed = (reader.peek_bits() & UINT32_MAX) | reader.peek_bits(32) << 32;
      reader.skip_bits(uint64_t{8} * std::popcount(nonzero));
#pragma GCC unroll 8
      for (uint32_t byte = 0; byte < 8; ++byte)
        word ^= (packed >> kByteShifts[nonzero][byte] & (header >> byte & 1) * UINT8_MAX) << 8 * byte;
      if (header == nonzero) break;
    }
    return previous_;
  }

 private:
  static constexpr uint32_t kHeaderWidth = 9;
  // For each set of nonzero bytes, the position of each byte after the others are removed.
  static constexpr auto kByteShifts = [] {
    std::array<std::array<uint8_t, 8>, 256> shifts{};
    for (uint32_t nonzero = 0; nonzero < shifts.size(); ++nonzero) {
      for (uint32_t byte = 0; byte < 8; ++byte) shifts[nonzero][byte] = 8 * std::popcount(nonzero % (1U << byte));
    }
    return shifts;
  }();

  Key previous_{};
};

}  // namespace paulimesh::PAULIMESH_TARGET
