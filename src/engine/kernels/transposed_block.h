#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/kernels/kernels.h"
#include "engine/kernels/key_kernel.h"

namespace paulimesh::PAULIMESH_TARGET {

// A block's keys as one row of kBlockSize bits for each mode. A parity of modes then takes a few vector operations for
// all slots at once, whereas a LinearTable reads one table row for each mode of each term.
class TransposedBlock {
 public:
  static constexpr size_t kRowWordCount = ParitySet::kRowWordCount;
  static_assert(kRowWordCount * 64 == kBlockSize);

  // `keys` has `slot_count` keys of `size_class`, `stride` words apart, and then zeros up to a multiple of 64 keys.
  TransposedBlock(const KeyKernel& kernel, const uint64_t* keys, size_t stride, SizeClass size_class,
                  uint32_t slot_count, Workspace& workspace)
      : word_count_((slot_count + 63) / 64), workspace_(workspace) {
    const KeyFormat& format = kernel.get_format();
    const size_t dense_word_count = format.get_word_count(kLongClass);
    rows_ = workspace.mode_rows.reset_size((64 * dense_word_count + 1) * kRowWordCount);
    std::fill_n(rows_, workspace.mode_rows.size(), 0);
    if (format.is_sparse() && size_class != kLongClass) {
      scatter_fields(kernel.get_codec(), keys, stride, size_class);
      return;
    }
    for (size_t word = 0; word < std::min<size_t>(format.get_word_count(size_class), dense_word_count); ++word) {
      transpose_words(keys + word, stride, slot_count, rows_ + (64 * word + 1) * kRowWordCount);
    }
  }

  // Returns the slots in which some parity of `parities` is odd.
  [[nodiscard]] BlockBitmap find_odd_slots(const ParitySet& parities) const {
    BlockBitmap slots{};
    for (size_t word = 0; word < word_count_; word += kRealsPerVector) {
      Words odd{};
      for (size_t group = 0; group < parities.get_group_count(); ++group) {
        const Group values = evaluate_group(parities.get_group(group), word);
#pragma GCC unroll 8
        for (const Words& value : values.members) odd |= value;
      }
      store_value(&slots[word], odd);
    }
    return slots;
  }

  // Stores each slot's attenuation under all gates of `scaling_span`, up to a multiple of 64 slots.
  // No term anticommutes with more than `max_gate_count` of them.
  void sum_attenuations(const ScalingSpan& scaling_span, uint64_t max_gate_count, Attenuation* attenuations) const {
    // Each addend is a row of slots and the attenuation that they gain.
    const size_t max_count =
        scaling_span.single_attenuations.size() + scaling_span.gate_classes.size() * kCountBitCount;
    uint64_t* const rows = workspace_.addend_rows.reset_size(max_count * (kRowWordCount + 1));
    Attenuation* const weights = rows + max_count * kRowWordCount;
    size_t count = 0;
    // Keeps those of the rows just written that are not zero.
    const auto keep_addends = [&](size_t written_count, const auto& get_weight) {
      const uint64_t* written = rows + count * kRowWordCount;
      for (size_t index = 0; index < written_count; ++index, written += kRowWordCount) {
        uint64_t any_bits = 0;
        for (size_t word = 0; word < word_count_; ++word) any_bits |= written[word];
        store_value(rows + count * kRowWordCount, load_value<BlockBitmap>(written));
        weights[count] = get_weight(index);
        count += static_cast<size_t>(any_bits != 0);
      }
    };

    for (size_t group = 0; group < scaling_span.single_gates.get_group_count(); ++group) {
      for (size_t word = 0; word < word_count_; word += kRealsPerVector) {
        const Group values = evaluate_group(scaling_span.single_gates.get_group(group), word);
#pragma GCC unroll 8
        for (size_t member = 0; member < kGroupSize; ++member) {
          store_value(rows + (group * kGroupSize + member) * kRowWordCount + word, values.members[member]);
        }
      }
    }
    keep_addends(scaling_span.single_attenuations.size(),
                 [&](size_t index) { return scaling_span.single_attenuations[index]; });
    const bool has_short_counts = max_gate_count >> kShortCountBitCount == 0;
    for (const GateClass& gate_class : scaling_span.gate_classes) {
      for (size_t word = 0; word < word_count_; word += kRealsPerVector) {
        uint64_t* output = rows + count * kRowWordCount + word;
        if (has_short_counts) {
          count_odd_parities<kShortCountBitCount>(gate_class.gates, word, output);
        } else {
          count_odd_parities<kCountBitCount>(gate_class.gates, word, output);
        }
      }
      keep_addends(has_short_counts ? kShortCountBitCount : kCountBitCount,
                   [&](size_t bit) { return gate_class.attenuation << bit; });
    }
    add_weights(rows, {weights, count}, attenuations);
  }

 private:
  static constexpr size_t kGroupSize = ParitySet::kGroupSize;
  static constexpr size_t kCountBitCount = std::bit_width(kMaxScalingSpanWordCount * 64);

  static constexpr size_t kShortCountBitCount = 7;

  struct Group {
    Words members[kGroupSize];  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.
  };

