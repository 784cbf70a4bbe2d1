#include "base/heap_meter.h"

#include <malloc.h>

#include <cstdlib>
#include <exception>
#include <optional>

#include "base/address_space.h"
#include "base/background_evictor.h"
#include "base/resident_memory.h"

namespace paulimesh {
namespace {

constexpr int64_t kReservationStepBytes = 256 << 10;
constexpr int64_t kChunkHeaderBytes = 8;
constexpr size_t kMinFailingBytes = 1 << 10;
constexpr size_t kMaxReserveAllocationBytes = 16 << 10;  // Below the size of a stripe.
constexpr uint32_t kAllocationsPerInterruptionCheck = 4096;

struct HeapMeter {
  Reservation& reservation;
  int64_t used_bytes;
  const std::function<void()>& check_interruption;
  uint32_t allocation_count = 0;
  std::exception_ptr interruption{};
  int exception_count = std::uncaught_exceptions();
  std::optional<HeapLimitExceeded> failure{};
};

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables): operator new has no other input.
thread_local HeapMeter* active_meter = nullptr;
thread_local bool checks_resident_memory = false;
thread_local uint64_t unchecked_bytes = 0;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

bool fits_resident_limit(size_t byte_count) {
  unchecked_bytes += byte_count;
  if (unchecked_bytes < kReservationStepBytes || byte_count < kMinFailingBytes || std::uncaught_exceptions() > 0) {
    return true;
  }
  unchecked_bytes = 0;
  const uint64_t checked_bytes = std::max<uint64_t>(byte_count, kReservationStepBytes);
  try {
    check_resident_memory(checked_bytes);
  } catch (const LimitExceeded& shortage) {
    if (!BackgroundEvictor::evict_for_allocation(checked_bytes, shortage)) return false;
  }
  return true;
}

// Returns false if the budget has no room for `byte_count` more.
bool reserve_allocation(HeapMeter& meter, size_t byte_count) {
  const uint64_t required_bytes = std::max<int64_t>(meter.used_bytes, 0) + std::min<uint64_t>(byte_count, INT64_MAX);
  const uint64_t reserved_bytes = meter.reservation.get_bytes();
  if (required_bytes <= reserved_bytes && required_bytes + 2 * kReservationStepBytes >= reserved_bytes) return true;
  // An exception from a destructor during unwinding would end the process.
  if (std::uncaught_exceptions() > meter.exception_count) return true;
  active_meter = nullptr;
  bool is_reserved = true;
  try {
    meter.reservation.set_bytes(required_bytes + kReservationStepBytes);
  } catch (const LimitExceeded& error) {
    meter.failure.emplace(error, required_bytes);
    is_reserved = false;
  }
  active_meter = &meter;
  return is_reserved;
}

bool is_interrupted(HeapMeter& meter) {
  if (!meter.check_interruption || ++meter.allocation_count % kAllocationsPerInterruptionCheck != 0 ||
      std::uncaught_exceptions() > meter.exception_count) {
    return false;
  }
  active_meter = nullptr;
  try {
    meter.check_interruption();
  } catch (...) {
    meter.interruption = std::current_exception();
  }
  active_meter = &meter;
  return meter.interruption != nullptr;
}

int64_t get_chunk_bytes(void* pointer) { return static_cast<int64_t>(malloc_usable_size(pointer)) + kChunkHeaderBytes; }

// NOLINTBEGIN(cppcoreguidelines-no-malloc)
void* allocate_bytes(size_t byte_count) noexcept {
  HeapMeter* meter = active_meter;
  if (meter != nullptr && (is_interrupted(*meter) || !reserve_allocation(*meter, byte_count))) return nullptr;
  if (checks_resident_memory && !fits_resident_limit(byte_count)) return nullptr;
  void* pointer = std::malloc(std::max<size_t>(byte_count, 1));
  // A run or a parse handles a failed allocation, and must leave the reserve to the threads that cannot.
  const bool is_failure_handled = (meter != nullptr || checks_resident_memory) && byte_count >= kMinFailingBytes;
  while (pointer == nullptr && !is_failure_handled && byte_count <= kMaxReserveAllocationBytes &&
         release_address_space_reserve()) {
    pointer = std::malloc(std::max<size_t>(byte_count, 1));
  }
  if (meter != nullptr && pointer != nullptr) meter->used_bytes += get_chunk_bytes(pointer);
  return pointer;
}

void free_bytes(void* pointer) noexcept {
  if (active_meter != nullptr && pointer != nullptr) active_meter->used_bytes -= get_chunk_bytes(pointer);
  std::free(pointer);
}
// NOLINTEND(cppcoreguidelines-no-malloc)

void* allocate_or_throw(size_t byte_count) {
  void* pointer = allocate_bytes(byte_count);
  if (pointer == nullptr) throw std::bad_alloc();
  return pointer;
}

}  // namespace

