#pragma once

#include <functional>

#include "base/buffer.h"

namespace paulimesh {

// `heap_bytes` is what the metered action itself had allocated and requested; `required` includes other users.
class HeapLimitExceeded : public LimitExceeded {
 public:
  HeapLimitExceeded(const LimitExceeded& cause, uint64_t required_heap_bytes)
      : LimitExceeded(cause), heap_bytes(required_heap_bytes) {}
  uint64_t heap_bytes;
};

// Runs `action`, and adds what this thread allocates with operator new meanwhile to `reservation`, before each
// allocation. On return the reservation has grown by the bytes that are still allocated. Throws HeapLimitExceeded.
// The allocation that exceeds the budget throws std::bad_alloc, so `action` must not allocate in a destructor, as a
// nlohmann::json container does. Over-aligned allocations, such as those of Buffer, are not counted.
// Every few thousand allocations call `check_interruption`, if it is set. Its exception ends `action` in the same way,
// and is then rethrown.
void run_with_heap_meter(Reservation& reservation, const std::function<void()>& action,
                         const std::function<void()>& check_interruption = nullptr);

// These two serve blocks of which only a known part is ever written: charge that part, and allocate and free the blocks
// within an UnmeteredScope. Both objects must end under the heap meter under which they began.
class HeapCharge {
 public:
  // Adds `byte_count` to this thread's heap meter, if it has one. Throws std::bad_alloc, as an allocation would.
  explicit HeapCharge(uint64_t byte_count);
  ~HeapCharge();
  HeapCharge(const HeapCharge&) = delete;
  HeapCharge& operator=(const HeapCharge&) = delete;

 private:
  int64_t byte_count_;
};

class UnmeteredScope {
 public:
  UnmeteredScope();
  ~UnmeteredScope();
  UnmeteredScope(const UnmeteredScope&) = delete;
  UnmeteredScope& operator=(const UnmeteredScope&) = delete;

 private:
  void* suspended_meter_;
};

// While it exists, this thread's operator new applies check_resident_memory, and throws std::bad_alloc if that fails
// even after the BackgroundEvictor has evicted the caches. It bounds the memory that no budget counts. An allocation
// below 1 KiB, as a destructor may make, never fails.
class ResidentCheckScope {
 public:
  ResidentCheckScope();
  ~ResidentCheckScope();
  ResidentCheckScope(const ResidentCheckScope&) = delete;
  ResidentCheckScope& operator=(const ResidentCheckScope&) = delete;

 private:
  bool was_checking_;
};

}  // namespace paulimesh
