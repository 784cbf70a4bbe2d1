#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>

#include "base/buffer.h"

namespace paulimesh {

// A hash map to 32-bit values below UINT32_MAX, with linear probing, that is charged to a MemoryBudget.
// Key::get_hash returns 64 bits, of which the high ones are used.
template <typename Key>
class FlatMap {
 public:
  explicit FlatMap(MemoryBudget& budget) : budget_(&budget), entries_(budget) {}

  // Removes all entries, and makes room for `count`.
  void reset_entries(size_t count) {
    const size_t capacity = std::bit_ceil(std::max(count * kMinCapacityRatio + 1, kMinCapacity));
    Entry* entries = entries_.reset_size(capacity);
    for (size_t index = 0; index < capacity; ++index) entries[index].value = kFree;
    shift_ = 64 - std::countr_zero(capacity);
    count_ = 0;
  }

  // Returns the value of `key`. If it is absent, `make_value()` becomes its value.
  template <typename ValueMaker>
  uint32_t find_or_add(const Key& key, const ValueMaker& make_value) {
    if (count_ * kMinCapacityRatio >= entries_.size()) [[unlikely]]
      grow_entries();
    Entry& entry = find_entry(key);
    if (entry.value == kFree) {
      entry = {key, make_value()};
      ++count_;
    }
    return entry.value;
  }

  // These two require a preceding reset_entries.
  void prefetch_entry(const Key& key) const { __builtin_prefetch(&entries_[key.get_hash() >> shift_]); }
  [[nodiscard]] std::optional<uint32_t> find_value(const Key& key) {
    const uint32_t value = find_entry(key).value;
    return value != kFree ? std::optional(value) : std::nullopt;
  }

 private:
  static constexpr uint32_t kFree = UINT32_MAX;
  static constexpr size_t kMinCapacity = 64;
  static constexpr size_t kMinCapacityRatio = 3;

  struct Entry {
    Key key;
    uint32_t value;
  };

  Entry& find_entry(const Key& key) {
    for (size_t index = key.get_hash() >> shift_;; index = (index + 1) & (entries_.size() - 1)) {
      if (entries_[index].value == kFree || entries_[index].key == key) return entries_[index];
    }
  }

  __attribute__((noinline)) void grow_entries() {
    FlatMap larger(*budget_);
    larger.reset_entries(count_ + count_ / 2);
    for (const Entry& entry : entries_) {
      if (entry.value != kFree) larger.find_entry(entry.key) = entry;
    }
    larger.count_ = count_;
    *this = std::move(larger);
  }

  MemoryBudget* budget_;
  Buffer<Entry> entries_;
  size_t count_ = 0;
  int shift_ = 0;
};

}  // namespace paulimesh
