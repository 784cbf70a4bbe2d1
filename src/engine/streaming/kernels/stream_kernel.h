#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <optional>
#include <span>

#include "engine/streaming/kernels/batch_scaler.h"
#include "engine/streaming/kernels/crossing_kernel.h"
#include "engine/streaming/kernels/member_kernel.h"
#include "engine/streaming/kernels/request_server.h"
#include "engine/streaming/kernels/stream_output.h"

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
    const uint32_t* offsets = stream_.batch_offsets.data();
    double& growth = stream_.batch_growth;
    for (uint32_t begin = 0, end = 0; begin < batch_count; begin = end) {
      const auto max_count = static_cast<uint32_t>(kGrownBatchSize / growth);
      for (++end; end < batch_count && offsets[end + 1] - offsets[begin] <= max_count;) ++end;
      if (offsets[end] == offsets[begin]) continue;
      load_batch(begin, end);
      const double record_count = offsets[end] - offsets[begin];
      stream_.batch.expected_count = static_cast<size_t>(std::min(growth * record_count, kGrownBatchSize));
      components_.rotate_batch();
      growth = (growth + static_cast<double>(stream_.batch.term_count) / record_count) / 2;
      write_batch();
    }
    release_chunks();
  }

  void run_phases(std::span<SuspendedBatch> batches, PhaseRange phases, uint32_t crossing_count) {
    StreamedCrossingKernel<kLayout, kWordCount> crossing(components_, context_, pass_, stream_, workspace_);
    RequestServer<kLayout, kWordCount> server(components_.get_tester(), members_ ? &*members_ : nullptr, context_,
                                              pass_, stream_, workspace_);
    if (phases.begin == 0) sort_records(static_cast<uint32_t>(batches.size()));
    for (SuspendedBatch& batch : batches) {
      bool is_loaded = false;
      for (batch.phase = phases.begin; batch.phase < phases.end; ++batch.phase) {
        const bool is_last_phase = batch.phase == 2 * crossing_count;
        if (batch.phase % 2 == 1 ? batch.get_inputs().empty()
                                 : batch.phase != 0 && !is_last_phase && !batch.has_active_terms())
          continue;
        if (!std::exchange(is_loaded, true) && batch.phase != 0) crossing.resume_batch(batch);
        components_.get_tester().clear_terms();
        if (batch.phase % 2 == 1) {
          server.serve_requests(batch, batch.phase / 2);
          batch.activated_count = crossing.push_active_terms(batch);
        } else {
          advance_batch(crossing, batch, is_last_phase);
        }
      }
      if (is_loaded && phases.end <= 2 * crossing_count) crossing.suspend_batch(batch);
    }
    if (phases.begin == 0) release_chunks();
  }

 private:
  static constexpr size_t kChunkPrefetchDistance = 4;
  // A batch and the terms that it creates fit a small part of the L2 cache.
  static constexpr double kGrownBatchSize = 2560;

  // Runs an even phase.
  void advance_batch(StreamedCrossingKernel<kLayout, kWordCount>& crossing, SuspendedBatch& batch, bool is_last_phase) {
    if (batch.phase == 0) {
      load_batch(batch.id, batch.id + 1);
      stream_.batch.expected_count = 0;
      crossing.start_batch();
    } else {
      crossing.continue_batch(batch);
    }
    if (!is_last_phase) return crossing.send_requests(batch);
    crossing.finish_batch(batch);
    write_batch();
  }

  // Loads the batches [begin, end) of sort_records as one.
  void load_batch(size_t begin, size_t end) {
    RecordReference* sorted = stream_.sorted_records.data();
    const std::span records(sorted + stream_.batch_offsets[begin], sorted + stream_.batch_offsets[end]);
    const auto upcoming_count =
        std::min<size_t>(records.size(), stream_.sorted_records.size() - stream_.batch_offsets[end]);
    stream_.upcoming_records = {records.data() + records.size(), upcoming_count};
    members_ ? members_->load_members(records) : table_.load_records(records);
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
