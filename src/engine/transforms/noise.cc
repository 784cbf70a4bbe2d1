#include <algorithm>
#include <deque>

#include "base/bytes.h"
#include "engine/transforms/noise_walker.h"
#include "engine/transforms/transforms.h"

namespace paulimesh {
namespace {

// A term with k Z factors has 2^k - 1 branches in one pass. Below this scaled branch cutoff too few of them are
// truncated, so they are merged after every few channels. Both constants belong to kArithmeticVersion.
constexpr double kMinSelectiveBranchCutoff = 0x1p-36;
constexpr size_t kUnselectiveDampingCount = 4;

// Branches are delivered after this fraction of the blocks, but at least this many, which bounds their buffers.
constexpr size_t kExchangeBatchDivisor = 32;
constexpr size_t kMinExchangeBatchBlockCount = 256;

// Collective. Moves the records of other owners into `messages`, and returns the batches that this worker owns.
std::vector<RecordBatch> exchange_records(WorkerOperator& state, std::deque<NoiseWalker>& walkers,
                                          std::vector<std::string>& messages, uint32_t& exchange_batch_count) {
  std::vector<RecordBatch> batches;
  for (NoiseWalker& walker : walkers) {
    for (uint32_t owner = 0; owner < messages.size(); ++owner) {
      RecordBuffer& records = walker.get_records()[owner];
      if (records.count == 0) continue;
      const RecordBatch batch{{records.bytes.data(), records.bytes.size()}, std::exchange(records.count, 0)};
      records.bytes.clear();  // The memory stays valid until the walker runs again.
      if (owner == state.context.workers.get_rank()) {
        batches.push_back(batch);
        continue;
      }
      append_value(messages[owner], batch.count);
      append_value(messages[owner], uint64_t{batch.records.size()});
      messages[owner] += batch.records;
    }
  }
  if (messages.size() > 1) state.context.workers.exchange_messages(messages, exchange_batch_count);
  for (const std::string& message : messages) {
    for (ByteReader reader(message); !reader.is_at_end();) {
      const auto count = reader.read_value<uint64_t>();
      batches.push_back({reader.read_bytes(reader.read_value<uint64_t>()), count});
      state.workspaces.front().totals.served_count += count;
    }
  }
  return batches;
}

// Returns the terms that a damping turns into the identity, in ascending order.
std::vector<TermId> find_damped_z_terms(WorkerOperator& state, const NoiseTable& noise) {
  std::vector<TermId> ids;
  LongKeyWords long_words;
  for (const NoiseField& field : noise.fields) {
    if (field.damping == nullptr) continue;
    state.table->ensure_index();
    const PackedKey key = state.format.pack_modes(field.damping->z_modes, long_words.data());
    ids.push_back(state.table->find_term(key, state.format.hash_key(key)));
  }
  std::ranges::sort(ids);
  return ids;
}

void apply_noise_table(WorkerOperator& state, const NoiseTable& noise) {
  const std::vector<TermId> damped_z_ids = find_damped_z_terms(state, noise);
  std::deque<NoiseWalker> walkers;
  for (uint32_t index = 0; index < state.context.pool.get_thread_count(); ++index)
    walkers.emplace_back(state, noise, damped_z_ids, index);
  if (noise.max_gamma == 0) {
    state.table->visit_blocks(
        [&](TermId block, uint32_t thread_index) { walkers[thread_index].apply_channels(block); });
    return;
  }
  // The merger may store a term in a block of a later exchange batch. Its columns are 0 until the end, so nothing
  // changes it.
  BranchMerger merger(state);
  const std::vector<TermId> blocks = state.table->get_store().get_blocks();
  const size_t exchange_batch_size = std::max(blocks.size() / kExchangeBatchDivisor, kMinExchangeBatchBlockCount);
  auto exchange_batch_count =
      static_cast<uint32_t>(std::max<size_t>((blocks.size() + exchange_batch_size - 1) / exchange_batch_size, 1));
  for (uint32_t exchange_batch = 0; exchange_batch < exchange_batch_count; ++exchange_batch) {
    const size_t first = std::min(exchange_batch * exchange_batch_size, blocks.size());
    state.context.pool.run_ranges(std::min(exchange_batch_size, blocks.size() - first), 1,
                                  [&](size_t begin, size_t end, uint32_t thread_index) {
                                    for (size_t index = begin; index < end; ++index)
                                      walkers[thread_index].apply_channels(blocks[first + index]);
                                  });
    std::vector<std::string> messages(state.context.workers.get_size());
    const std::vector<RecordBatch> batches = exchange_records(state, walkers, messages, exchange_batch_count);
    Reservation reservation(state.context.budget);
    for (const std::string& message : messages) reservation.set_bytes(reservation.get_bytes() + message.size());
    merger.collect_branches(batches);
  }
  merger.add_sums_to_coefficients();

  const auto sum_identity_branches = [&](WideSum DampedColumnSums::*column) {
    WideSum sum;
    for (const NoiseWalker& walker : walkers) sum.add_sum(walker.get_identity_sums().*column);
    sum.sum_over_workers(state.context.workers);
    return sum.get_value();
  };
  state.identity_coefficient += sum_identity_branches(&DampedColumnSums::coefficient);
  if (state.layout.has_gradient) state.identity_tangent += sum_identity_branches(&DampedColumnSums::tangent);
}

}  // namespace

void apply_noise(WorkerOperator& state, const NoiseLayer& layer) {
  // After a part of the channels the operator is not symmetric, so orbits merge no branches before the layer's end.
  std::optional<size_t> max_damping_count;
  if (!state.orbits || state.orbits->get_order() == 1)
    max_damping_count =
        state.truncation.branch_cutoff < kMinSelectiveBranchCutoff ? kUnselectiveDampingCount : SIZE_MAX;
  for (std::span channels = layer.channels; !channels.empty();) {
    const NoiseTable noise = build_noise_table(channels, max_damping_count, state.format, state.algebra);
    apply_noise_table(state, noise);
    channels = channels.subspan(noise.channel_count);
  }
}

}  // namespace paulimesh
