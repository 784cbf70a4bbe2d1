#pragma once

#include <atomic>
#include <cstddef>
#include <map>
#include <mutex>
#include <thread>

#include "base/mapped_region.h"
#include "base/thread_pool.h"

namespace paulimesh {

// Keeps the pages of freed MappedRegions for later ones. A virtual machine returns free pages to its host, and touching
// them again can stall it for seconds, which all workers of a run then wait for; see journal/page-pool.md.
//
// No budget counts the kept pages. check_resident_memory releases them when the process reaches its limit.
class PagePool {
 public:
  // While it exists, the dense MappedRegions of this thread take their pages from `pool`, unless that is null. They
  // must not be created within a task of the pool's threads, nor outlive the pool.
  class Scope {
   public:
    explicit Scope(PagePool* pool);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    PagePool* outer_pool_;
  };

  // A background thread touches the first `expected_bytes`. `threads` zero the reused pages, and must outlive the pool.
  // Throws std::bad_alloc or std::system_error.
  PagePool(size_t capacity_bytes, size_t expected_bytes, ThreadPool& threads);
  PagePool(const PagePool&) = delete;
  PagePool& operator=(const PagePool&) = delete;
  ~PagePool();

  // Returns the pool of this thread's innermost Scope, or null.
  static PagePool* get_current();
  // Returns the free pages of all pools to the system. Those pools then serve no further request. Thread-safe.
  static void close_all();

  // Returns zero-filled memory, or null if the pool has no room.
  [[nodiscard]] std::byte* allocate_bytes(size_t byte_count);
  // The arguments are those of allocate_bytes. Thread-safe.
  void free_bytes(std::byte* address, size_t byte_count);

 private:
  void touch_pages(size_t byte_count) const;
  // Requires `mutex_`.
  void discard_range(size_t offset, size_t byte_count) const;

  MappedRegion region_;
  ThreadPool& threads_;
  std::mutex mutex_;                      // Guards the next two, and changes of `is_closed_`.
  std::map<size_t, size_t> free_ranges_;  // From offsets to sizes. No two are adjacent.
  size_t used_end_ = 0;                   // The later bytes are 0.
  std::atomic<bool> is_closed_ = false;
  std::thread touching_thread_;
};

}  // namespace paulimesh
