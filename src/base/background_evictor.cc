#include "base/background_evictor.h"

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <utility>

#include "base/resident_memory.h"

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kEvictionTimeout{100};
// Beyond the margin, an allocation fails after this many timeouts.
constexpr int kMaxEvictionTimeoutCount = 50;
constexpr uint64_t kEvictionMarginDivisor = 10;
// check_resident_memory may skip a smaller size.
constexpr uint64_t kMinEvictionRequestBytes = 1 << 20;

// Nothing is allocated under `mutex`.
struct EvictionRequests {
  std::mutex mutex;
  std::condition_variable changed;
  const BackgroundEvictor* server = nullptr;
  uint64_t requested_bytes = 0;  // The most of the requests that no eviction has taken yet.
  uint64_t started_count = 0;
  uint64_t finished_count = 0;
  uint64_t success_count = 0;
};

EvictionRequests& get_eviction_requests() {
  // Never destroyed, since a process may exit while the evictor's thread waits on `changed`.
  static EvictionRequests* const kRequests = new EvictionRequests();
  return *kRequests;
}

// Returns whether there is room for `byte_count`, or nothing after kEvictionTimeout.
std::optional<bool> request_eviction(uint64_t byte_count) {
  EvictionRequests& requests = get_eviction_requests();
  std::unique_lock lock(requests.mutex);
  requests.requested_bytes = std::max(requests.requested_bytes, byte_count);
  requests.changed.notify_all();
  const uint64_t started_count = requests.started_count;
  const uint64_t success_count = requests.success_count;
  const auto has_result = [&] { return requests.server == nullptr || requests.finished_count > started_count; };
  if (!requests.changed.wait_for(lock, kEvictionTimeout, has_result)) return std::nullopt;
  return requests.success_count > success_count;
}

}  // namespace

BackgroundEvictor::BackgroundEvictor(MemoryBudget& budget) : budget_(UINT64_MAX, &budget, MemoryUse::kCache) {
  EvictionRequests& requests = get_eviction_requests();
  {
    const std::scoped_lock lock(requests.mutex);
    if (get_resident_limit_bytes() == 0 || requests.server != nullptr) return;
    requests.server = this;
  }
  try {
    thread_ = std::thread([this] { serve_requests(); });
  } catch (const std::exception&) {
    const std::scoped_lock lock(requests.mutex);
    requests.server = nullptr;  // The caches then yield only to reservations.
  }
}

BackgroundEvictor::~BackgroundEvictor() {
  if (!thread_.joinable()) return;
  EvictionRequests& requests = get_eviction_requests();
  {
    const std::scoped_lock lock(requests.mutex);
    requests.server = nullptr;
    requests.changed.notify_all();
  }
  thread_.join();
}

void BackgroundEvictor::serve_requests() {
  EvictionRequests& requests = get_eviction_requests();
  std::unique_lock lock(requests.mutex);
  while (true) {
    requests.changed.wait(lock, [&] { return requests.server != this || requests.requested_bytes > 0; });
    if (requests.server != this) return;
    const uint64_t byte_count = std::exchange(requests.requested_bytes, 0);
    ++requests.started_count;
    lock.unlock();
    bool has_room = true;
    try {
      // A reservation checks the resident limit, and evicts caches until it fits.
      budget_.reserve_bytes(byte_count);
      budget_.release_bytes(byte_count);
    } catch (const std::exception&) {
      has_room = false;
    }
    lock.lock();
    requests.success_count += has_room ? 1 : 0;
    ++requests.finished_count;
    requests.changed.notify_all();
  }
}

bool BackgroundEvictor::evict_for_allocation(uint64_t byte_count, const LimitExceeded& shortage) {
  byte_count = std::max(byte_count, kMinEvictionRequestBytes);
  for (int timeout_count = 0; timeout_count < kMaxEvictionTimeoutCount; ++timeout_count) {
    const std::optional<bool> has_room = request_eviction(byte_count);
    if (has_room.value_or(shortage.required <= shortage.limit + shortage.limit / kEvictionMarginDivisor)) return true;
    if (has_room) break;
  }
  // The eviction may have served a larger request of another thread, or have failed at the budget's limit.
  try {
    check_resident_memory(byte_count);
    return true;
  } catch (const LimitExceeded&) {
    return false;
  }
}

}  // namespace paulimesh
