#pragma once

#include <cstdint>
#include <thread>

#include "base/memory_budget.h"

namespace paulimesh {

// Makes all caches under a budget yield to the allocations that no budget counts. Their evictors lock mutexes, which a
// thread in operator new may hold, so they run on this object's thread. Only the first instance of a process with a
// resident limit has an effect.
class BackgroundEvictor {
 public:
  explicit BackgroundEvictor(MemoryBudget& budget);
  ~BackgroundEvictor();
  BackgroundEvictor(const BackgroundEvictor&) = delete;
  BackgroundEvictor& operator=(const BackgroundEvictor&) = delete;

  // After check_resident_memory has thrown `shortage`, evicts caches until the process can touch `byte_count` more
  // bytes, and returns whether it can. While an eviction is blocked, possibly by the caller, the limit may be exceeded
  // by a tenth. operator new may call it.
  static bool evict_for_allocation(uint64_t byte_count, const LimitExceeded& shortage);

 private:
  void serve_requests();

  MemoryBudget budget_;
  std::thread thread_;
};

}  // namespace paulimesh
