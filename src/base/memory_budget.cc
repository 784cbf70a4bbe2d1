#include "base/memory_budget.h"

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>

#include "base/resident_memory.h"

namespace paulimesh {
namespace {

// If a sanitizer or a preloaded library replaces malloc, the first malloc_trim initializes glibc's allocator, which is
// not thread-safe. This call precedes all threads.
[[maybe_unused]] const int kFirstTrimResult = malloc_trim(0);

// Other threads may take the memory that an eviction has freed.
constexpr int kMaxReclaimCount = 16;

uint64_t subtract_saturating(uint64_t minuend, uint64_t subtrahend) { return minuend - std::min(minuend, subtrahend); }

void raise_peak(std::atomic<uint64_t>& peak_bytes, uint64_t byte_count) {
  uint64_t peak = peak_bytes;
  while (byte_count > peak && !peak_bytes.compare_exchange_weak(peak, byte_count)) {
  }
}

}  // namespace

void MemoryBudget::set_evictor(Reclaimer evictor) {
  MemoryBudget& root = get_root();
  const std::scoped_lock lock(root.eviction_mutex_);
  std::erase(root.evictable_budgets_, this);
  evictor_ = std::move(evictor);
  if (evictor_) root.evictable_budgets_.push_back(this);
}

void MemoryBudget::reserve_bytes(uint64_t byte_count) {
  for (int remaining_count = kMaxReclaimCount;;) {
    try {
      return add_bytes(byte_count, is_cache_);
    } catch (const LimitExceeded&) {
      if (remaining_count == 0) throw;
    }
    // If nothing is left to reclaim, another thread may just have freed it, so there is one more try.
    remaining_count = reclaim_bytes(byte_count) ? remaining_count - 1 : 0;
  }
}

void MemoryBudget::add_bytes(uint64_t byte_count, bool is_cache) {
  // A request that fails is never counted against a limit, where it would make concurrent ones fail too.
  const auto check_limit = [&](uint64_t used_bytes) {
    if (used_bytes <= limit_bytes_) return;
    throw LimitExceeded(
        fmt::format("{} bytes of memory are required and the limit is {} bytes", used_bytes, limit_bytes_), used_bytes,
        limit_bytes_);
  };
  check_limit(used_bytes_ + byte_count);
  if (parent_ != nullptr) {
    parent_->add_bytes(byte_count, is_cache);
  } else if (!check_resident_memory(byte_count)) {
    evict_caches(byte_count);
  }
  uint64_t previous_bytes = used_bytes_;
  while (previous_bytes + byte_count <= limit_bytes_ &&
         !used_bytes_.compare_exchange_weak(previous_bytes, previous_bytes + byte_count)) {
  }
  if (previous_bytes + byte_count > limit_bytes_ && parent_ != nullptr) parent_->subtract_bytes(byte_count, is_cache);
  check_limit(previous_bytes + byte_count);
  raise_peak(peak_bytes_, previous_bytes + byte_count);
  if (!is_cache) raise_peak(peak_required_bytes_, required_bytes_ += byte_count);
}

bool MemoryBudget::reclaim_bytes(uint64_t byte_count) {
  MemoryBudget* exceeded = this;
  while (exceeded->parent_ != nullptr && exceeded->used_bytes_ + byte_count <= exceeded->limit_bytes_)
    exceeded = exceeded->parent_;
  if (exceeded->evict_caches(byte_count)) return true;
  for (const MemoryBudget* budget = this; budget != exceeded; budget = budget->parent_) {
    if (budget->shortage_handler_) return budget->shortage_handler_(byte_count);
  }
  return false;
}

bool MemoryBudget::evict_caches(uint64_t byte_count) {
  MemoryBudget& root = get_root();
  const std::scoped_lock lock(root.eviction_mutex_);
  std::vector<std::pair<uint64_t, const MemoryBudget*>> caches;
  for (const MemoryBudget* budget : root.evictable_budgets_) {
    if (budget->is_within(*this)) caches.emplace_back(budget->get_cache_bytes(), budget);
  }
  std::ranges::sort(caches, std::greater(), [](const auto& cache) { return cache.first; });
  return std::ranges::any_of(caches, [&](const auto& cache) { return cache.second->evictor_(byte_count); });
}

bool MemoryBudget::is_within(const MemoryBudget& ancestor) const {
  return this == &ancestor || (parent_ != nullptr && parent_->is_within(ancestor));
}

// The parent is first, so that a thread which has waited for this budget's bytes finds them free there.
void MemoryBudget::subtract_bytes(uint64_t byte_count, bool is_cache) {
  if (parent_ != nullptr) parent_->subtract_bytes(byte_count, is_cache);
  if (!is_cache) required_bytes_ -= byte_count;
  used_bytes_ -= byte_count;
}

uint64_t MemoryBudget::get_cache_bytes() const { return subtract_saturating(used_bytes_, required_bytes_); }

uint64_t MemoryBudget::get_free_bytes() const {
  const uint64_t free_bytes = subtract_saturating(limit_bytes_, used_bytes_);
  if (parent_ == nullptr) return free_bytes;
  uint64_t parent_bytes = parent_->get_free_bytes();
  if (const uint64_t unused_grant = subtract_saturating(granted_bytes_, used_bytes_); unused_grant > parent_bytes) {
    parent_bytes +=
        std::min(unused_grant - parent_bytes, subtract_saturating(parent_->get_cache_bytes(), get_cache_bytes()));
  }
  return std::min(free_bytes, parent_bytes);
}

}  // namespace paulimesh
