#include "base/resident_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <mutex>
#include <utility>

#include "base/address_space.h"
#include "base/memory_budget.h"
#include "base/page_pool.h"
#include "base/page_reserve.h"

namespace paulimesh {
namespace {

// A sanitizer's shadow memory and quarantine are resident too.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kIsSanitized = true;
#else
constexpr bool kIsSanitized = false;
#endif

constexpr uint64_t kCheckIntervalBytes = 1 << 20;
constexpr uint32_t kServiceArenaCount = 4;
constexpr uint64_t kHeadroomDivisor = 32;
constexpr uint64_t kRetainedDivisor = 16;
constexpr uint64_t kMarginDivisor = 10;
// The range within which glibc adapts its thresholds by default.
constexpr uint64_t kMinThresholdBytes = 128 << 10;
constexpr uint64_t kMaxMapThresholdBytes = 32 << 20;

struct ResidentLimit {
  std::atomic<uint64_t> limit_bytes = 0;  // 0 for none.
  std::atomic<uint64_t> trim_threshold_bytes = 0;
  std::atomic<uint64_t> extension_bytes = 0;
  std::atomic<uint64_t> unchecked_bytes = 0;
  std::mutex trim_mutex;  // Of the threads that find the limit exceeded at the same time, only one trims.
  std::list<ResidentEvictor::Callback> evictors;  // Guarded by `trim_mutex`, under which nothing may be allocated.
};

ResidentLimit& get_resident_limit() {
  static ResidentLimit limit;
  return limit;
}

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): operator new has no other input.
thread_local const std::atomic<bool>* margin_flag = nullptr;

}  // namespace

void set_resident_margin_flag(const std::atomic<bool>* may_use_margin) { margin_flag = may_use_margin; }

const std::atomic<bool>* get_resident_margin_flag() { return margin_flag; }

uint64_t read_resident_bytes() {
  // It stays open, so that a lack of descriptors does not disable the limit.
  static const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  if (pread(descriptor, text.data(), text.size() - 1, 0) <= 0) return 0;
  const size_t separator = std::string_view(text.data()).find(' ');
  return std::strtoull(&text.at(separator), nullptr, 10) * getpagesize();
}

void limit_resident_memory(uint64_t limit_bytes, uint32_t thread_count) {
  if (kIsSanitized) return;
  // malloc_trim does not release the top of a thread's arena, which grows to the trim threshold.
  const uint32_t arena_count = thread_count + kServiceArenaCount;
  const uint64_t threshold_bytes =
      std::clamp(limit_bytes / kRetainedDivisor / arena_count, kMinThresholdBytes, 2 * kMaxMapThresholdBytes);
  limit_allocator_arenas(arena_count);
  mallopt(M_TRIM_THRESHOLD, static_cast<int>(threshold_bytes));
  // Beyond this initial size, each growth of a thread's arena is an mprotect call, which blocks other threads' faults.
  mallopt(M_TOP_PAD, static_cast<int>(threshold_bytes / 2));
  mallopt(M_MMAP_THRESHOLD, static_cast<int>(std::min(threshold_bytes, kMaxMapThresholdBytes)));
  read_resident_bytes();
  get_resident_limit().trim_threshold_bytes = threshold_bytes;
  get_resident_limit().limit_bytes = limit_bytes;
}

void set_heap_retention(bool retains_heaps) {
  // glibc unmaps no heap if the padding has a heap's size.
  constexpr uint64_t kHeapBytes = 2 * kMaxMapThresholdBytes;
  if (get_resident_limit().trim_threshold_bytes == kHeapBytes) mallopt(M_TOP_PAD, kHeapBytes / (retains_heaps ? 1 : 2));
}

uint64_t get_resident_limit_bytes() { return get_resident_limit().limit_bytes; }

void set_resident_limit_extension(uint64_t byte_count) { get_resident_limit().extension_bytes = byte_count; }

ResidentEvictor::ResidentEvictor(Callback evict_bytes) {
  std::list<Callback> node;
  position_ = node.insert(node.end(), std::move(evict_bytes));
  ResidentLimit& limit = get_resident_limit();
  const std::scoped_lock lock(limit.trim_mutex);
  limit.evictors.splice(limit.evictors.end(), node);
}

ResidentEvictor::~ResidentEvictor() {
  ResidentLimit& limit = get_resident_limit();
  const std::scoped_lock lock(limit.trim_mutex);
  limit.evictors.erase(position_);
}

bool check_resident_memory(uint64_t byte_count) {
  ResidentLimit& limit = get_resident_limit();
  if (limit.limit_bytes != 0 && !restore_address_space_reserve())
    throw LimitExceeded("the process has reached its address space limit", std::max<uint64_t>(byte_count, 1), 0);
  if (limit.limit_bytes == 0 || limit.unchecked_bytes.fetch_add(byte_count) + byte_count < kCheckIntervalBytes)
    return true;
  limit.unchecked_bytes = 0;
  const uint64_t limit_bytes = limit.limit_bytes + limit.extension_bytes;
  const uint64_t resident_bytes = read_resident_bytes();
  PageReserve::release_for_allocation(resident_bytes, byte_count);
  if (resident_bytes + byte_count <= limit_bytes) return true;
  std::unique_lock lock(limit.trim_mutex);
  PageReserve::close_current();
  if (read_resident_bytes() + byte_count <= limit_bytes) return true;
  PagePool::close_all();
  uint64_t required_bytes = 0;
  const auto evict_excess = [&](const ResidentEvictor::Callback& evict_bytes) {
    return evict_bytes(required_bytes - limit_bytes + limit_bytes / kHeadroomDivisor);
  };
  // A freed block may share its pages with others, so one eviction may be insufficient.
  while (true) {
    malloc_trim(0);
    required_bytes = read_resident_bytes() + byte_count;
    if (required_bytes <= limit_bytes || std::ranges::none_of(limit.evictors, evict_excess)) break;
  }
  lock.unlock();
  if (required_bytes <= limit_bytes) return limit_bytes - required_bytes > limit_bytes / kHeadroomDivisor;
  if (margin_flag != nullptr && *margin_flag && required_bytes <= limit_bytes + limit_bytes / kMarginDivisor)
    return false;
  throw LimitExceeded(
      fmt::format("{} bytes of resident memory are required and the limit is {} bytes", required_bytes, limit_bytes),
      required_bytes, limit_bytes);
}

}  // namespace paulimesh
