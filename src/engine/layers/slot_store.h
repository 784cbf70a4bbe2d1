#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "engine/layers/packed_key.h"
#include "engine/matrix/mapped_array.h"
#include "engine/matrix/term_list.h"

namespace paulimesh::layers {

using matrix::Value;
using Slot = uint32_t;
inline constexpr uint32_t kBlockSize = 512;
inline constexpr uint32_t kSlabSize = 1 << 20;
inline constexpr uint32_t kSlabBlockCount = kSlabSize / kBlockSize;
inline constexpr uint32_t kFlagWordCount = kBlockSize / 64;

// Prefetches into the L2 cache, which can have about twice as many misses pending as the L1 cache. `offset` may lead
// outside of any allocation. GCC removes a function that only calls __builtin_prefetch.
inline void prefetch_line(const void* address, size_t offset = 0) {
  asm volatile("prefetcht1 (%0)" : : "r"(reinterpret_cast<uintptr_t>(address) + offset));
}
// Prefetches into the L1 cache, and takes the line from the other cores' caches.
inline void prefetch_for_writing(const void* address, size_t offset = 0) {
  asm volatile("prefetchw (%0)" : : "r"(reinterpret_cast<uintptr_t>(address) + offset));
}

// Numbers the divisors of a group's order, from the largest down.
class OrbitSizes {
 public:
  static constexpr uint32_t kMaxCodeCount = 32;

  explicit OrbitSizes(uint32_t order);

  [[nodiscard]] uint32_t get_code_count() const { return sizes_.size(); }
  [[nodiscard]] uint32_t get_size(uint32_t code) const { return sizes_[code]; }
  // Throws std::runtime_error unless `size` divides the order.
  [[nodiscard]] uint8_t find_code(uint32_t size) const;

 private:
  std::vector<uint32_t> sizes_;
};

// kBlockSize consecutive slots, whose keys have one length and one orbit size.
struct Block {
  char* keys = nullptr;
  uint16_t length = 0;
  uint16_t key_bytes = 0;
  uint8_t orbit_code = 0;
  uint16_t used_count = 0;  // Valid after SlotStore::publish_counts.
};

// Thrown by SlotStore::append_slot at the limit of set_block_limit. The store stays valid.
struct BlockLimitReached {};

// One worker's terms. A slot keeps its key until the store is destroyed, and the value 0 marks an absent term.
class SlotStore {
 public:
  // Each slot has `flag_count` flags. At most `max_slot_count` slots exist.
  SlotStore(MemoryBudget& budget, uint32_t mode_count, uint32_t order, uint32_t flag_count, uint64_t max_slot_count);

  [[nodiscard]] const KeyPacker& get_packer() const { return packer_; }
  [[nodiscard]] const OrbitSizes& get_orbit_sizes() const { return orbit_sizes_; }
  [[nodiscard]] uint32_t get_block_count() const { return block_count_; }
  [[nodiscard]] Value& get_value(Slot slot) const { return slabs_[slot / kSlabSize].values[slot % kSlabSize]; }
  // 2^16 times the product of a period's cosines, or 0 if the sweep has not computed it.
  [[nodiscard]] uint16_t& get_decay(Slot slot) const { return slabs_[slot / kSlabSize].decays[slot % kSlabSize]; }
  [[nodiscard]] Block& get_block(Slot slot) const {
    return slabs_[slot / kSlabSize].blocks[slot % kSlabSize / kBlockSize];
  }
  [[nodiscard]] KeyView get_key(Slot slot) const {
    const Block& block = get_block(slot);
    return {block.keys + size_t{slot % kBlockSize} * block.key_bytes, block.length};
  }
  // The word whose bit `slot` % 64 is this flag of the slot. The words of a block are consecutive.
  [[nodiscard]] uint64_t& get_flag_word(Slot slot, uint32_t flag) const {
    return slabs_[slot / kSlabSize].flags[(size_t{flag} * kSlabSize + slot % kSlabSize) / 64];
  }
  // Threads may call it concurrently.
  void clear_flags(std::span<const Slot> slots, uint32_t flag) const;

