#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

// Integers of any width without gaps between them, lowest bit first.
namespace paulimesh {

inline constexpr uint32_t kMaxBitFieldWidth = 56;
// A BitWriter overwrites, and a BitReader loads, up to this many bytes past the end of the stream.
inline constexpr size_t kBitStreamPadding = sizeof(uint64_t);

class BitWriter {
 public:
  explicit BitWriter(char* output) : output_(output) {}

  // `value` is less than 2^width, and `width` is at most kMaxBitFieldWidth.
  void write_bits(uint64_t value, uint32_t width) {
    pending_bits_ |= value << pending_width_;
    std::memcpy(output_, &pending_bits_, sizeof(pending_bits_));
    pending_width_ += width;
    output_ += pending_width_ / 8;
    pending_bits_ >>= pending_width_ / 8 * 8;
    pending_width_ %= 8;
  }
  void write_word(uint64_t word) {
    write_bits(word & UINT32_MAX, 32);
    write_bits(word >> 32, 32);
  }
  // The exponential Golomb code of order 1, for a `value` below 2^24. Values 0 and 1 take two bits, and the next four
  // take four.
  void write_small_integer(uint32_t value) {
    const uint32_t low_width = std::bit_width(value + 2) - 1;
    write_bits((uint64_t{value + 2 - (1U << low_width)} * 2 + 1) << (low_width - 1), 2 * low_width);
  }
  // Fills the last byte with zeros, and returns the end of the stream.
  char* finish_byte() {
    write_bits(0, (8 - pending_width_) % 8);
    return output_;
  }

 private:
  char* output_;
  uint64_t pending_bits_ = 0;  // Those of the incomplete byte at output_.
  uint32_t pending_width_ = 0;
};

// Reading past the end gives arbitrary bits. The caller detects it afterwards, with is_in_last_byte.
class BitReader {
 public:
  explicit BitReader(std::string_view input) : input_(input) {}

  // Returns a word whose low kMaxBitFieldWidth bits are those that start `offset` bits ahead.
  [[nodiscard]] uint64_t peek_bits(uint64_t offset = 0) const {
    const uint64_t position = position_ + offset;
    uint64_t word = 0;
    std::memcpy(&word, input_.data() + std::min<uint64_t>(position / 8, input_.size()), sizeof(word));
    return word >> position % 8;
  }
  void skip_bits(uint64_t width) { position_ += width; }
  uint64_t read_bits(uint32_t width) {
    const uint64_t value = peek_bits() & ((uint64_t{1} << width) - 1);
    skip_bits(width);
    return value;
  }
  uint64_t read_word() {
    const uint64_t low_bits = read_bits(32);
    return low_bits | read_bits(32) << 32;
  }
  uint32_t read_small_integer() {
    const uint64_t bits = peek_bits();
    const uint32_t low_width = std::countr_zero(bits | 1 << 23) + 1;
    skip_bits(uint64_t{2} * low_width);
    return static_cast<uint32_t>(bits >> low_width & ((1U << low_width) - 1)) + (1U << low_width) - 2;
  }

  [[nodiscard]] bool has_unread_byte() const { return position_ + 8 <= 8 * input_.size(); }
  // Whether only the zeros of BitWriter::finish_byte can remain.
  [[nodiscard]] bool is_in_last_byte() const { return (position_ + 7) / 8 == input_.size(); }

 private:
  std::string_view input_;
  uint64_t position_ = 0;
};

}  // namespace paulimesh
