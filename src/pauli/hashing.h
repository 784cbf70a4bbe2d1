#pragma once

#include <cstdint>

namespace paulimesh {

// Combines `value` into `hash`, for the compiler's in-memory tables.
inline uint64_t mix_hash(uint64_t hash, uint64_t value) {
  const __uint128_t product = static_cast<__uint128_t>(hash ^ value ^ 0x632be59bd9b4e019) * 0x9e3779b97f4a7c15;
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

}  // namespace paulimesh
