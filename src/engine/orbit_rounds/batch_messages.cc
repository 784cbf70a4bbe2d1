#include "engine/orbit_rounds/batch_messages.h"

#include <algorithm>

#include "engine/support/bytes.h"

namespace paulimesh {
namespace {

// A message has the shard, the byte count and the bytes of each section. This many zeros
// follow a received message; see branch_message::read_key.
constexpr size_t kPaddingBytes = sizeof(PackedKey);

}  // namespace

bool BatchMessages::is_relayed(const Neighborhood& neighborhood) {
  return neighborhood.max_peer_count > WorkerGroup::kMaxDirectPeerCount;
}

void BatchMessages::add_sections(uint32_t shard, SectionWriter& sections) {
  std::unique_lock lock(mutex_, std::defer_lock);
  for (size_t peer = 0; peer < sections.get_sections().size(); ++peer) {
    Buffer<char>& section = sections.get_sections()[peer];
    if (section.empty()) continue;
    if (!lock.owns_lock()) lock.lock();
    std::string& output = peers_[peer].output;
    const size_t byte_count = output.size() + 2 * kMaxVarintBytes + section.size() + WorkerGroup::kTrailerBytes;
    if (byte_count > output.capacity()) {
      reservation_.set_bytes(reservation_.get_bytes() + 2 * byte_count - output.capacity());
      output.reserve(2 * byte_count);
    }
    append_varint(output, shard);
    append_varint(output, section.size());
    output.append(section.data(), section.size());
    section.clear();
  }
}

void BatchMessages::send_messages(uint32_t maximum) {
  maximum_ = maximum;
  if (is_relayed(neighborhood_)) return;
  // Each worker starts with its successor, so that they do not all send to one worker first.
  const size_t first_peer = neighborhood_.peer_of_rank[workers_.get_rank()];
  for (size_t distance = 0; distance < peers_.size(); ++distance) {
    const size_t peer = (first_peer + distance) % peers_.size();
    if (neighborhood_.ranks[peer] != workers_.get_rank())
      workers_.send_with_maximum(neighborhood_.ranks[peer], std::move(peers_[peer].output), maximum);
  }
}

bool BatchMessages::receive_messages(bool is_blocking) {
  const std::vector<uint16_t>& ranks = neighborhood_.ranks;
  if (is_relayed(neighborhood_)) {
    std::vector<std::string> messages(workers_.get_size());
    for (size_t peer = 0; peer < peers_.size(); ++peer) messages[ranks[peer]] = std::move(peers_[peer].output);
    workers_.exchange_messages(messages, maximum_);
    for (size_t peer = 0; peer < peers_.size(); ++peer)
      store_input(peers_[peer], std::exchange(messages[ranks[peer]], {}));
    return true;
  }
  for (; received_count_ < peers_.size(); ++received_count_) {
    // The predecessor has sent to this worker first.
    const size_t index =
        (neighborhood_.peer_of_rank[workers_.get_rank()] + peers_.size() - 1 - received_count_) % peers_.size();
    Peer& peer = peers_[index];
    if (ranks[index] == workers_.get_rank()) {
      store_input(peer, std::exchange(peer.output, {}));
    } else {
      if (!is_blocking && !workers_.has_message(ranks[index])) return false;
      store_input(peer, workers_.receive_with_maximum(ranks[index], maximum_));
    }
  }
  return true;
}

void BatchMessages::store_input(Peer& peer, std::string_view message) {
  if (message.empty()) return;
  reservation_.set_bytes(reservation_.get_bytes() + message.size() + kPaddingBytes);
  peer.input.reserve(message.size() + kPaddingBytes);
  peer.input.append(message).append(kPaddingBytes, 0);
}

void BatchMessages::visit_sections(const SectionVisitor& visit_section) const {
  for (size_t peer = 0; peer < peers_.size(); ++peer) {
    if (peers_[peer].input.empty()) continue;
    const std::string_view input = peers_[peer].input;
    for (ByteReader reader(input.substr(0, input.size() - kPaddingBytes)); !reader.is_at_end();) {
      const auto shard = static_cast<uint32_t>(reader.read_varint());
      visit_section(shard, {reader.read_bytes(reader.read_varint()), static_cast<uint16_t>(peer)});
    }
  }
}

}  // namespace paulimesh
