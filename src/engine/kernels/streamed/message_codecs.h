#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "engine/kernels/streamed/streamed_keys.h"
#include "engine/rounds/branch_codec.h"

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

// Encodes a sequence of keys. A key, or else its difference from the previous one if that has fewer modes, is written
// as its number of modes and the gaps between their positions. Keys of one coset differ in few modes.
template <uint32_t kWordCount>
class KeySequenceCodec {
  using Key = StreamedKey<kWordCount>;

 public:
  static constexpr size_t kMaxBytes = 3 + 16 * kWordCount;

  PAULIMESH_INLINE void write_key(const Key& key, BitWriter& writer) {
    const Key difference = key.toggle_modes(previous_.words);
    const bool is_difference = difference.count_modes() < key.count_modes();
    const Key& written = is_difference ? difference : key;
    writer.write_bits(is_difference, 1);
    writer.write_small_integer(written.count_modes() - 1);
    uint32_t next_position = 0;
    for (uint32_t word = 0; word < kWordCount; ++word) {
      visit_bits(written.words[word], [&](size_t bit) {
        const auto position = static_cast<uint32_t>(64 * word + bit);
        writer.write_small_integer(position - std::exchange(next_position, position + 1));
      });
    }
    previous_ = key;
  }

  PAULIMESH_INLINE Key read_key(BitReader& reader) {
    const uint64_t kept_bits = -reader.read_bits(1);
    for (uint64_t& word : previous_.words) word &= kept_bits;
    const uint32_t mode_count = reader.read_small_integer() % (64 * kWordCount) + 1;
    for (uint32_t index = 0, position = 0; index < mode_count; ++index, ++position) {
      position += reader.read_small_integer();
      previous_.words[position / 64 % kWordCount] ^= uint64_t{1} << (position % 64);
    }
    return previous_;
  }

 private:
  Key previous_{};
};

}  // namespace paulimesh::PAULIMESH_TARGET
