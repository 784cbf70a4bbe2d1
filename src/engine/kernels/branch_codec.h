#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <memory_resource>

#include "base/bit_stream.h"
#include "engine/terms/column_layout.h"
#include "engine/terms/key_format.h"

// The encodings in the requests and replies of crossing branches. They are exact, and never stored.
namespace paulimesh {

// A sparse key is its number of fields and their Elias-Fano code: the low bits of each field, and then one set bit for
// each field, at its index plus the distance of its high bits from their maximum. A count of 0 is followed by the
// words of a long key. A dense key is its number of bytes less one, and those bytes.
//
// The methods are inlined so that they use the instruction set of the calling kernel.
class KeyCodec {
 public:
  explicit KeyCodec(const KeyFormat& format)
      : format_(format),
        field_width_(format.get_field_bits()),
        low_width_(field_width_ - kHighWidth),
        max_high_bits_(format.get_mode_count() >> low_width_) {}

  [[nodiscard]] size_t get_max_bytes() const { return 1 + std::max(get_long_bytes(), sizeof(PackedKey)); }

  [[gnu::always_inline]] void write_key(const PackedKey& key, BitWriter& writer) const {
    if (format_.is_long(key)) [[unlikely]] {
      writer.write_bits(0, kCountWidth);
      for (uint32_t word = 0; word < format_.get_word_count(kLongClass); ++word)
        writer.write_word(format_.get_words(key)[word]);
      return;
    }
    uint32_t last_word = 0;
    for (uint32_t word = 1; word < kPackedWordCount; ++word) last_word = key.words[word] != 0 ? word : last_word;
    const uint32_t key_width = 64 * (last_word + 1) - std::countl_zero(key.words[last_word]);
    const PaddedKey padded{key};
    BitReader reader({reinterpret_cast<const char*>(&padded), sizeof(key)});
    if (!format_.is_sparse()) {
      const uint32_t byte_count = (key_width + 7) / 8;
      writer.write_bits(byte_count - 1, kCountWidth);
      return copy_bits(reader, 8 * byte_count, writer);
    }
    const uint32_t field_count = (key_width + field_width_ - 1) / field_width_;
    writer.write_bits(field_count, kCountWidth);
    uint64_t markers = 0;
    for (uint32_t first = 0; first < field_count; first += kGroupSize) {
      const uint64_t fields = reader.read_bits(kGroupSize * field_width_);
      uint64_t low_bits = 0;
      for (uint32_t index = 0; index < kGroupSize; ++index) {
        const uint64_t field = fields >> index * field_width_ & ((1U << field_width_) - 1);
        low_bits |= (field & ((1U << low_width_) - 1)) << index * low_width_;
        markers |= static_cast<uint64_t>(field != 0) << (first + index + max_high_bits_ - (field >> low_width_));
      }
      writer.write_bits(low_bits, std::min(kGroupSize, field_count - first) * low_width_);
    }
    writer.write_bits(markers, std::bit_width(markers));
  }

  // The words of a long key are allocated from `long_keys`.
  [[gnu::always_inline]] PackedKey read_key(BitReader& reader, std::pmr::memory_resource& long_keys) const {
    const auto count = static_cast<uint32_t>(reader.read_bits(kCountWidth));
    PaddedKey padded{};
    BitWriter writer(reinterpret_cast<char*>(&padded));
    if (!format_.is_sparse()) {
      copy_bits(reader, 8 * (count + 1), writer);
      return padded.key;
    }
    if (count == 0) [[unlikely]] {
      auto* words = static_cast<uint64_t*>(long_keys.allocate(get_long_bytes()));
      std::generate_n(words, format_.get_word_count(kLongClass), [&] { return reader.read_word(); });
      return KeyFormat::make_long_key(words);
    }
    const uint32_t field_count = std::min(count, format_.get_max_length(kLongClass - 1));
    uint64_t markers = reader.peek_bits(uint64_t{field_count} * low_width_);
    uint32_t position = 0;
    for (uint32_t index = 0; index < field_count; ++index, markers &= markers - 1) {
      position = std::countr_zero(markers);
      const uint64_t high_bits = (index + max_high_bits_ - position) % (1U << kHighWidth);
      writer.write_bits(high_bits << low_width_ | reader.read_bits(low_width_), field_width_);
    }
    reader.skip_bits(position + 1);
    return padded.key;
  }

 private:
  static constexpr uint32_t kCountWidth = 5;
  // With at most 25 fields, the markers then fit kMaxBitFieldWidth.
  static constexpr uint32_t kHighWidth = 5;
  static constexpr uint32_t kGroupSize = 4;  // Fields that fit kMaxBitFieldWidth.

