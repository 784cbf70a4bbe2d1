#pragma once

#include <cstdint>
#include <span>
#include <utility>

namespace paulimesh {

// Two indices, of which the first is the lower one.
using Comparator = std::pair<uint8_t, uint8_t>;
inline constexpr size_t kMaxSortingNetworkSize = 32;

// Returns Batcher's merge exchange network for `size` elements.
std::span<const Comparator> get_sorting_network(size_t size);

}  // namespace paulimesh
