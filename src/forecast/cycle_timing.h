#pragma once

#include <cstdint>

namespace paulimesh {

// Where a step lies in a run whose cost repeats, as under a term budget.
struct CycleTiming {
  uint64_t step_count = 1;  // Of a cycle.
  bool ends_cycle = false;
  double remaining_cycle_count = 0;  // In units of the present cycle's cost.
};

}  // namespace paulimesh
