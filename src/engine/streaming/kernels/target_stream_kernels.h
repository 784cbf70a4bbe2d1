#pragma once

// Compiles the kernels of streamed rounds, in the way that target_kernels.h describes.
#include "engine/kernels/shared_headers.h"
#include "engine/streaming/kernels/stream_kernels.h"

PAULIMESH_BEGIN_TARGET(PAULIMESH_TARGET_FEATURES)

#include "engine/streaming/kernels/stream_kernel.h"

namespace paulimesh::PAULIMESH_TARGET {

template <ColumnLayout kLayout, uint32_t kWordCount>
class TargetStreamKernels final : public StreamKernels {
 public:
  void distribute_blocks(std::span<const TermId> blocks, const ModeOrder& order, const BucketFunction& target,
                         StreamWorkspace& stream, Workspace& workspace) const override {
    StreamOutput<kLayout, kWordCount> output(target, stream);
    for (const TermId block : blocks) output.write_block(block, order, workspace.modes);
  }

  void distribute_terms(std::span<const StreamedTerm> terms, const BucketFunction& target,
                        StreamWorkspace& stream) const override {
    StreamOutput<kLayout, kWordCount>(target, stream).write_term_list(terms);
  }

  void stream_bucket(const RoundContext& context, const StreamedPass& pass, uint32_t batch_count,
                     StreamWorkspace& stream, Workspace& workspace) const override {
    StreamKernel<kLayout, kWordCount>(context, pass, stream, workspace).stream_bucket(batch_count);
  }

  void run_bucket_phases(const RoundContext& context, const StreamedPass& pass, std::span<SuspendedBatch> batches,
                         PhaseRange phases, uint32_t crossing_count, StreamWorkspace& stream,
                         Workspace& workspace) const override {
    StreamKernel<kLayout, kWordCount>(context, pass, stream, workspace).run_phases(batches, phases, crossing_count);
  }
};

}  // namespace paulimesh::PAULIMESH_TARGET

PAULIMESH_END_TARGET()

namespace paulimesh::PAULIMESH_TARGET {

template <uint32_t kWordCount>
std::unique_ptr<StreamKernels> make_layout_kernels(ColumnLayout layout) {
  if (layout.has_gradient) return std::make_unique<TargetStreamKernels<kGradientLayout, kWordCount>>();
  return std::make_unique<TargetStreamKernels<kValueLayout, kWordCount>>();
}

// NOLINTNEXTLINE(misc-definitions-in-headers): each target's source file includes this header once.
std::unique_ptr<StreamKernels> make_stream_kernels(ColumnLayout layout, uint32_t word_count) {
  if (word_count == 2) return make_layout_kernels<2>(layout);
  if (word_count == kMaxShortKeyWordCount) return make_layout_kernels<kMaxShortKeyWordCount>(layout);
  return make_layout_kernels<kMaxStreamedWordCount>(layout);
}

}  // namespace paulimesh::PAULIMESH_TARGET
