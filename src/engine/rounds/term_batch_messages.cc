#include "engine/rounds/term_batch_messages.h"

#include "base/bit_stream.h"
#include "base/bytes.h"
#include "engine/peers/worker_group.h"
#include "engine/state/run_errors.h"

namespace paulimesh {
namespace {

constexpr size_t kMinParallelBytes = 1 << 18;

std::string_view get_section(const TermBatch& term_batch, size_t peer) {
  return {term_batch.output.data() + term_batch.output_offsets[peer],
          term_batch.output_offsets[peer + 1] - term_batch.output_offsets[peer]};
}

std::string join_peer_sections(std::span<TermBatch* const> term_batches, size_t peer) {
  size_t byte_count = 0;
  for (const TermBatch* term_batch : term_batches) byte_count += get_section(*term_batch, peer).size();
  std::string message;
  if (byte_count == 0) return message;
  message.reserve(byte_count + kMaxVarintBytes * term_batches.size() + WorkerGroup::kTrailerBytes);
  for (size_t index = 0, previous_index = 0; index < term_batches.size(); ++index) {
    const std::string_view section = get_section(*term_batches[index], peer);
    if (section.empty()) continue;
    append_varint(message, index - std::exchange(previous_index, index));
    append_varint(message, section.size());
    message += section;
  }
  return message;
}

}  // namespace

std::vector<std::string> join_sections(std::span<TermBatch* const> term_batches, uint32_t worker_count,
                                       ThreadPool& pool, Reservation& reservation) {
  size_t total_bytes = 0;
  for (const TermBatch* term_batch : term_batches) total_bytes += term_batch->output_offsets.back();
  reservation.set_bytes(reservation.get_bytes() + total_bytes);
  std::vector<std::string> messages(worker_count);
  if (total_bytes == 0) return messages;
  pool.run_ranges(worker_count, total_bytes < kMinParallelBytes ? worker_count : 1,
                  [&](size_t begin, size_t end, uint32_t) {
                    for (size_t peer = begin; peer < end; ++peer)
                      messages[peer] = join_peer_sections(term_batches, peer);
                  });
  return messages;
}

void split_sections(std::vector<std::string>& messages, std::span<TermBatch* const> term_batches,
                    Reservation& reservation) {
  for (TermBatch* term_batch : term_batches) term_batch->input.clear();
  size_t total_bytes = 0;
  for (uint32_t peer = 0; peer < messages.size(); ++peer) {
    const size_t byte_count = messages[peer].size();
    if (byte_count == 0) continue;
    total_bytes += byte_count;
    messages[peer].resize(byte_count + kBitStreamPadding);
    uint64_t index = 0;
    for (ByteReader reader({messages[peer].data(), byte_count}); !reader.is_at_end();) {
      index += reader.read_varint();
      if (index >= term_batches.size())
        throw AccountingError("a message names a term batch that is not in the exchange batch");
      term_batches[index]->input.push_back({peer, reader.read_bytes(reader.read_varint())});
    }
  }
  reservation.set_bytes(reservation.get_bytes() + total_bytes);
}

}  // namespace paulimesh
