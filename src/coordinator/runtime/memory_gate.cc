#include "coordinator/runtime/memory_gate.h"

#include <malloc.h>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "coordinator/state/request_error.h"
#include "engine/support/heap_meter.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kAdmissionTimeout{30};

uint64_t run_with_heap_limit(uint64_t limit_bytes, const std::function<void()>& action) {
  MemoryBudget budget(limit_bytes);
  Reservation reservation(budget);
  run_with_heap_meter(reservation, action);
  return reservation.get_bytes();
}

}  // namespace

MemoryGate::Ticket MemoryGate::acquire_ticket(uint64_t byte_count) {
  std::unique_lock lock(mutex_);
  if (!released_.wait_for(lock, kAdmissionTimeout, [&] { return byte_count <= free_bytes_ || !has_oversize_task_; })) {
    throw RequestError(RequestErrorKind::kUnavailable,
                       fmt::format("the coordinator is {} up to its memory limit", activity_));
  }
  const bool is_oversize = byte_count > free_bytes_;
  has_oversize_task_ |= is_oversize;
  free_bytes_ -= is_oversize ? 0 : byte_count;
  lock.unlock();
  return {this, [=, this](void* /*gate*/) {
            // The next oversize task may run on a thread with another arena.
            if (byte_count == kOversizeBytes) malloc_trim(0);
            const std::scoped_lock release_lock(mutex_);
            has_oversize_task_ &= !is_oversize;
            free_bytes_ += is_oversize ? 0 : byte_count;
            released_.notify_all();
          }};
}

MemoryGate::Ticket MemoryGate::run_limited(uint64_t usual_bytes, uint64_t max_bytes,
                                           const std::function<void()>& action, uint64_t& retained_bytes) {
  try {
    Ticket ticket = acquire_ticket(usual_bytes);
    retained_bytes = run_with_heap_limit(std::min(usual_bytes, max_bytes), action);
    return ticket;
  } catch (const HeapLimitExceeded&) {
    Ticket ticket = acquire_ticket(kOversizeBytes);
    try {
      retained_bytes = run_with_heap_limit(max_bytes, action);
    } catch (const HeapLimitExceeded&) {
      throw InvalidInput(fmt::format("the job needs more than the {} bytes of memory that a coordinator has for {}",
                                     max_bytes, activity_));
    }
    return ticket;
  }
}

}  // namespace paulimesh
