#pragma once

#include "engine/memory_budget.h"

namespace paulimesh {

// Charges a budget for the lifetime of this object. Throws LimitExceeded.
class MemoryReservation {
 public:
  MemoryReservation(MemoryBudget& budget, uint64_t byte_count) : budget_(budget), byte_count_(byte_count) {
    budget_.reserve_bytes(byte_count_);
  }
  ~MemoryReservation() { budget_.release_bytes(byte_count_); }
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;

 private:
  MemoryBudget& budget_;
  uint64_t byte_count_;
};

}  // namespace paulimesh
