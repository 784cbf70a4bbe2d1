#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstring>

#include "engine/layers/layer_context.h"

namespace paulimesh::layers {

// Copies in whole chunks of `kChunkSize` elements and at least one, for which both arrays have padding.
template <size_t kChunkSize, typename T>
void copy_padded(const T* input, size_t count, T* output) {
  static_assert(kChunkSize * sizeof(T) <= Buffer<T>::kPaddingBytes);
  size_t index = 0;
  do {
    std::memcpy(output + index, input + index, kChunkSize * sizeof(T));
    index += kChunkSize;
  } while (index < count);
}

// Applies a batch of entries. It reads all old values of the partners before it writes any. For one thread.
class EntryMultiplier {
 public:
  static constexpr size_t kChunkSize = 16;

  explicit EntryMultiplier(MemoryBudget& budget)
      : slots_(budget),
        codes_(budget),
        operands_(budget),
        orbit_sizes_(budget),
        factors_(budget),
        addresses_(budget),
        integers_(budget),
        floats_(budget),
        sums_(budget) {}

  // Makes room for `capacity` entries, and keeps the first `count`.
  __attribute__((noinline)) void reserve_entries(size_t count, size_t capacity) {
    capacity_ = 2 * capacity;
    const auto reserve_buffer = [&](auto& buffer) {
      buffer.set_end(buffer.data() + count);
      buffer.reserve_tail(capacity_ + kChunkSize - count);
    };
    reserve_buffer(slots_);
    reserve_buffer(codes_);
    reserve_buffer(operands_);
    reserve_buffer(orbit_sizes_);
  }
  [[nodiscard]] size_t get_capacity() const { return capacity_; }

  // Stores `count` entries of one source from the index `first` on. It may overwrite the following ones.
  void store_entries(size_t first, const Slot* slots, const EntryCode* codes, size_t count, Value value,
                     uint8_t orbit_size) {
    Slot* const slot_output = slots_.data() + first;
    EntryCode* const code_output = codes_.data() + first;
    float* const operand_output = operands_.data() + first;
    uint8_t* const size_output = orbit_sizes_.data() + first;
    size_t index = 0;
    do {
      std::memcpy(slot_output + index, slots + index, kChunkSize * sizeof(Slot));
      std::memcpy(code_output + index, codes + index, kChunkSize * sizeof(EntryCode));
      std::fill_n(operand_output + index, kChunkSize, static_cast<float>(value));
      std::memset(size_output + index, orbit_size, kChunkSize);
      index += kChunkSize;
    } while (index < count);
  }

