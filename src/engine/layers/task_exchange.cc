#include "engine/layers/task_exchange.h"

#include <fmt/format.h>

#include <array>
#include <numeric>
#include <stdexcept>

namespace paulimesh::layers {

void TaskSectionWriter::write_section(uint32_t peer, std::initializer_list<std::string_view> parts) {
  size_t byte_count = 0;
  for (const std::string_view part : parts) byte_count += part.size();
  std::array<char, 2 * kMaxVarintBytes> header;
  const char* const header_end = write_varint(write_varint(header.data(), task_), byte_count);
  PeerMessage& message = messages_[peer];
  const std::lock_guard lock(message.mutex);
  // The end of the message must not copy it again.
  const size_t capacity =
      message.bytes.size() + header.size() + byte_count + kKeyPaddingBytes + WorkerGroup::kTrailerBytes;
  if (capacity > message.bytes.capacity()) message.bytes.reserve(2 * capacity);
  message.bytes.append(header.data(), header_end - header.data());
  for (const std::string_view part : parts) message.bytes += part;
}

TaskExchange::TaskExchange(const matrix::MatrixContext& context, size_t task_count, TaskSectionWriters sections,
                           const std::vector<bool>& is_receiver, const std::vector<bool>& is_sender)
    : context_(context),
      reservation_(context.budget),
      is_destination_(context.workers.get_size()),
      is_origin_(is_destination_),
      section_offsets_(task_count + 1) {
  const uint32_t worker_count = context.workers.get_size();
  if (worker_count == 1) return;
  std::vector<std::string> messages(worker_count);
  uint64_t allocated_bytes = 0;
  for (uint32_t peer = 0; peer < worker_count; ++peer) {
    std::string& message = messages[peer] = sections.take_message(peer);
    is_destination_[peer] = !message.empty();
    if (message.empty()) continue;
    message.append(kKeyPaddingBytes, 0);
    allocated_bytes += message.capacity();
  }
  reservation_.set_bytes(allocated_bytes);
  exchange_ = context.workers.start_exchange(std::move(messages), is_receiver, is_sender);
}

void TaskExchange::receive_sections() {
  if (context_.workers.get_size() == 1) return;
  messages_ = context_.workers.finish_exchange(exchange_);
  const size_t task_count = section_offsets_.size() - 1;
  std::vector<std::pair<size_t, PeerSectionView>> sections;
  std::vector<uint32_t> last_peers(task_count, UINT32_MAX);
  uint64_t received_bytes = 0;
  for (uint32_t peer = 0; peer < messages_.size(); ++peer) {
    const std::string_view message = messages_[peer];
    received_bytes += message.size();
    is_origin_[peer] = !message.empty();
    for (ByteReader reader(message.substr(0, std::max(message.size(), kKeyPaddingBytes) - kKeyPaddingBytes));
         !reader.is_at_end();) {
      const uint64_t task = reader.read_varint();
      if (task >= task_count || std::exchange(last_peers[task], peer) == peer)
        throw std::runtime_error(fmt::format("a message from worker {} names the invalid task {}", peer, task));
      sections.emplace_back(task, PeerSectionView{peer, reader.read_bytes(reader.read_varint())});
      ++section_offsets_[task + 1];
    }
  }
  std::partial_sum(section_offsets_.begin(), section_offsets_.end(), section_offsets_.begin());
  std::vector<size_t> positions = section_offsets_;
  sections_.resize(sections.size());
  for (const auto& [task, section] : sections) sections_[positions[task]++] = section;
  reservation_.set_bytes(received_bytes);
}

}  // namespace paulimesh::layers
