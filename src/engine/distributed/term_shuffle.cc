#include "engine/distributed/term_shuffle.h"

#include <algorithm>
#include <atomic>

#include "engine/terms/term_record.h"

namespace paulimesh {
namespace {

// A worker sends this fraction of its blocks in one exchange, within these bounds. The upper bound limits what all
// other workers together can send to one.
constexpr size_t kWaveDivisor = 32;
constexpr size_t kMinWaveBlockCount = 16;
constexpr size_t kMaxReceivedBlockCount = 16384;

// Removes the terms of `blocks` that other workers own, and returns their records by thread and owner.
std::vector<std::vector<std::string>> extract_terms(WorkerOperator& state, std::span<const TermId> blocks,
                                                    std::atomic<uint64_t>& moved_count) {
  const TermStore& store = state.table->get_store();
  const RecordCodec codec(state.format, state.column_count);
  std::vector<std::vector<std::string>> records(state.pool.get_thread_count());
  state.pool.run_ranges(blocks.size(), 4, [&](size_t begin, size_t end, uint32_t thread_index) {
    records[thread_index].resize(state.workers.get_size());
    std::array<TermId, kBlockSize> ids;
    std::array<Label, kBlockSize> labels;
    uint64_t range_count = 0;
    for (const TermId block : blocks.subspan(begin, end - begin)) {
      const size_t count = state.label_block(block, ids.data(), labels.data(), thread_index);
      for (size_t index = 0; index < count; ++index) {
        const uint32_t owner = state.ownership->get_owner(labels[index]);
        if (owner == state.workers.get_rank()) continue;
        codec.append_record(store.get_key(ids[index]), store.get_columns(ids[index]), records[thread_index].at(owner));
        store.free_slot(ids[index]);
        ++range_count;
      }
    }
    moved_count += range_count;
  });
  return records;
}

void charge_messages(const std::vector<std::string>& messages, Reservation& reservation) {
  uint64_t byte_count = reservation.get_bytes();
  for (const std::string& message : messages) byte_count += message.capacity();
  reservation.set_bytes(byte_count);
}

}  // namespace

uint64_t shuffle_terms(WorkerOperator& state) {
  const uint32_t worker_count = state.workers.get_size();
  if (worker_count == 1) return 0;
  TermTable& table = *state.table;
  table.drop_index();
  const std::vector<TermId> blocks = table.get_store().get_blocks();
  const size_t wave_size =
      std::max(std::min(blocks.size() / kWaveDivisor, kMaxReceivedBlockCount / worker_count), kMinWaveBlockCount);
  std::atomic<uint64_t> moved_count = 0;
  auto wave_count = static_cast<uint32_t>((blocks.size() + wave_size - 1) / wave_size);
  for (uint32_t wave = 0; wave == 0 || wave < wave_count; ++wave) {
    const size_t first = std::min(wave * wave_size, blocks.size());
    std::vector<std::string> messages(worker_count);
    for (auto& thread_records : extract_terms(
             state, std::span(blocks).subspan(first, std::min(wave_size, blocks.size() - first)), moved_count)) {
      for (size_t owner = 0; owner < thread_records.size(); ++owner)
        messages[owner] += std::exchange(thread_records[owner], {});
    }
    Reservation reservation(state.budget);
    charge_messages(messages, reservation);
    state.workers.exchange_messages(messages, wave_count);
    charge_messages(messages, reservation);
    table.reopen_blocks();
    state.pool.run_tasks(
        worker_count, [&](size_t peer, uint32_t thread_index) { state.store_records(messages[peer], thread_index); });
  }
  table.reclaim_slots();
  return moved_count;
}

}  // namespace paulimesh
