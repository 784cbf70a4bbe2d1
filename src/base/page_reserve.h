#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "base/mapped_region.h"

namespace paulimesh {

// Takes the page faults of the process's expected growth in advance, on threads with the lowest priority.
//
// A virtual machine returns free pages to its host, and the next access to them is 40 times slower than a page fault of
// the guest. The guest's kernel allocates the most recently freed pages first. So the reserve frees its own pages just
// before the process allocates, whichever allocator that uses; see journal/page-reserve.md.
//
// No budget counts the reserved pages. check_resident_memory releases them when the process reaches its limit.
// Thread-safe.
class PageReserve {
 public:
  // Each thread reserves an equal part of at most `capacity_bytes`. Only the first of several simultaneous instances
  // reserves pages. Throws std::bad_alloc or std::system_error.
  PageReserve(uint64_t capacity_bytes, uint32_t thread_count);
  PageReserve(const PageReserve&) = delete;
  PageReserve& operator=(const PageReserve&) = delete;
  ~PageReserve();

  // The resident size without the reserve is expected to grow by `byte_count` from now on.
  void set_expected_growth(uint64_t byte_count);
  [[nodiscard]] uint64_t get_reserved_bytes() const;

  // Frees reserved pages for `byte_count` new bytes, as far as the resident size would exceed the expected one.
  static void release_for_allocation(uint64_t resident_bytes, uint64_t byte_count);
  // Frees all reserved pages. The present instance then reserves no more.
  static void close_current();

 private:
  // The pages of one thread.
  struct PageStack {
    MappedRegion region;
    uint64_t resident_bytes = 0;
  };

  void fill_stack(PageStack& stack, const std::stop_token& stop_token);
  // These three require the mutex that all instances share.
  [[nodiscard]] uint64_t sum_stack_bytes() const;
  void release_bytes(uint64_t byte_count);
  void close_reserve();

  uint64_t stack_capacity_bytes_;
  std::deque<PageStack> stacks_;
  uint64_t expected_resident_bytes_ = 0;
  std::chrono::steady_clock::time_point next_fill_time_;
  std::condition_variable_any stopped_;
  std::vector<std::jthread> threads_;
};

}  // namespace paulimesh
