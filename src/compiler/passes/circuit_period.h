#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "circuit/model/job.h"

namespace paulimesh {

// Returns the shortest circuit that gives the gates of `circuit` if it is repeated at least twice, with that number as
// its `repeat`. `circuit` has no layers.
std::optional<Circuit> find_repeated_gates(const Circuit& circuit);

// Items `first` to `first + length x count` of a sequence are `count` copies of one period.
struct PeriodicRange {
  size_t first = 0;
  size_t length = 0;
  size_t count = 0;
};

// Returns a range of at least two short periods that covers at least half of `hashes`, with the shortest such period.
std::optional<PeriodicRange> find_periodic_range(std::span<const uint64_t> hashes);

}  // namespace paulimesh
