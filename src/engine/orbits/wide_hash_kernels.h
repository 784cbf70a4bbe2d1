#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "pauli/basis.h"

namespace paulimesh {

// The passes of ImageHashes over the hashes of a large group, in the widest vectors of an instruction set. All arrays
// have `length` hashes, which is a multiple of kBlockLength. All instruction sets give the same results.
struct WideHashKernels {
  static constexpr uint32_t kBlockLength = 64;

  // Stores the exclusive or, or the sum, of `initial` (null for zeros) and the `rows` of `modes`.
  using Combination = void (*)(const void* rows, uint32_t length, std::span<const Mode> modes, const void* initial,
                               void* hashes);
  Combination xor_rows;
  Combination add_rows;
  // Returns the first index of the least of `hashes` xor `factor` (null for zeros), and the number of its indices below
  // `element_count`. Stores those in `elements`, unless that is null.
  std::pair<uint16_t, uint32_t> (*find_least)(const void* hashes, const void* factor, uint32_t length,
                                              uint32_t element_count, uint16_t* elements);
  // Of the unsigned hashes, modulo 2^32.
  uint32_t (*sum_squares)(const void* hashes, uint32_t length);
};

namespace baseline {
WideHashKernels get_wide_hash_kernels();
}
namespace avx2 {
WideHashKernels get_wide_hash_kernels();
}
namespace avx512 {
WideHashKernels get_wide_hash_kernels();
}

// Returns those of detect_instruction_set. They are defined in engine/kernels, beside the other code of each target.
const WideHashKernels& select_wide_hash_kernels();

}  // namespace paulimesh
