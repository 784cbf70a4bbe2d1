#include "engine/layers/slot_store.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "engine/terms/term_store.h"

namespace paulimesh::layers {

OrbitSizes::OrbitSizes(uint32_t order) {
  for (uint32_t size = order; size > 0; --size) {
    if (order % size == 0) sizes_.push_back(size);
  }
}

uint8_t OrbitSizes::find_code(uint32_t size) const {
  const auto position = std::ranges::find(sizes_, size);
  if (position == sizes_.end())
    throw std::runtime_error(fmt::format("the orbit size {} does not divide the group order {}", size, sizes_[0]));
  return position - sizes_.begin();
}

struct SlotStore::SlabMemory {
  SlabMemory(MemoryBudget& budget, uint32_t flag_count)
      : values(budget, kSlabSize),
        decays(budget, kSlabSize),
        flags(budget, size_t{flag_count} * kSlabSize / 64),
        blocks(budget, kSlabBlockCount) {}

  matrix::MappedArray<Value> values;
  matrix::MappedArray<uint16_t> decays;
  matrix::MappedArray<uint64_t> flags;
  matrix::MappedArray<Block> blocks;
  std::vector<std::shared_ptr<KeyArena>> key_arenas;
};

SlotStore::SlotStore(MemoryBudget& budget, uint32_t mode_count, uint32_t order, uint32_t flag_count,
                     uint64_t max_slot_count)
    : budget_(budget),
      packer_(mode_count),
      orbit_sizes_(order),
      flag_count_(flag_count),
      max_slot_count_(std::min<uint64_t>(max_slot_count, UINT32_MAX)) {}

void SlotStore::reserve_threads(uint32_t thread_count) {
  if (thread_count > next_slots_.size()) next_slots_.resize(thread_count);
}

void SlotStore::append_slab() {
  const SlabMemory& memory = *slab_memory_.emplace_back(std::make_shared<SlabMemory>(budget_, flag_count_));
  slabs_[slab_memory_.size() - 1] = {memory.values.data(), memory.decays.data(), memory.flags.data(),
                                     memory.blocks.data()};
}

__attribute__((noinline)) Slot SlotStore::append_block(uint32_t length, uint8_t orbit_code) {
  const std::scoped_lock lock(mutex_);
  const uint64_t first_slot = uint64_t{block_count_} * kBlockSize;
  if (first_slot + kBlockSize > max_slot_count_) {
    throw IndexCeilingExceeded(fmt::format("a worker can index at most {} terms", max_slot_count_),
                               first_slot + kBlockSize, max_slot_count_);
  }
  if (block_count_ >= block_limit_) throw BlockLimitReached();
  if (first_slot == slab_memory_.size() * kSlabSize) append_slab();
  const size_t key_bytes = packer_.count_bytes(length);
  const size_t byte_count = kBlockSize * key_bytes;
  if (!key_arena_ || used_key_bytes_ + byte_count + kKeyPaddingBytes > key_arena_->size()) {
    key_arena_ = std::make_shared<KeyArena>(budget_, std::max(kHugePageBytes, 4 * byte_count));
    used_key_bytes_ = 0;
  }
  std::vector<std::shared_ptr<KeyArena>>& arenas = slab_memory_.back()->key_arenas;
  if (arenas.empty() || arenas.back() != key_arena_) arenas.push_back(key_arena_);
  get_block(first_slot) = {key_arena_->data() + used_key_bytes_, static_cast<uint16_t>(length),
                           static_cast<uint16_t>(key_bytes), orbit_code, kBlockSize};
  used_key_bytes_ += byte_count;
  ++block_count_;
  return first_slot;
}

Slot SlotStore::append_term(uint32_t thread_index, std::span<const Mode> modes, uint8_t orbit_code, Value value) {
  const Slot slot = append_slot(thread_index, modes.size(), orbit_code);
  const Block& block = get_block(slot);
  packer_.pack_modes(modes, block.keys + size_t{slot % kBlockSize} * block.key_bytes);
  if (value != 0) get_value(slot) = value;
  return slot;
}

// An atomic operation waits for its cache miss, so all words are prefetched first.
void SlotStore::clear_flags(std::span<const Slot> slots, uint32_t flag) const {
  for (const Slot slot : slots) prefetch_for_writing(&get_flag_word(slot, flag));
  for (const Slot slot : slots)
    std::atomic_ref(get_flag_word(slot, flag)).fetch_and(~(uint64_t{1} << slot % 64), std::memory_order_relaxed);
}

void SlotStore::publish_counts() {
  for (uint32_t block = 0; block < block_count_; ++block) get_block(block * kBlockSize).used_count = kBlockSize;
  for (const std::vector<Slot>& next_slots : next_slots_) {
    for (const Slot slot : next_slots) {
      if (slot % kBlockSize != 0) get_block(slot).used_count = slot % kBlockSize;
    }
  }
}

void SlotStore::release_slab(uint32_t slab_index) {
  slab_memory_[slab_index].reset();
  slabs_[slab_index] = {};
}

}  // namespace paulimesh::layers
