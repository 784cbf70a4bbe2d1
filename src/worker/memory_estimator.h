#pragma once

#include <cstdint>
#include <optional>

#include "forecast/forecast_tracker.h"

namespace paulimesh {

// One member's memory at a step boundary, without caches.
struct MemberMemory {
  uint64_t required_bytes = 0;
  uint64_t transient_bytes = 0;  // What the last step needed only while it ran.
  uint64_t term_count = 0;       // The stored terms on this member.
  double share = 1;              // Its planned fraction of all terms.
  uint64_t peak_term_count = 0;  // The most stored terms of all members so far.
};

MemoryEstimate estimate_member_memory(const MemberMemory& member, const RemainingCost& cost,
                                      const std::optional<RunForecast>& forecast);

}  // namespace paulimesh
