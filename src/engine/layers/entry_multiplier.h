#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "engine/layers/layer_context.h"

namespace paulimesh::layers {

// Copies kChunkSize elements. With AVX2, GCC would expand std::memcpy to moves of 16 bytes.
template <size_t kChunkSize, typename T>
void copy_chunk(const T* input, T* output) {
  using Vector = char __attribute__((vector_size(32), aligned(1), may_alias));
  static_assert(kChunkSize * sizeof(T) % sizeof(Vector) == 0);
  for (size_t index = 0; index < kChunkSize * sizeof(T) / sizeof(Vector); ++index) {
    const Vector bytes = reinterpret_cast<const Vector*>(input)[index];
    reinterpret_cast<Vector*>(output)[index] = bytes;
  }
}

// Copies in whole chunks and at least one, for which both arrays have padding.
template <size_t kChunkSize, typename T>
void copy_padded(const T* input, size_t count, T* output) {
  static_assert(kChunkSize * sizeof(T) <= Buffer<T>::kPaddingBytes);
  size_t index = 0;
  do {
    copy_chunk<kChunkSize>(input + index, output + index);
    index += kChunkSize;
  } while (index < count);
}

// Applies a batch of entries. It reads all old values of the partners before it writes any. For one thread.
class EntryMultiplier {
 public:
  static constexpr size_t kChunkSize = 16;

  explicit EntryMultiplier(MemoryBudget& budget)
      : slots_(budget), codes_(budget), operands_(budget), orbit_sizes_(budget), chunks_(budget), sums_(budget) {}

  // The arrays in which the caller stores a batch.
  struct Input {
    // Stores `count` entries of one source from the index `first` on. It may overwrite the following ones.
    void store_entries(size_t first, const Slot* source_slots, const EntryCode* source_codes, size_t count, Value value,
                       Value orbit_size) const {
      size_t index = 0;
      do {
        copy_chunk<kChunkSize>(source_slots + index, slots + first + index);
        copy_chunk<kChunkSize>(source_codes + index, codes + first + index);
        std::fill_n(operands + first + index, kChunkSize, static_cast<float>(value));
        std::fill_n(orbit_sizes + first + index, kChunkSize, orbit_size);
        index += kChunkSize;
      } while (index < count);
    }

    Slot* slots;
    EntryCode* codes;
    float* operands;
    Value* orbit_sizes;
    size_t capacity;
  };

  // Makes room for `capacity` entries, and keeps the first `count`.
  Input reserve_entries(size_t count, size_t capacity) {
    const auto reserve_buffer = [&](auto& buffer) {
      buffer.set_end(buffer.data() + count);
      buffer.reserve_tail(capacity + kChunkSize - count);
      return buffer.data();
    };
    return {reserve_buffer(slots_), reserve_buffer(codes_), reserve_buffer(operands_), reserve_buffer(orbit_sizes_),
            capacity};
  }

  // Adds the branches of the first `count` entries to their partners. Returns for each entry, and for the end, the sum
  // of the partners' branches before it, modulo 2^32.
  const uint32_t* multiply_entries(const SlotStore& store, const GroupTable& group, size_t count, StageTotals& totals) {
    const size_t chunk_count = (count + kLaneCount - 1) / kLaneCount;
    const std::span<Chunk> chunks(chunks_.reset_size(chunk_count), chunk_count);
    uint32_t* const sums = sums_.reset_size(chunk_count * kLaneCount + 1);
    sums[0] = 0;
    if (count == 0) return sums;
    // The padding has the operand 0, so it adds 0 to the last partner.
    std::fill_n(&slots_[count], kLaneCount, Slot{slots_[count - 1]});
    std::fill_n(&codes_[count], kLaneCount, 0);
    std::fill_n(&operands_[count], kLaneCount, 0.0F);
    std::fill_n(&orbit_sizes_[count], kLaneCount, 0);
    const Slot* slot = slots_.data();
    for (Chunk& chunk : chunks) {
      for (Value*& address : chunk.addresses) prefetch_line(address = &store.get_value(*slot++));
    }
    for (Chunk& chunk : chunks) {
      for (size_t lane = 0; lane < kLaneCount; ++lane) chunk.values[lane] = *chunk.addresses[lane];
    }
    bool has_hub_addends = false;
    for (size_t first = 0; first < chunk_count; first += kMaxSummedChunkCount)
      has_hub_addends |= add_branches(group, first, std::min(first + kMaxSummedChunkCount, chunk_count), totals);

    // Half of what the other sources have added to a partner gives the paths of two gates from them to this source.
    uint32_t* output = sums + 1;
    Words sum{};
    for (const Chunk& chunk : chunks) {
      const auto& addresses = chunk.addresses;
      const Integers new_values{*addresses[0], *addresses[1], *addresses[2], *addresses[3],
                                *addresses[4], *addresses[5], *addresses[6], *addresses[7]};
      const Floats changes = __builtin_convertvector(new_values - chunk.get_values(), Floats);
      auto replies =
          reinterpret_cast<Words>(chunk.replies) +
          reinterpret_cast<Words>(round_products(chunk.half_tangents * (changes - chunk.own_amplitudes)).lanes);
      replies += __builtin_shufflevector(replies, Words{}, 8, 0, 1, 2, 8, 4, 5, 6);
      replies += __builtin_shufflevector(replies, Words{}, 8, 8, 0, 1, 8, 8, 4, 5);
      replies += __builtin_shufflevector(replies, Words{}, 8, 8, 8, 8, 3, 3, 3, 3);
      const Words prefix_sums = sum + replies;
      sum += __builtin_shufflevector(replies, replies, 7, 7, 7, 7, 7, 7, 7, 7);
      *reinterpret_cast<Words*>(output) = prefix_sums;
      output += kLaneCount;
    }
    for (const Chunk& chunk : chunks.first(has_hub_addends ? chunk_count : 0)) {
      for (size_t lane = 0; lane < kLaneCount; ++lane) *chunk.addresses[lane] += chunk.hub_addends[lane];
    }
    return sums;
  }

