#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <list>

namespace paulimesh {

uint64_t read_resident_bytes();

// Keeps the process's resident memory below `limit_bytes`, also where no budget counts it: the allocator retains at
// most a sixteenth of the limit, and check_resident_memory enforces the limit. Call it before starting threads.
void limit_resident_memory(uint64_t limit_bytes, uint32_t thread_count);
// While set, the allocator keeps the empty heaps of its threads' arenas until it is trimmed. It has no effect under a
// limit below 1 GiB for each arena.
void set_heap_retention(bool retains_heaps);
// Returns 0 if there is no limit.
uint64_t get_resident_limit_bytes();
// From now on, check_resident_memory adds `byte_count` to the limit. Thread-safe.
void set_resident_limit_extension(uint64_t byte_count);

// While `*may_use_margin` is true, the calling thread may exceed the limit by a tenth. The limit is the whole
// process's, so this makes the other threads fail first. The flag may be null, and must outlive the thread's checks.
void set_resident_margin_flag(const std::atomic<bool>* may_use_margin);
const std::atomic<bool>* get_resident_margin_flag();

// While an instance exists, check_resident_memory evicts a cache instead of failing. So the cache also yields to the
// allocations that no budget counts, such as those of a save.
class ResidentEvictor {
 public:
  // Tries to free at least `byte_count` bytes, and returns whether it has freed any. Any thread may call it from
  // operator new, so it must neither allocate nor lock a mutex.
  using Callback = std::function<bool(uint64_t byte_count)>;

  explicit ResidentEvictor(Callback evict_bytes);
  ResidentEvictor(const ResidentEvictor&) = delete;
  ResidentEvictor& operator=(const ResidentEvictor&) = delete;
  ~ResidentEvictor();

 private:
  std::list<Callback>::iterator position_;
};

// Throws LimitExceeded if the process cannot touch `byte_count` more bytes, even after the allocator, the PageReserve
// and all PagePools have returned their free pages, and all ResidentEvictors their caches. It reads the resident size
// once per MiB that is passed to it. Thread-safe.
// Returns false if so little is free after trimming the heap that another trim, which interrupts all threads, is near.
bool check_resident_memory(uint64_t byte_count);

}  // namespace paulimesh
