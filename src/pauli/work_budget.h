#pragma once

#include <cstddef>
#include <cstdint>

namespace paulimesh {

// Bounds a search by a count of elementary operations, so that its result is the same on every machine.
class WorkBudget {
 public:
  explicit WorkBudget(size_t operation_count) : remaining_count_(static_cast<int64_t>(operation_count)) {}

  void charge_operations(size_t operation_count) { remaining_count_ -= static_cast<int64_t>(operation_count); }
  [[nodiscard]] bool is_exhausted() const { return remaining_count_ < 0; }

 private:
  int64_t remaining_count_;
};

}  // namespace paulimesh
