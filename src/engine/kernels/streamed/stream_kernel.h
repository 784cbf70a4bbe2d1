#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <optional>
#include <span>

#include "engine/kernels/streamed/batch_scaler.h"
#include "engine/kernels/streamed/crossing_kernel.h"
#include "engine/kernels/streamed/member_kernel.h"
#include "engine/kernels/streamed/request_server.h"
#include "engine/kernels/streamed/stream_output.h"

namespace paulimesh::PAULIMESH_TARGET {

// Applies a StreamedPass to one bucket; see StreamKernels.
template <ColumnLayout kLayout, uint32_t kWordCount>
class StreamKernel {
  static constexpr uint32_t kColumnCount = kLayout.get_column_count();

 public:
  StreamKernel(const RoundContext& context, const StreamedPass& pass, StreamWorkspace& stream, Workspace& workspace)
      : components_(context, pass, stream, workspace),
        scaler_(context, pass, stream, workspace),
        output_(pass.target, stream),
        table_(pass, stream.batch),
        context_(context),
        pass_(pass),
        stream_(stream),
        workspace_(workspace) {
    if (pass.frames != nullptr) members_.emplace(pass, stream);
  }

  void stream_bucket(uint32_t batch_count) {
    sort_records(batch_count);
    for (uint32_t batch = 0; batch < batch_count; ++batch) {
      if (get_records(batch).empty()) continue;
      load_batch(batch);
      components_.rotate_batch();
      write_batch();
    }
    release_chunks();
  }

  void run_phase(std::span<SuspendedBatch> batches, uint32_t phase, uint32_t crossing_count) {
    StreamedCrossingKernel<kLayout, kWordCount> crossing(components_, context_, pass_, stream_, workspace_);
    if (phase % 2 == 1) return serve_batches(crossing, batches, phase / 2);
    const bool is_last_phase = phase == 2 * crossing_count;
    if (phase == 0) sort_records(static_cast<uint32_t>(batches.size()));
    for (SuspendedBatch& batch : batches) {
      if (phase != 0 && !is_last_phase && !batch.has_active_terms()) continue;
      crossing.resume_batch(batch);
      if (phase == 0) {
        load_batch(&batch - batches.data());
        crossing.start_batch();
      } else {
        crossing.continue_batch(batch);
      }
      if (is_last_phase) {
        crossing.finish_batch();
        write_batch();
      } else {
        crossing.send_requests(batch);
      }
      crossing.suspend_batch(batch);
      if (is_last_phase) batch = SuspendedBatch(batch.id, context_.table.get_budget());
    }
    if (phase == 0) release_chunks();
  }

 private:
  static constexpr size_t kChunkPrefetchDistance = 4;

  void serve_batches(StreamedCrossingKernel<kLayout, kWordCount>& crossing, std::span<SuspendedBatch> batches,
                     uint32_t crossing_index) {
    RequestServer<kLayout, kWordCount> server(components_.get_tester(), members_ ? &*members_ : nullptr, context_,
                                              pass_, stream_, workspace_);
    for (SuspendedBatch& batch : batches) {
      if (batch.inputs.empty()) continue;
      crossing.resume_batch(batch);
      server.serve_requests(batch, crossing_index);
      batch.activated_count = crossing.push_active_terms(batch);
      crossing.suspend_batch(batch);
    }
  }

  [[nodiscard]] std::span<RecordReference> get_records(size_t batch) const {
    RecordReference* records = stream_.sorted_records.data();
    return {records + stream_.batch_offsets[batch], records + stream_.batch_offsets[batch + 1]};
  }

  void load_batch(size_t batch) {
    stream_.upcoming_records = get_records(batch + 1);
    members_ ? members_->load_members(get_records(batch)) : table_.load_records(get_records(batch));
  }

  void release_chunks() {
    for (const InputChunk& chunk : stream_.chunks) stream_.pool.release_chunk(chunk.chunk);
  }

  // Sorts the bucket's records into batches by their tags, in the same way on all workers.
  __attribute__((noinline)) void sort_records(uint32_t batch_count) {
    const auto get_batch = [&](RecordTag tag) { return (tag & ~kTagSizeMask) * batch_count >> 16; };
    uint32_t* offsets = stream_.batch_offsets.reset_size(batch_count + 2);
    std::fill_n(offsets, batch_count + 2, 0);
    for (const InputChunk& chunk : stream_.chunks) {
      const auto later_tags =
          std::as_bytes(std::min<const InputChunk*>(&chunk + kChunkPrefetchDistance, stream_.chunks.end() - 1)->tags);
      for (size_t byte = 0; byte < later_tags.size(); byte += kCacheLineBytes)
        prefetch_address(&later_tags.back() - byte);
      for (const RecordTag tag : chunk.tags) ++offsets[get_batch(tag) + 2];
    }
    std::partial_sum(offsets, offsets + batch_count + 2, offsets);
    RecordReference* sorted = stream_.sorted_records.reset_size(offsets[batch_count + 1]);
    for (const InputChunk chunk : stream_.chunks) {
      const char* record = chunk.records;
      for (const RecordTag* next_tag = chunk.tags.data() + chunk.tags.size(); next_tag != chunk.tags.data();) {
        const RecordTag tag = *--next_tag;
        sorted[offsets[get_batch(tag) + 1]++] = RecordReference(record, tag);
        record += kColumnCount * sizeof(double) + get_key_byte_count(tag);
      }
    }
  }

  __attribute__((noinline)) void write_batch() {
    const size_t end = stream_.batch.term_count;
    if (members_) {
      for (size_t first = 1; first < end; first += kKeyGroupSize)
        scaler_.scale_members(first, std::min(kKeyGroupSize, end - first));
      members_->project_members(workspace_.totals);
    } else {
      workspace_.totals.created_count += end - stream_.batch.loaded_count;
    }
    for (size_t first = 1; first < end; first += kKeyGroupSize) {
      const size_t count = std::min(kKeyGroupSize, end - first);
      prefetch_upcoming_records<kLayout, kWordCount>(stream_);
      typename StreamOutput<kLayout, kWordCount>::TermGroup terms{make_low_bits(count), table_.get_keys() + first, {}};
      if (pass_.scaling != nullptr) {
        terms.selected = members_ ? scaler_.sweep_orbits(first, count) : scaler_.scale_terms(first, count);
        if (terms.selected == 0) continue;
        if (pass_.scaling->evaluation.evaluator != nullptr) scaler_.evaluate_terms(first, terms.selected);
      }
      for (uint32_t column = 0; column < kColumnCount; ++column)
        terms.columns[column] = &stream_.batch.columns[column][first];
      output_.write_terms(terms);
    }
  }

  ComponentKernel<kLayout, kWordCount> components_;
  std::optional<MemberKernel<kLayout, kWordCount>> members_;  // Set if the terms stand for orbits.
  BatchScaler<kLayout, kWordCount> scaler_;
  StreamOutput<kLayout, kWordCount> output_;
  BatchTable<kLayout, kWordCount> table_;
  const RoundContext& context_;
  const StreamedPass& pass_;
  StreamWorkspace& stream_;
  Workspace& workspace_;
};

}  // namespace paulimesh::PAULIMESH_TARGET