  // Must precede append_slot with a higher thread index.
  void reserve_threads(uint32_t thread_count);
  void set_block_limit(uint64_t block_count) { block_limit_ = block_count; }
  // Returns a slot with the value 0 and room for a key, which the caller writes. Threads may call it concurrently.
  // Throws LimitExceeded or BlockLimitReached.
  Slot append_slot(uint32_t thread_index, uint32_t length, uint8_t orbit_code) {
    std::vector<Slot>& next_slots = next_slots_[thread_index];
    const size_t slot_class = size_t{length} * orbit_sizes_.get_code_count() + orbit_code;
    if (slot_class >= next_slots.size()) next_slots.resize(slot_class + 1);
    Slot& next_slot = next_slots[slot_class];
    if (next_slot % kBlockSize == 0) next_slot = append_block(length, orbit_code);
    return next_slot++;
  }
  Slot append_term(uint32_t thread_index, std::span<const Mode> modes, uint8_t orbit_code, Value value);
  Slot append_term(uint32_t thread_index, KeyView key, uint8_t orbit_code, Value value) {
    const Slot slot = append_slot(thread_index, key.length, orbit_code);
    const Block& block = get_block(slot);
    char* const bytes = block.keys + size_t{slot % kBlockSize} * block.key_bytes;
    prefetch_for_writing(bytes, 3 * kCacheLineBytes);
    copy_key(key.bytes, block.key_bytes, bytes);
    if (value != 0) get_value(slot) = value;
    return slot;
  }
  [[nodiscard]] bool has_key(Slot slot, KeyView key) const {
    const Block& block = get_block(slot);
    return block.length == key.length &&
           are_keys_equal(block.keys + size_t{slot % kBlockSize} * block.key_bytes, key.bytes, block.key_bytes);
  }
  // Updates Block::used_count.
  void publish_counts();
  // Frees a slab, whose slots may not be used again.
  void release_slab(uint32_t slab_index);

 private:
  struct SlabMemory;
  struct Slab {
    Value* values = nullptr;
    uint16_t* decays = nullptr;
    uint64_t* flags = nullptr;
    Block* blocks = nullptr;
  };
  using KeyArena = matrix::MappedArray<char>;

  Slot append_block(uint32_t length, uint8_t orbit_code);
  void append_slab();

  MemoryBudget& budget_;
  KeyPacker packer_;
  OrbitSizes orbit_sizes_;
  uint32_t flag_count_;
  uint64_t max_slot_count_;
  uint64_t block_limit_ = UINT64_MAX;
  std::array<Slab, (uint64_t{1} << 32) / kSlabSize> slabs_{};
  std::vector<std::vector<Slot>> next_slots_;  // [thread][length and orbit code]
  std::mutex mutex_;                           // Guards the following members while threads append.
  uint32_t block_count_ = 0;
  std::vector<std::shared_ptr<SlabMemory>> slab_memory_;
  std::shared_ptr<KeyArena> key_arena_;
  size_t used_key_bytes_ = 0;
};

// Calls `visit_block(first_slot, thread_index)` in parallel for the blocks [begin, end) of a store.
template <typename Visitor>
void visit_blocks(const matrix::MatrixContext& context, uint32_t begin, uint32_t end, const Visitor& visit_block) {
  constexpr size_t kTaskBlockCount = 32;
  // The newest blocks cost a sweep the most, so they start first.
  const size_t task_count = (end - begin + kTaskBlockCount - 1) / kTaskBlockCount;
  context.pool.run_tasks(task_count, [&](size_t task, uint32_t thread_index) {
    check_cancellation(context.pool.get_cancellation_flag());
    const size_t first_block = begin + (task_count - 1 - task) * kTaskBlockCount;
    matrix::run_vectorized(context.instruction_set, [&] {
      for (size_t block = first_block; block < std::min<size_t>(first_block + kTaskBlockCount, end); ++block)
        visit_block(static_cast<Slot>(block * kBlockSize), thread_index);
    });
  });
}

// Calls `visit_term(slot, value, thread_index)` in parallel for each nonzero value.
template <typename Visitor>
void visit_terms(const matrix::MatrixContext& context, const SlotStore& store, const Visitor& visit_term) {
  visit_blocks(context, 0, store.get_block_count(), [&](Slot first_slot, uint32_t thread_index) {
    const Value* const values = &store.get_value(first_slot);
    for (uint32_t index = 0; index < kBlockSize; ++index) {
      if (values[index] != 0) visit_term(first_slot + index, values[index], thread_index);
    }
  });
}

}  // namespace paulimesh::layers