  // Adds the branches of the first `count` entries to their partners. Returns for each entry, and for the end, the sum
  // of the partners' branches before it, modulo 2^32.
  const uint32_t* multiply_entries(const SlotStore& store, const GroupTable& group, size_t count, StageTotals& totals) {
    const Slot* const slots = slots_.data();
    ValueAddress* __restrict const addresses = addresses_.reset_size(count);
#pragma GCC unroll 4
    for (size_t entry = 0; entry < count; ++entry)
      prefetch_line(addresses[entry].value = &store.get_value(slots[entry]));

    // The padding has the operand 0, so it applies no branch.
    const size_t padded_count = (count + kChunkSize - 1) / kChunkSize * kChunkSize;
    std::fill_n(operands_.data() + count, kChunkSize, 0.0F);
    std::fill_n(orbit_sizes_.data() + count, kChunkSize, 0);
    std::fill_n(codes_.data() + count, kChunkSize, 0);
    const float* __restrict const operands = operands_.data();
    const uint8_t* __restrict const orbit_sizes = orbit_sizes_.data();
    const EntryCode* const codes = codes_.data();
    GroupTable::EntryFactors* __restrict const factors = factors_.reset_size(padded_count);
    Value* __restrict const values = integers_.reset_size(4 * padded_count + kChunkSize);
    Value* __restrict const new_values = values + padded_count;
    Value* __restrict const addends = new_values + padded_count;
    Value* __restrict const hub_addends = addends + padded_count;
    float* __restrict const half_tangents = floats_.reset_size(2 * padded_count);
    float* __restrict const own_amplitudes = half_tangents + padded_count;
    uint32_t* __restrict const sums = sums_.reset_size(padded_count + kChunkSize);
    uint32_t* const replies = sums + kChunkSize;
    const GroupTable::EntryFactors* const factors_by_code = group.get_entry_factors();
    const float max_midpoint_amplitude = group.get_max_midpoint_amplitude();
#pragma GCC unroll 4
    for (size_t entry = 0; entry < padded_count; ++entry) factors[entry] = factors_by_code[codes[entry]];
    std::fill_n(values + count, kChunkSize, 0);
    std::fill_n(new_values + count, padded_count - count, 0);
#pragma GCC unroll 4
    for (size_t entry = 0; entry < count; ++entry) values[entry] = *addresses[entry].value;

    uint32_t applied_count = 0;
    uint64_t applied_norm = 0;
    int64_t addend_sum = 0;
    Value hub_bits = 0;
#pragma GCC ivdep
    for (size_t entry = 0; entry < padded_count; ++entry) {
      const float value = operands[entry];
      const uint32_t orbit_size = orbit_sizes[entry];
      const auto [tangent, partner_tangent, min_magnitude, min_partner_magnitude] = factors[entry];
      const auto magnitude = static_cast<uint32_t>(static_cast<Value>(std::abs(value)));
      const Value applied_mask = magnitude >= min_magnitude ? -1 : 0;
      // A partner that is a source applies its own branch.
      const Value reply_mask =
          static_cast<uint32_t>(std::abs(values[entry])) < min_partner_magnitude ? applied_mask : 0;
      const Value reply = round_product(tangent * static_cast<float>(values[entry])) & reply_mask;
      const float amplitude = tangent * value;
      const Value tallied_amplitude = round_product(amplitude) & (magnitude < kMinLargeMagnitude ? applied_mask : 0);
      const Value addend =
          round_product(partner_tangent * value * static_cast<float>(static_cast<Value>(orbit_size))) & applied_mask;
      const bool enters_midpoint = std::abs(amplitude) <= max_midpoint_amplitude;
      addends[entry] = enters_midpoint ? addend : 0;
      own_amplitudes[entry] = enters_midpoint ? amplitude : 0;
      half_tangents[entry] = std::bit_cast<float>(std::bit_cast<Value>(0.5F * tangent) & applied_mask);
      hub_bits |= hub_addends[entry] = addend - addends[entry];
      replies[entry] = reply;
      addend_sum += addend;
      applied_count -= applied_mask;
      applied_norm +=
          uint64_t{static_cast<uint32_t>(tallied_amplitude) * tallied_amplitude + reply * reply} * orbit_size;
    }
#pragma GCC unroll 4
    for (size_t entry = 0; entry < count; ++entry) *addresses[entry].value += addends[entry];
#pragma GCC unroll 4
    for (size_t entry = 0; entry < count; ++entry) new_values[entry] = *addresses[entry].value;
    for (size_t entry = 0; hub_bits != 0 && entry < count; ++entry) *addresses[entry].value += hub_addends[entry];
      // Half of what the other sources have added to a partner gives the paths of two gates from them to this source.
#pragma GCC ivdep
    for (size_t entry = 0; entry < padded_count; ++entry) {
      const auto change = static_cast<float>(new_values[entry] - values[entry]);
      replies[entry] += round_product(half_tangents[entry] * (change - own_amplitudes[entry]));
    }
    uint32_t sum = sums[kChunkSize - 1] = 0;
#pragma GCC unroll 8
    for (size_t entry = 0; entry < padded_count; ++entry) replies[entry] = sum += replies[entry];
    totals.entry_count += applied_count;
    totals.applied_norm += applied_norm;
    totals.addend_sum += addend_sum;
    return &sums[kChunkSize - 1];
  }

 private:
  struct ValueAddress {
    Value* value;
  };

  // A half is rounded away from 0.
  static Value round_product(float product) { return static_cast<Value>(product + std::copysign(0.5F, product)); }

  size_t capacity_ = 0;
  Buffer<Slot> slots_;
  Buffer<EntryCode> codes_;
  Buffer<float> operands_;
  Buffer<uint8_t> orbit_sizes_;  // Of the sources.
  Buffer<GroupTable::EntryFactors> factors_;
  Buffer<ValueAddress> addresses_;
  Buffer<Value> integers_;
  Buffer<float> floats_;
  Buffer<uint32_t> sums_;
};

}  // namespace paulimesh::layers
