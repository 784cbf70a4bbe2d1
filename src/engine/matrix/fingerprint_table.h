#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/arithmetic.h"
#include "engine/matrix/mapped_array.h"
#include "engine/matrix/orbit_hasher.h"

namespace paulimesh::matrix {

// Maps fingerprints to indices by linear probing. Different threads may write to different shards.
// A slot holds 96 bits of a fingerprint, and its position depends on the others, so a match takes over 100 bits.
class FingerprintTable {
 public:
  static constexpr uint32_t kAbsent = UINT32_MAX;
  static constexpr size_t kNearSlotCount = 4;  // That find_index reads at once.

  class Slot {
   public:
    [[nodiscard]] uint32_t get_index() const { return successor_ - 1; }  // kAbsent for an empty slot.
    void set_entry(const Fingerprint& fingerprint, uint32_t index) {
      second_ = fingerprint.second;
      tag_ = get_tag(fingerprint);
      successor_ = index + 1;
    }
    [[nodiscard]] bool ends_search(const Fingerprint& fingerprint) const {
      return successor_ == 0 || (second_ == fingerprint.second && tag_ == get_tag(fingerprint));
    }

   private:
    friend class FingerprintTable;

    // The choice of the least hash biases its high bits.
    static uint32_t get_tag(const Fingerprint& fingerprint) { return fingerprint.first / (kElementMask + 1); }

    uint64_t second_;
    uint32_t tag_;
    uint32_t successor_;
  };

  FingerprintTable(MemoryBudget& budget, uint32_t shard_count) : shard_count_(shard_count), slots_(budget) {}

  // Removes all entries. Each shard must keep an empty slot.
  void reset_slots(size_t shard_slot_count) {
    constexpr size_t kMinSlotCount = 256;
    shard_slot_count_ = std::max(shard_slot_count, kMinSlotCount);
    slots_.assign_zeros(shard_slot_count_ * shard_count_ + kNearSlotCount - 1);
  }
  void release_slots() {
    shard_slot_count_ = 0;
    slots_.assign_zeros(0);
  }

  [[nodiscard]] uint32_t get_shard_count() const { return shard_count_; }
  [[nodiscard]] size_t get_shard_slot_count() const { return shard_slot_count_; }
  [[nodiscard]] uint32_t get_shard(const Fingerprint& fingerprint) const {
    return shard_count_ == 1 ? 0 : (mix_bits(fingerprint.first) >> 32) * shard_count_ >> 32;
  }
  // Where the search starts, for a prefetch.
  [[nodiscard]] Slot* get_first_slot(const Fingerprint& fingerprint) const {
    const uint64_t position = static_cast<uint32_t>(mix_bits(fingerprint.first)) * shard_slot_count_ >> 32;
    return &slots_[get_shard(fingerprint) * shard_slot_count_ + position];
  }
  // Returns the slot that has the fingerprint, or else the empty one for it. `slot` is the result of get_first_slot.
  [[nodiscard]] Slot& find_slot(const Fingerprint& fingerprint, Slot* slot) const {
    if (slot->ends_search(fingerprint)) return *slot;
    Slot* const shard_begin = &slots_[get_shard(fingerprint) * shard_slot_count_];
    do {
      if (++slot == shard_begin + shard_slot_count_) slot = shard_begin;
    } while (!slot->ends_search(fingerprint));
    return *slot;
  }
  [[nodiscard]] Slot& find_slot(const Fingerprint& fingerprint) const {
    return find_slot(fingerprint, get_first_slot(fingerprint));
  }
  // Equals the index of find_slot, while no thread writes. It mostly takes no unpredictable jump for a present entry.
  [[nodiscard]] uint32_t find_index(const Fingerprint& fingerprint, Slot* slot) const {
    size_t offset = 0;
    for (size_t next = 1; next < kNearSlotCount; ++next)
      offset += next * (slot[next].second_ == fingerprint.second ? 1 : 0);
    const Slot& near_slot = slot[offset % kNearSlotCount];
    if (near_slot.successor_ != 0 && near_slot.ends_search(fingerprint)) [[likely]]
      return near_slot.get_index();
    return find_slot(fingerprint, slot).get_index();
  }
  // Adds a fingerprint that the table does not have. No other method may run meanwhile.
  void insert_concurrently(const Fingerprint& fingerprint, uint32_t index) {
    Slot* const shard_begin = &slots_[get_shard(fingerprint) * shard_slot_count_];
    for (Slot* slot = get_first_slot(fingerprint);;) {
      const std::atomic_ref successor(slot->successor_);
      uint32_t expected = 0;
      if (successor.load(std::memory_order_relaxed) == 0 &&
          successor.compare_exchange_strong(expected, index + 1, std::memory_order_relaxed)) {
        slot->second_ = fingerprint.second;
        slot->tag_ = Slot::get_tag(fingerprint);
        return;
      }
      if (++slot == shard_begin + shard_slot_count_) slot = shard_begin;
    }
  }

 private:
  uint64_t shard_count_;
  size_t shard_slot_count_ = 0;
  MappedArray<Slot> slots_;
};

}  // namespace paulimesh::matrix