  struct PaddedKey {
    PackedKey key;
    std::array<char, kBitStreamPadding> padding{};
  };

  static void copy_bits(BitReader& reader, uint32_t width, BitWriter& writer) {
    for (uint32_t first = 0; first < width; first += kMaxBitFieldWidth) {
      const uint32_t part_width = std::min(kMaxBitFieldWidth, width - first);
      writer.write_bits(reader.read_bits(part_width), part_width);
    }
  }
  [[nodiscard]] size_t get_long_bytes() const { return format_.get_word_count(kLongClass) * sizeof(uint64_t); }

  const KeyFormat& format_;
  uint32_t field_width_;
  uint32_t low_width_;
  uint32_t max_high_bits_;
};

// A reply starts with a status. Status 0 means that the target is absent.
inline constexpr uint32_t kStatusWidth = 2;
inline constexpr uint32_t kValueFollows = 1;
inline constexpr uint32_t kRequestFollows = 2;  // The target branches too, and its request updates the source.
inline constexpr const char* kReplyMismatchMessage =
    "the replies that a worker received do not match the requests that it sent";

// Few coefficients are far above the threshold that selected them. So a value is a short offset of its exponent from
// the threshold's, its sign and its fraction. The largest offset is followed by the exponent itself.
class CoefficientCodec {
 public:
  static constexpr size_t kMaxBytes = 9;

  explicit CoefficientCodec(double threshold) : base_exponent_(std::bit_cast<uint64_t>(threshold) >> kFractionWidth) {}

  // Writes nothing unless `is_present`, and does not branch on it.
  void write_value(double value, bool is_present, BitWriter& writer) const {
    const uint64_t bits = std::rotl(std::bit_cast<uint64_t>(value), 1);  // The exponent, the fraction and the sign.
    const uint64_t exponent = bits >> kLowWidth;
    const uint64_t mask = -static_cast<uint64_t>(is_present);
    const uint64_t offset = std::min(exponent - base_exponent_, kEscapeOffset) & mask;
    writer.write_bits((offset << kLowWidth | (bits & kLowMask)) & mask, kMaxBitFieldWidth & mask);
    if (offset == kEscapeOffset) [[unlikely]]
      writer.write_bits(exponent, kExponentWidth);
  }

  // Returns 0 unless `is_present`.
  double read_value(bool is_present, BitReader& reader) const {
    const uint64_t mask = -static_cast<uint64_t>(is_present);
    const uint64_t code = reader.read_bits(kMaxBitFieldWidth & mask);
    uint64_t exponent = base_exponent_ + (code >> kLowWidth);
    if (code >> kLowWidth == kEscapeOffset) [[unlikely]]
      exponent = reader.read_bits(kExponentWidth);
    return std::bit_cast<double>(std::rotr(exponent << kLowWidth | (code & kLowMask), 1) & mask);
  }

  // Tangents and adjoints have no typical size, so they keep their 64 bits. Most adjoints are 0, and take one bit.
  template <uint32_t kColumnCount>
  __attribute__((always_inline)) void write_columns(const double* values, bool is_present, BitWriter& writer) const {
    write_value(values[kCoefficientColumn], is_present, writer);
    if (kColumnCount == 1 || !is_present) return;
    writer.write_word(std::bit_cast<uint64_t>(values[kTangentColumn]));
    const auto adjoint_bits = std::bit_cast<uint64_t>(values[kAdjointColumn]);
    writer.write_bits(adjoint_bits != 0 ? 1 : 0, 1);
    if (adjoint_bits != 0) writer.write_word(adjoint_bits);
  }

  // Returns zeros unless `is_present`.
  template <uint32_t kColumnCount>
  __attribute__((always_inline)) std::array<double, kMaxColumnCount> read_columns(bool is_present,
                                                                                  BitReader& reader) const {
    std::array<double, kMaxColumnCount> values{read_value(is_present, reader)};
    if (kColumnCount == 1 || !is_present) return values;
    values[kTangentColumn] = std::bit_cast<double>(reader.read_word());
    if (reader.read_bits(1) != 0) values[kAdjointColumn] = std::bit_cast<double>(reader.read_word());
    return values;
  }

 private:
  static constexpr uint32_t kFractionWidth = 52;
  static constexpr uint32_t kExponentWidth = 11;
  static constexpr uint32_t kLowWidth = kFractionWidth + 1;
  static constexpr uint64_t kLowMask = (uint64_t{1} << kLowWidth) - 1;
  static constexpr uint64_t kEscapeOffset = (1 << (kMaxBitFieldWidth - kLowWidth)) - 1;

  uint64_t base_exponent_;
};

}  // namespace paulimesh
