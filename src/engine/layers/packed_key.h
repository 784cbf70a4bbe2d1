#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

#include "pauli/basis.h"

namespace paulimesh::layers {

// Ascending modes of equal width, without padding between them. kKeyPaddingBytes after a key must be readable.
struct KeyView {
  const char* bytes = nullptr;
  uint32_t length = 0;  // In modes.
};
inline constexpr size_t kKeyPaddingBytes = 8;

// Calls `visit_word(offset)` for overlapping 8-byte words that cover `byte_count` >= 8 bytes. No branch depends on a
// `byte_count` of up to 32.
template <typename Visitor>
void visit_key_words(size_t byte_count, const Visitor& visit_word) {
  const size_t last_offset = byte_count - 8;
  visit_word(0);
  visit_word(std::min<size_t>(8, last_offset));
  visit_word(std::min<size_t>(16, last_offset));
  for (size_t offset = 24; offset < last_offset; offset += 8) visit_word(offset);
  visit_word(last_offset);
}

inline uint64_t load_key_word(const char* bytes) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof(word));
  return word;
}

inline bool are_keys_equal(const char* left, const char* right, size_t byte_count) {
  if (byte_count < 8) [[unlikely]]
    return std::memcmp(left, right, byte_count) == 0;
  uint64_t difference = 0;
  visit_key_words(byte_count,
                  [&](size_t offset) { difference |= load_key_word(left + offset) ^ load_key_word(right + offset); });
  return difference == 0;
}

inline void copy_key(const char* input, size_t byte_count, char* output) {
  if (byte_count < 8) [[unlikely]] {
    std::copy_n(input, byte_count, output);
    return;
  }
  visit_key_words(byte_count, [&](size_t offset) { std::memcpy(output + offset, input + offset, 8); });
}

class KeyPacker {
 public:
  explicit KeyPacker(uint32_t mode_count) : width_(std::bit_width(mode_count - 1)), mask_((1U << width_) - 1) {}

  [[nodiscard]] uint32_t get_width() const { return width_; }  // Of a mode, in bits.
  [[nodiscard]] size_t count_bytes(size_t length) const { return (length * width_ + 7) / 8; }

  // Writes exactly count_bytes(modes.size()) bytes.
  void pack_modes(std::span<const Mode> modes, char* output) const {
    uint64_t bits = 0;
    uint32_t bit_count = 0;
    for (const Mode mode : modes) {
      bits |= uint64_t{mode} << bit_count;
      bit_count += width_;
      if (bit_count < 32) continue;
      std::memcpy(output, &bits, 4);
      output += 4;
      bits >>= 32;
      bit_count -= 32;
    }
    for (uint32_t shift = 0; shift < bit_count; shift += 8) *output++ = static_cast<char>(bits >> shift);
  }

  // The load may cover bytes of the next key, which another thread is writing. Their bits are discarded.
  template <typename Visitor>
  void visit_modes(KeyView key, const Visitor& visit_mode) const {
    using UnalignedWord __attribute__((aligned(1), may_alias)) = uint64_t;
    const uint32_t width = width_;
    const uint32_t mask = mask_;
    const auto load_bits = [&](uint32_t bit) __attribute__((no_sanitize("thread"))) {
      return *reinterpret_cast<const UnalignedWord*>(key.bytes + bit / 8) >> bit % 8;
    };
    uint32_t bit = 0;
    for (const uint32_t end = key.length / 2 * 2 * width; bit < end; bit += 2 * width) {
      const uint64_t bits = load_bits(bit);
      visit_mode(static_cast<Mode>(bits & mask));
      visit_mode(static_cast<Mode>(bits >> width & mask));
    }
    if (key.length % 2 != 0) visit_mode(static_cast<Mode>(load_bits(bit) & mask));
  }

  // `output` has room for the key's modes.
  std::span<const Mode> unpack_modes(KeyView key, Mode* output) const {
    Mode* end = output;
    visit_modes(key, [&](Mode mode) { *end++ = mode; });
    return {output, end};
  }

 private:
  uint32_t width_;
  uint32_t mask_;
};

}  // namespace paulimesh::layers
