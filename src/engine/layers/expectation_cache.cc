#include "engine/layers/expectation_cache.h"

#include <new>

namespace paulimesh::layers {

ExpectationCache::ExpectationCache(MemoryBudget& parent_budget)
    : parent_budget_(parent_budget), budget_(UINT64_MAX, &parent_budget, MemoryUse::kCache) {
  budget_.set_evictor([this](uint64_t byte_count) { return evict_chunks(byte_count); });
  resident_evictor_.emplace([this](uint64_t byte_count) { return evict_chunks(byte_count); });
}

ExpectationCache::~ExpectationCache() { budget_.set_evictor(nullptr); }

std::shared_ptr<ExpectationCache::Chunk> ExpectationCache::allocate_chunk(size_t value_count) {
  // An evaluation costs more than the entries of a stage, so this cache leaves less memory free than theirs.
  if (budget_.get_free_bytes() <= parent_budget_.get_used_bytes() / 32 + value_count * sizeof(double)) return nullptr;
  try {
    auto chunk = std::make_shared<Chunk>(budget_);
    chunk->assign_zeros(value_count);
    std::list new_chunks{chunk};
    const std::scoped_lock lock(mutex_);
    chunks_.splice(chunks_.end(), new_chunks);
    return chunk;
  } catch (const LimitExceeded&) {
    return nullptr;
  } catch (const std::bad_alloc&) {
    return nullptr;
  }
}

// A chunk that a thread is using stays until that thread releases it.
bool ExpectationCache::evict_chunks(uint64_t byte_count) {
  std::list<std::shared_ptr<Chunk>> evicted_chunks;
  const std::scoped_lock lock(mutex_);
  for (uint64_t freed_bytes = 0; !chunks_.empty() && freed_bytes < byte_count;) {
    freed_bytes += chunks_.back()->get_byte_count();
    evicted_chunks.splice(evicted_chunks.end(), chunks_, std::prev(chunks_.end()));
  }
  return !evicted_chunks.empty();
}

}  // namespace paulimesh::layers
