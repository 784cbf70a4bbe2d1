#include "engine/orbits/wide_hash_kernels.h"

#include "engine/state/engine_options.h"

namespace paulimesh {

const WideHashKernels& select_wide_hash_kernels() {
  static const WideHashKernels kernels = [] {
    const InstructionSet instruction_set = detect_instruction_set();
    if (instruction_set == InstructionSet::kAvx512) return avx512::get_wide_hash_kernels();
    return instruction_set == InstructionSet::kAvx2 ? avx2::get_wide_hash_kernels() : baseline::get_wide_hash_kernels();
  }();
  return kernels;
}

}  // namespace paulimesh
