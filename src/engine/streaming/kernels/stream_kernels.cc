#include "engine/streaming/kernels/stream_kernels.h"

#include <algorithm>

namespace paulimesh {

std::unique_ptr<StreamKernels> make_stream_kernels(InstructionSet instruction_set, ColumnLayout layout,
                                                   uint32_t word_count) {
  switch (std::min(instruction_set, detect_instruction_set())) {
    case InstructionSet::kAvx512:
      return avx512::make_stream_kernels(layout, word_count);
    case InstructionSet::kAvx2:
      return avx2::make_stream_kernels(layout, word_count);
    default:
      return baseline::make_stream_kernels(layout, word_count);
  }
}

}  // namespace paulimesh