  void scatter_fields(const FieldCodec codec, const uint64_t* words, size_t stride, SizeClass size_class) const {
    auto* const bytes = reinterpret_cast<uint8_t*>(rows_);
    const size_t byte_count = word_count_ * 8;
    std::array<Fields, kBlockSize / 8> keys;
    // Successive terms go to different bytes of a row, so that their updates do not wait for each other.
    for (uint32_t bit = 0; bit < 8; ++bit) {
      Fields any_fields{};
      for (size_t byte = 0; byte < byte_count; ++byte) {
        keys[byte] = codec.unpack_fields({words + (byte * 8 + bit) * stride, size_class});
        for (size_t part = 0; part < kFieldPartCount; ++part) any_fields.parts[part] |= keys[byte].parts[part];
      }
      const auto mask = static_cast<uint8_t>(1 << bit);
      const uint32_t field_count = count_fields(any_fields);
      for (uint32_t field = 0; field < field_count; ++field) {
        const char* rows = reinterpret_cast<const char*>(keys.data()) + field * sizeof(uint16_t);
        for (uint8_t* column = bytes; column != bytes + byte_count; column += 8, rows += 8 * sizeof(Fields)) {
#pragma GCC unroll 8
          for (size_t byte = 0; byte < 8; ++byte)
            column[load_value<uint16_t>(rows + byte * sizeof(Fields)) * kCacheLineBytes + byte] |= mask;
        }
      }
    }
    std::fill_n(rows_, kRowWordCount, 0);
  }

  // Turns one word of each key into 64 rows, by transposing kRowWordCount matrices of 64 x 64 bits side by side.
  void transpose_words(const uint64_t* words, size_t stride, uint32_t slot_count, uint64_t* rows) const {
    for (size_t slot = 0; slot < slot_count; ++slot) rows[slot % 64 * kRowWordCount + slot / 64] = words[slot * stride];
    uint64_t mask = UINT32_MAX;
#pragma GCC unroll 6
    for (size_t distance = 32; distance != 0; distance /= 2, mask ^= mask << distance) {
      for (size_t row = 0; row < 64; row = (row + distance + 1) & ~distance) {
        for (size_t word = 0; word < kRowWordCount; word += kRealsPerVector) {
          uint64_t* low = rows + row * kRowWordCount + word;
          uint64_t* high = low + distance * kRowWordCount;
          const Words difference = (load_value<Words>(low) >> distance ^ load_value<Words>(high)) & mask;
          store_value(low, load_value<Words>(low) ^ difference << distance);
          store_value(high, load_value<Words>(high) ^ difference);
        }
      }
    }
  }

  [[nodiscard]] PAULIMESH_INLINE Group evaluate_group(std::span<const uint32_t> row_offsets, size_t word) const {
    const uint64_t* rows = rows_ + word;
    Group values;
#pragma GCC unroll 8
    for (size_t member = 0; member < kGroupSize; ++member)
      values.members[member] = load_value<Words>(rows + row_offsets[member]);
    for (size_t first = kGroupSize; first < row_offsets.size(); first += kGroupSize) {
#pragma GCC unroll 8
      for (size_t member = 0; member < kGroupSize; ++member) {
        values.members[member] ^= load_value<Words>(rows + row_offsets[first + member]);
      }
    }
    return values;
  }

  // Adds `first` and `second` to `sum`, bit by bit, and returns the carries.
  static PAULIMESH_INLINE Words add_bits(Words& sum, Words first, Words second) {
    const Words carries = (first & second) | (sum & (first | second));
    sum = sum ^ first ^ second;
    return carries;
  }

  // Stores row b of the number of odd parities in each slot, in binary, at output + b x kRowWordCount.
  template <size_t kBitCount>
  void count_odd_parities(const ParitySet& parities, size_t word, uint64_t* output) const {
    Words bits[kBitCount] = {};  // NOLINT(modernize-avoid-c-arrays): std::array would drop the vector attribute.
    for (size_t group = 0; group < parities.get_group_count(); ++group) {
      const Group values = evaluate_group(parities.get_group(group), word);
      const auto& members = values.members;
      const Words low_twos = add_bits(bits[0], members[0], members[1]);
      const Words low_fours = add_bits(bits[1], low_twos, add_bits(bits[0], members[2], members[3]));
      const Words high_twos = add_bits(bits[0], members[4], members[5]);
      const Words high_fours = add_bits(bits[1], high_twos, add_bits(bits[0], members[6], members[7]));
      Words carries = add_bits(bits[2], low_fours, high_fours);
#pragma GCC unroll 16
      for (size_t bit = 3; bit < kBitCount; ++bit) carries = add_bits(bits[bit], carries, Words{});
    }
#pragma GCC unroll 16
    for (size_t bit = 0; bit < kBitCount; ++bit) store_value(output + bit * kRowWordCount, bits[bit]);
  }

  void add_weights(const uint64_t* rows, std::span<const Attenuation> weights, Attenuation* attenuations) const {
    for (size_t first = 0; first < word_count_ * 64; first += kGroupSize * kRealsPerVector) {
      Group sums{};
      for (size_t addend = 0; addend < weights.size(); ++addend) {
        const auto* bytes = reinterpret_cast<const uint8_t*>(rows + addend * kRowWordCount) + first / 8;
        const Words weight = Words{} + weights[addend];
#pragma GCC unroll 8
        for (size_t member = 0; member < kGroupSize; ++member) {
          const size_t bit = member * kRealsPerVector;
          sums.members[member] = add_where(bytes[bit / 8] >> (bit % 8), sums.members[member], weight);
        }
      }
#pragma GCC unroll 8
      for (size_t member = 0; member < kGroupSize; ++member)
        store_value(attenuations + first + member * kRealsPerVector, sums.members[member]);
    }
  }

  size_t word_count_;  // Of each row that are in use.
  Workspace& workspace_;
  uint64_t* rows_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