ResidentCheckScope::ResidentCheckScope() : was_checking_(std::exchange(checks_resident_memory, true)) {}

ResidentCheckScope::~ResidentCheckScope() { checks_resident_memory = was_checking_; }

HeapCharge::HeapCharge(uint64_t byte_count) : byte_count_(static_cast<int64_t>(byte_count)) {
  if (active_meter == nullptr) return;
  if (!reserve_allocation(*active_meter, byte_count)) throw std::bad_alloc();
  active_meter->used_bytes += byte_count_;
}

HeapCharge::~HeapCharge() {
  if (active_meter != nullptr) active_meter->used_bytes -= byte_count_;
}

UnmeteredScope::UnmeteredScope() : suspended_meter_(std::exchange(active_meter, nullptr)) {}

UnmeteredScope::~UnmeteredScope() { active_meter = static_cast<HeapMeter*>(suspended_meter_); }

void run_with_heap_meter(Reservation& reservation, const std::function<void()>& action,
                         const std::function<void()>& check_interruption) {
  const uint64_t initial_bytes = reservation.get_bytes();
  HeapMeter meter{reservation, static_cast<int64_t>(initial_bytes), check_interruption};
  HeapMeter* outer_meter = std::exchange(active_meter, &meter);
  try {
    action();
  } catch (...) {
    active_meter = outer_meter;
    reservation.set_bytes(std::min(initial_bytes, reservation.get_bytes()));
    // A library may have turned the failed allocation into an error of its own.
    if (meter.interruption) std::rethrow_exception(meter.interruption);
    if (meter.failure) throw HeapLimitExceeded(*meter.failure);
    throw;
  }
  active_meter = outer_meter;
  reservation.set_bytes(std::min<uint64_t>(std::max<int64_t>(meter.used_bytes, 0), reservation.get_bytes()));
}

}  // namespace paulimesh

// Every variant is replaced, since a sanitizer's own would not match the others.
void* operator new(size_t byte_count) { return paulimesh::allocate_or_throw(byte_count); }
void* operator new[](size_t byte_count) { return paulimesh::allocate_or_throw(byte_count); }
void* operator new(size_t byte_count, const std::nothrow_t& /*tag*/) noexcept {
  return paulimesh::allocate_bytes(byte_count);
}
void* operator new[](size_t byte_count, const std::nothrow_t& /*tag*/) noexcept {
  return paulimesh::allocate_bytes(byte_count);
}
void operator delete(void* pointer) noexcept { paulimesh::free_bytes(pointer); }
void operator delete[](void* pointer) noexcept { paulimesh::free_bytes(pointer); }
void operator delete(void* pointer, size_t /*byte_count*/) noexcept { paulimesh::free_bytes(pointer); }
void operator delete[](void* pointer, size_t /*byte_count*/) noexcept { paulimesh::free_bytes(pointer); }
void operator delete(void* pointer, const std::nothrow_t& /*tag*/) noexcept { paulimesh::free_bytes(pointer); }
void operator delete[](void* pointer, const std::nothrow_t& /*tag*/) noexcept { paulimesh::free_bytes(pointer); }
