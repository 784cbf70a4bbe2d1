#pragma once

#include <bit>
#include <cstdint>
#include <string_view>
#include <type_traits>

namespace paulimesh {

// Frames and files contain structures in their memory layout.
static_assert(std::endian::native == std::endian::little);

// Returns the 64-bit XXH3 hash.
uint64_t compute_checksum(std::string_view bytes, uint64_t seed = 0);

template <typename Value>
requires std::has_unique_object_representations_v<Value> std::string_view get_object_bytes(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

}  // namespace paulimesh