 private:
  static constexpr size_t kLaneCount = 8;
  // The 16-bit halves of this many addends, times an orbit size, have a sum below 2^31.
  static constexpr size_t kMaxSummedChunkCount = 512;
  using Integers = int32_t __attribute__((vector_size(4 * kLaneCount), aligned(4), may_alias));
  using Words = uint32_t __attribute__((vector_size(4 * kLaneCount), aligned(4), may_alias));
  using Floats = float __attribute__((vector_size(4 * kLaneCount), aligned(4), may_alias));
  struct Rounded {
    Integers lanes;
  };

  // The intermediate results of kLaneCount entries.
  struct Chunk {
    std::array<Value*, kLaneCount> addresses;
    std::array<Value, kLaneCount> values;  // Of the partners, before the batch.
    Integers replies;
    Integers hub_addends;
    Floats half_tangents;  // 0 unless the branch is applied.
    Floats own_amplitudes;

    [[nodiscard]] const Integers& get_values() const { return *reinterpret_cast<const Integers*>(values.data()); }
  };

  // A half is rounded away from 0.
  static Rounded round_products(const Floats& products) {
    const auto halves = reinterpret_cast<Floats>((reinterpret_cast<Integers>(products) & INT32_MIN) | 0x3f000000);
    return {__builtin_convertvector(products + halves, Integers)};
  }

