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

// While it exists, this thread's operator new applies check_resident_memory, and throws std::bad_alloc if that fails.
// It bounds the memory that no budget counts. An allocation below 1 KiB, as a destructor may make, never fails.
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
