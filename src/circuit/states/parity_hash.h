#pragma once

#include <cstdint>

namespace paulimesh {

// Returns the contribution of one condition to PreparedState::get_parities. Each condition enters one parity, so that
// the engine adds few modes for each; nearby conditions enter different ones.
inline uint64_t get_parity_mask(uint64_t condition_index) {
  return uint64_t{1} << ((condition_index + 23 * (condition_index / 64)) % 64);
}

}  // namespace paulimesh