  // Adds the branches of these chunks, apart from those that start a hub's paths. Returns whether there are such.
  bool add_branches(const GroupTable& group, size_t first_chunk, size_t end_chunk, StageTotals& totals) {
    using Row = int32_t __attribute__((vector_size(sizeof(GroupTable::EntryFactors)), aligned(4), may_alias));
    const Row* const factors = reinterpret_cast<const Row*>(group.get_entry_factors());
    const float max_midpoint_amplitude = group.get_max_midpoint_amplitude();
    const EntryCode* codes = &codes_[first_chunk * kLaneCount];
    const auto* operands = reinterpret_cast<const Floats*>(&operands_[first_chunk * kLaneCount]);
    const auto* orbit_sizes = reinterpret_cast<const Integers*>(&orbit_sizes_[first_chunk * kLaneCount]);
    Integers applied_counts{};
    Integers low_norms{};
    Integers high_norms{};
    Integers low_addends{};
    Integers high_addends{};
    Integers hub_bits{};
    for (Chunk& chunk : std::span(&chunks_[first_chunk], end_chunk - first_chunk)) {
      // Transposes the EntryFactors of the chunk.
      const Integers first = __builtin_shufflevector(factors[codes[0]], factors[codes[4]], 0, 1, 2, 3, 4, 5, 6, 7);
      const Integers second = __builtin_shufflevector(factors[codes[1]], factors[codes[5]], 0, 1, 2, 3, 4, 5, 6, 7);
      const Integers third = __builtin_shufflevector(factors[codes[2]], factors[codes[6]], 0, 1, 2, 3, 4, 5, 6, 7);
      const Integers fourth = __builtin_shufflevector(factors[codes[3]], factors[codes[7]], 0, 1, 2, 3, 4, 5, 6, 7);
      codes += kLaneCount;
      const Integers low_tangents = __builtin_shufflevector(first, second, 0, 8, 1, 9, 4, 12, 5, 13);
      const Integers high_tangents = __builtin_shufflevector(third, fourth, 0, 8, 1, 9, 4, 12, 5, 13);
      const Integers low_limits = __builtin_shufflevector(first, second, 2, 10, 3, 11, 6, 14, 7, 15);
      const Integers high_limits = __builtin_shufflevector(third, fourth, 2, 10, 3, 11, 6, 14, 7, 15);
      const auto tangent =
          reinterpret_cast<Floats>(__builtin_shufflevector(low_tangents, high_tangents, 0, 1, 8, 9, 4, 5, 12, 13));
      const auto partner_tangent =
          reinterpret_cast<Floats>(__builtin_shufflevector(low_tangents, high_tangents, 2, 3, 10, 11, 6, 7, 14, 15));
      const auto min_magnitude =
          reinterpret_cast<Words>(__builtin_shufflevector(low_limits, high_limits, 0, 1, 8, 9, 4, 5, 12, 13));
      const auto min_partner_magnitude =
          reinterpret_cast<Words>(__builtin_shufflevector(low_limits, high_limits, 2, 3, 10, 11, 6, 7, 14, 15));

      const Floats value = *operands++;
      const Integers orbit_size = *orbit_sizes++;
      const Integers partner_value = chunk.get_values();
      const Integers magnitude =
          __builtin_convertvector(reinterpret_cast<Floats>(reinterpret_cast<Integers>(value) & INT32_MAX), Integers);
      const Integers is_applied = reinterpret_cast<Words>(magnitude) >= min_magnitude;
      // A partner that is a source applies its own branch.
      const Integers has_reply =
          is_applied &
          (reinterpret_cast<Words>(partner_value < 0 ? -partner_value : partner_value) < min_partner_magnitude);
      const Integers reply = round_products(tangent * __builtin_convertvector(partner_value, Floats)).lanes & has_reply;
      const Floats amplitude = tangent * value;
      const Integers tallied_amplitude =
          round_products(amplitude).lanes & is_applied & (magnitude < static_cast<int32_t>(kMinLargeMagnitude));
      const Integers addend =
          round_products(partner_tangent * value * __builtin_convertvector(orbit_size, Floats)).lanes & is_applied;
      const Integers enters_midpoint =
          reinterpret_cast<Floats>(reinterpret_cast<Integers>(amplitude) & INT32_MAX) <= max_midpoint_amplitude;
      chunk.replies = reply;
      hub_bits |= chunk.hub_addends = addend & ~enters_midpoint;
      chunk.half_tangents = reinterpret_cast<Floats>(reinterpret_cast<Integers>(0.5F * tangent) & is_applied);
      chunk.own_amplitudes = reinterpret_cast<Floats>(reinterpret_cast<Integers>(amplitude) & enters_midpoint);
      const Integers norm = tallied_amplitude * tallied_amplitude + reply * reply;
      applied_counts -= is_applied;
      low_norms += (norm & 0xffff) * orbit_size;
      high_norms += (norm >> 16) * orbit_size;
      low_addends += addend & 0xffff;
      high_addends += addend >> 16;
      // These stores wait for their cache lines while the next chunk is computed.
      const Integers midpoint_addend = addend & enters_midpoint;
      for (size_t lane = 0; lane < kLaneCount; ++lane) *chunk.addresses[lane] += midpoint_addend[lane];
    }
    bool has_hub_addends = false;
    for (size_t lane = 0; lane < kLaneCount; ++lane) {
      totals.entry_count += applied_counts[lane];
      totals.applied_norm += int64_t{high_norms[lane]} * 0x10000 + low_norms[lane];
      totals.addend_sum += int64_t{high_addends[lane]} * 0x10000 + low_addends[lane];
      has_hub_addends |= hub_bits[lane] != 0;
    }
    return has_hub_addends;
  }

  Buffer<Slot> slots_;
  Buffer<EntryCode> codes_;
  Buffer<float> operands_;
  Buffer<Value> orbit_sizes_;  // Of the sources.
  Buffer<Chunk> chunks_;
  Buffer<uint32_t> sums_;
};

}  // namespace paulimesh::layers
