#include "engine/matrix/worker_exchange.h"

#include "base/bytes.h"

namespace paulimesh::matrix {

PendingInbox::PendingInbox(const MatrixContext& context, std::vector<Section> sections, uint32_t maximum,
                           std::span<const uint64_t> words)
    : reservation_(context.budget), word_count_(words.size()) {
  std::string header;
  for (const uint64_t word : words) append_varint(header, word);
  std::vector<std::string> messages(context.workers.get_size());
  std::vector<std::vector<std::string*>> peer_sections(messages.size());
  uint64_t sent_bytes = 0;
  for (Section& section : sections) {
    if (!section.bytes.empty()) peer_sections[section.peer].push_back(&section.bytes);
    sent_bytes += section.bytes.capacity();
  }
  reservation_.set_bytes(2 * sent_bytes);
  context.pool.run_tasks(messages.size(), [&](size_t peer, uint32_t) {
    if (peer_sections[peer].empty() && header.empty()) return;
    size_t byte_count = header.size() + WorkerGroup::kTrailerBytes;
    for (const std::string* bytes : peer_sections[peer]) byte_count += kMaxVarintBytes + bytes->size();
    messages[peer].reserve(byte_count);
    messages[peer] += header;
    for (std::string* bytes : peer_sections[peer]) {
      append_varint(messages[peer], bytes->size());
      messages[peer] += *bytes;
      std::string().swap(*bytes);
    }
  });
  own_message_.swap(messages[context.workers.get_rank()]);
  const std::vector<bool> all_workers(messages.size(), true);
  exchange_ = context.workers.start_exchange(std::move(messages), all_workers, all_workers, maximum);
}

Inbox::Inbox(const MatrixContext& context, std::vector<Section> sections, uint32_t& maximum)
    : Inbox(context, PendingInbox(context, std::move(sections), maximum)) {
  maximum = maximum_;
}

Inbox::Inbox(const MatrixContext& context, PendingInbox pending)
    : reservation_(std::move(pending.reservation_)),
      messages_(context.workers.finish_exchange(pending.exchange_)),
      maximum_(pending.exchange_.maximum),
      sums_(pending.word_count_) {
  messages_[context.workers.get_rank()] = std::move(pending.own_message_);
  uint64_t received_bytes = 0;
  for (uint32_t peer = 0; peer < messages_.size(); ++peer) {
    received_bytes += messages_[peer].size();
    ByteReader reader(messages_[peer]);
    for (uint64_t& sum : sums_) sum += reader.read_varint();
    while (!reader.is_at_end()) sections_.push_back({peer, reader.read_bytes(reader.read_varint())});
  }
  reservation_.set_bytes(received_bytes);
}

}  // namespace paulimesh::matrix
