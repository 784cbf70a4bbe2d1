#include "engine/orbit_rounds/batch_messages.h"

#include <algorithm>

#include "base/bit_stream.h"
#include "base/bytes.h"

namespace paulimesh {

static_assert(Buffer<char>::kPaddingBytes >= kBitStreamPadding);

BatchMessages::BatchMessages(size_t peer_count, MemoryBudget& budget) {
  peers_.reserve(peer_count);
  while (peers_.size() < peer_count) peers_.emplace_back(budget);
}

void BatchMessages::add_section(uint32_t shard, const ShardSection& section) {
  const std::scoped_lock lock(mutex_);
  Buffer<char>& output = peers_[section.peer];
  char* head = output.reserve_tail(2 * kMaxVarintBytes + section.bytes.size());
  output.set_end(std::ranges::copy(section.bytes, write_varint(write_varint(head, shard), section.bytes.size())).out);
}

size_t BatchMessages::get_byte_count() const {
  size_t byte_count = 0;
  for (const Buffer<char>& bytes : peers_) byte_count += bytes.size();
  return byte_count;
}

void BatchMessages::add_bytes(size_t peer, std::string_view bytes) {
  Buffer<char>& input = peers_[peer];
  input.set_end(std::ranges::copy(bytes, input.reserve_tight_tail(bytes.size())).out);
}

void BatchMessages::visit_sections(const SectionVisitor& visit_section) const {
  for (size_t peer = 0; peer < peers_.size(); ++peer) {
    for (ByteReader reader(get_bytes(peer)); !reader.is_at_end();) {
      const auto shard = static_cast<uint32_t>(reader.read_varint());
      visit_section(shard, {reader.read_bytes(reader.read_varint()), static_cast<uint16_t>(peer)});
    }
  }
}

void BatchMessages::release_memory() {
  for (Buffer<char>& bytes : peers_) bytes.release_memory();
}

}  // namespace paulimesh
