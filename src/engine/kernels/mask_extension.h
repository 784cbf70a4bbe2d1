#pragma once

#include <cstdint>

namespace paulimesh {

// Zero-extends the result of an AVX-512 comparison. GCC 12 fuses the two operations, and may then spill only the bytes
// of `mask` and reload 8. The assembly keeps them separate.
template <typename Mask>
__attribute__((always_inline)) inline uint64_t extend_mask(Mask mask) {
  asm("" : "+k"(mask));
  return mask;
}

}  // namespace paulimesh
