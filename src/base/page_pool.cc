#include "base/page_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstring>
#include <list>
#include <utility>

#include "base/resident_memory.h"
#include "base/thread_start.h"

namespace paulimesh {
namespace {

// An allocation can call close_all, so none may happen under this mutex or under that of a pool.
struct PagePoolRegistry {
  std::mutex mutex;
  std::list<PagePool*> pools;
};

PagePoolRegistry& get_page_pool_registry() {
  static PagePoolRegistry registry;
  return registry;
}

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): a MappedRegion has no other input.
thread_local PagePool* current_page_pool = nullptr;

// Kernels may write padding past the end of a region.
size_t get_pooled_bytes(size_t byte_count) {
  constexpr size_t kUnitBytes = 4096;
  return (byte_count / kUnitBytes + 2) * kUnitBytes;
}

}  // namespace

PagePool::Scope::Scope(PagePool* pool) : outer_pool_(std::exchange(current_page_pool, pool)) {}

PagePool::Scope::~Scope() { current_page_pool = outer_pool_; }

PagePool* PagePool::get_current() { return current_page_pool; }

PagePool::PagePool(size_t capacity_bytes, size_t expected_bytes, ThreadPool& threads)
    : region_(capacity_bytes, 0), threads_(threads), free_ranges_{{0, capacity_bytes}} {
  std::list<PagePool*> new_entry{this};
  touching_thread_ =
      start_attempt_thread([this, byte_count = std::min(expected_bytes, capacity_bytes)] { touch_pages(byte_count); });
  PagePoolRegistry& registry = get_page_pool_registry();
  const std::scoped_lock lock(registry.mutex);
  registry.pools.splice(registry.pools.end(), new_entry);
  set_heap_retention(true);
}

PagePool::~PagePool() {
  is_closed_ = true;
  touching_thread_.join();
  PagePoolRegistry& registry = get_page_pool_registry();
  const std::scoped_lock lock(registry.mutex);
  std::erase(registry.pools, this);
  set_heap_retention(!registry.pools.empty());
}

void PagePool::touch_pages(size_t byte_count) const {
  try {
    for (size_t offset = 0; offset < byte_count && check_resident_memory(kHugePageBytes) && !is_closed_;
         offset += kHugePageBytes)
      region_.populate_range(offset, kHugePageBytes);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the run takes the remaining page faults itself.
  }
}

void PagePool::close_all() {
  PagePoolRegistry& registry = get_page_pool_registry();
  const std::scoped_lock registry_lock(registry.mutex);
  for (PagePool* pool : registry.pools) {
    const std::scoped_lock lock(pool->mutex_);
    if (pool->is_closed_.exchange(true)) continue;
    for (const auto [offset, byte_count] : pool->free_ranges_) pool->discard_range(offset, byte_count);
  }
}

void PagePool::discard_range(size_t offset, size_t byte_count) const {
  madvise(region_.get_address() + offset, byte_count, MADV_DONTNEED);
}

std::byte* PagePool::allocate_bytes(size_t byte_count) {
  const size_t size = get_pooled_bytes(byte_count);
  std::unique_lock lock(mutex_);
  // The lowest range keeps the pages in use few.
  const auto range = std::ranges::find_if(free_ranges_, [&](const auto& entry) { return entry.second >= size; });
  if (is_closed_ || range == free_ranges_.end()) return nullptr;
  auto node = free_ranges_.extract(range);
  const size_t offset = node.key();
  node.key() += size;
  node.mapped() -= size;
  if (node.mapped() != 0) free_ranges_.insert(std::move(node));
  const size_t reused_bytes = std::min(size, used_end_ - offset);
  used_end_ = std::max(used_end_, offset + size);
  lock.unlock();

  std::byte* const address = region_.get_address() + offset;
  try {
    threads_.run_ranges(reused_bytes, kHugePageBytes,
                        [&](size_t begin, size_t end, uint32_t) { std::memset(address + begin, 0, end - begin); });
  } catch (...) {
    free_bytes(address, byte_count);
    throw;
  }
  return address;
}

void PagePool::free_bytes(std::byte* address, size_t byte_count) {
  std::map<size_t, size_t> new_range{{address - region_.get_address(), get_pooled_bytes(byte_count)}};
  auto node = new_range.extract(new_range.begin());
  const std::scoped_lock lock(mutex_);
  if (is_closed_) return discard_range(node.key(), node.mapped());
  if (const auto next = free_ranges_.extract(node.key() + node.mapped())) node.mapped() += next.mapped();
  const auto later = free_ranges_.lower_bound(node.key());
  const auto previous = later == free_ranges_.begin() ? free_ranges_.end() : std::prev(later);
  if (previous != free_ranges_.end() && previous->first + previous->second == node.key()) {
    previous->second += node.mapped();
  } else {
    free_ranges_.insert(std::move(node));
  }
}

}  // namespace paulimesh
