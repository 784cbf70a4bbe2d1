#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "engine/kernels/kernels.h"
#include "engine/streaming/stream_workspace.h"

namespace paulimesh {

struct StreamedTerm {
  ModeBits key;
  std::array<double, kMaxColumnCount> columns;
};

// The inner loops of streamed rounds, compiled from one source for each instruction set, column count and key width.
// All give the same bits.
class StreamKernels {
 public:
  virtual ~StreamKernels() = default;

  // Moves the terms of `blocks` to the buckets of `target`.
  virtual void distribute_blocks(std::span<const TermId> blocks, const ModeOrder& order, const BucketFunction& target,
                                 StreamWorkspace& stream, Workspace& workspace) const = 0;
  // Writes 1 to kUnitSize terms to the buckets of `target`.
  virtual void distribute_terms(std::span<const StreamedTerm> terms, const BucketFunction& target,
                                StreamWorkspace& stream) const = 0;
  // Applies `pass` to the bucket in StreamWorkspace::chunks, which has no crossing gates.
  virtual void stream_bucket(const RoundContext& context, const StreamedPass& pass, uint32_t batch_count,
                             StreamWorkspace& stream, Workspace& workspace) const = 0;
  // Runs `phases` of BucketPipeline. Phase 0 reads the bucket in StreamWorkspace::chunks.
  virtual void run_bucket_phases(const RoundContext& context, const StreamedPass& pass,
                                 std::span<SuspendedBatch> batches, PhaseRange phases, uint32_t crossing_count,
                                 StreamWorkspace& stream, Workspace& workspace) const = 0;
};

// `word_count` is a result of ModeOrder::get_word_count.
std::unique_ptr<StreamKernels> make_stream_kernels(InstructionSet instruction_set, ColumnLayout layout,
                                                   uint32_t word_count);

namespace baseline {
std::unique_ptr<StreamKernels> make_stream_kernels(ColumnLayout layout, uint32_t word_count);
}
namespace avx2 {
std::unique_ptr<StreamKernels> make_stream_kernels(ColumnLayout layout, uint32_t word_count);
}
namespace avx512 {
std::unique_ptr<StreamKernels> make_stream_kernels(ColumnLayout layout, uint32_t word_count);
}

}  // namespace paulimesh
