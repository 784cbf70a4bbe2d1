#include "engine/peers/worker_group.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <utility>

#include "base/bytes.h"
#include "engine/peers/phase_timer.h"

namespace paulimesh {
namespace {

constexpr uint32_t kTreeFanOut = 16;
constexpr size_t kMaxRelayedBytes = 4096;
// Up to these sizes, each worker sends its words to all others, which takes one message latency instead of two or four.
constexpr uint32_t kMaxOneHopGroupSize = 32;
constexpr size_t kMaxOneHopWordCount = 512;
constexpr uint32_t kSentDirectly = UINT32_MAX;

double get_seconds_since(std::chrono::steady_clock::time_point start_time) {
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count();
}

template <typename T>
T remove_trailer(std::string& message, uint32_t peer) {
  if (message.size() < sizeof(T)) throw Interrupted(fmt::format("a message from worker {} is truncated", peer));
  const auto value = ByteReader(std::string_view(message).substr(message.size() - sizeof(T))).read_value<T>();
  message.resize(message.size() - sizeof(T));
  return value;
}

// A message inside a relayed one. Its length is kSentDirectly if it takes the direct connection instead.
struct Envelope {
  uint16_t source;
  uint16_t destination;
  uint32_t length;
};

template <typename Visitor>
void visit_envelopes(std::string_view bundle, const Visitor& visit_envelope) {
  for (ByteReader reader(bundle); !reader.is_at_end();) {
    const auto envelope = reader.read_value<Envelope>();
    visit_envelope(envelope, reader.read_bytes(envelope.length == kSentDirectly ? 0 : envelope.length));
  }
}

}  // namespace

WorkerGroup::WorkerGroup(Communicator* communicator) : communicator_(communicator) {
  if (communicator == nullptr) return;
  rank_ = communicator->get_rank();
  size_ = communicator->get_size();
  sent_counts_.resize(size_);
  received_counts_.resize(size_);
}

bool WorkerGroup::relays_messages() const { return size_ > kMaxDirectPeerCount; }
uint64_t WorkerGroup::take_sent_bytes() { return std::exchange(sent_bytes_, 0); }
uint64_t WorkerGroup::take_exchange_count() { return std::exchange(exchange_count_, 0); }
double WorkerGroup::take_waiting_seconds() { return std::exchange(waiting_seconds_, 0); }

void WorkerGroup::count_exchange() {
  ++exchange_count_;
  ++PhaseTimer::get_current_record().exchange_count;
}

void WorkerGroup::send_message(uint32_t peer, std::string message) {
  if (!communicator_->verifies_messages())
    append_value(message, XXH3_64bits_withSeed(message.data(), message.size(), sent_counts_[peer]++));
  sent_bytes_ += message.size();
  PhaseRecord& phase = PhaseTimer::get_current_record();
  phase.sent_bytes += message.size();
  // A receiver on the same machine may preempt its sender, which says nothing about the sender's speed.
  const auto start_time = std::chrono::steady_clock::now();
  communicator_->send_message(peer, std::move(message));
  const double seconds = get_seconds_since(start_time);
  waiting_seconds_ += seconds;
  phase.sending_seconds += seconds;
}

uint32_t WorkerGroup::wait_for_sender(std::span<const uint32_t> peers, uint32_t awaited_peer) {
  const auto start_time = std::chrono::steady_clock::now();
  const uint32_t sender = communicator_->wait_for_sender(peers, awaited_peer);
  PhaseTimer::get_current_record().waiting_seconds += get_seconds_since(start_time);
  return sender;
}

std::string WorkerGroup::receive_message(uint32_t peer) {
  awaited_peer_ = peer;
  for (size_t count = idle_tasks_.size(); count > 0 && !has_message(peer);) count -= idle_tasks_[count - 1]() ? 0 : 1;
  const auto start_time = std::chrono::steady_clock::now();
  const double previous_transit_seconds = communicator_->get_transit_seconds();
  std::string message = communicator_->receive_message(peer);
  const double seconds = get_seconds_since(start_time);
  waiting_seconds_ += seconds;
  // The transit may include the preceding wait_for_sender.
  const double transit_seconds = communicator_->get_transit_seconds() - previous_transit_seconds;
  PhaseRecord& phase = PhaseTimer::get_current_record();
  phase.transit_seconds += transit_seconds;
  phase.waiting_seconds += seconds - transit_seconds;
  if (communicator_->verifies_messages()) return message;
  const auto checksum = remove_trailer<uint64_t>(message, peer);
  if (checksum != XXH3_64bits_withSeed(message.data(), message.size(), received_counts_[peer])) {
    throw Interrupted(
        fmt::format("message {} from worker {} is corrupt or out of sequence", received_counts_[peer], peer));
  }
  ++received_counts_[peer];
  return message;
}

void WorkerGroup::send_with_maximum(uint32_t peer, std::string message, uint32_t maximum) {
  append_value(message, maximum);
  send_message(peer, std::move(message));
}

std::string WorkerGroup::receive_with_maximum(uint32_t peer, uint32_t& maximum) {
  std::string message = receive_message(peer);
  maximum = std::max(maximum, remove_trailer<uint32_t>(message, peer));
  return message;
}

void WorkerGroup::exchange_messages(std::vector<std::string>& messages, uint32_t& maximum) {
  const std::vector<bool> all_workers(size_, true);
  std::string own_message = std::move(messages[rank_]);
  PendingExchange exchange = start_exchange(std::move(messages), all_workers, all_workers, maximum);
  messages = finish_exchange(exchange);
  messages[rank_] = std::move(own_message);
  maximum = exchange.maximum;
}

PendingExchange WorkerGroup::start_exchange(std::vector<std::string> messages, const std::vector<bool>& is_receiver,
                                            std::vector<bool> is_sender, uint32_t maximum) {
  PendingExchange exchange{std::move(is_sender), maximum, {}};
  count_exchange();
  if (relays_messages()) {
    send_along_row(messages, exchange);
    return exchange;
  }
  // Each worker starts with its successor, so that they do not all send to one worker first.
  for (uint32_t distance = 1; distance < size_; ++distance) {
    const uint32_t peer = (rank_ + distance) % size_;
    if (is_receiver[peer]) {
      send_with_maximum(peer, std::move(messages[peer]), maximum);
    } else if (!messages[peer].empty()) {
      throw std::logic_error(fmt::format("worker {} expects no message from worker {}", peer, rank_));
    }
  }
  return exchange;
}

std::vector<std::string> WorkerGroup::finish_exchange(PendingExchange& exchange) {
  std::vector<std::string> messages(size_);
  if (relays_messages()) {
    relay_along_column(messages, exchange);
    return messages;
  }
  for (uint32_t distance = 1; distance < size_; ++distance) {
    const uint32_t peer = (rank_ + size_ - distance) % size_;
    if (exchange.is_sender[peer]) messages[peer] = receive_with_maximum(peer, exchange.maximum);
  }
  return messages;
}

uint32_t WorkerGroup::get_grid_width() const { return static_cast<uint32_t>(std::ceil(std::sqrt(size_))); }

// The last row may be short; its missing relays are those of the row before it.
uint32_t WorkerGroup::get_relay(uint32_t source, uint32_t column) const {
  const uint32_t width = get_grid_width();
  const uint32_t relay = source / width * width + column;
  return relay < size_ ? relay : relay - width;
}

void WorkerGroup::send_along_row(std::vector<std::string>& messages, PendingExchange& exchange) {
  const uint32_t width = get_grid_width();
  std::vector<std::string> row_bundles(width);
  std::vector<uint32_t> direct_peers;
  for (uint32_t peer = 0; peer < size_; ++peer) {
    if (peer == rank_ || messages[peer].empty()) continue;
    const uint32_t relay = get_relay(rank_, peer % width);
    const bool is_direct = messages[peer].size() > kMaxRelayedBytes && relay != rank_ && relay != peer;
    append_value(row_bundles[peer % width],
                 Envelope{static_cast<uint16_t>(rank_), static_cast<uint16_t>(peer),
                          is_direct ? kSentDirectly : static_cast<uint32_t>(messages[peer].size())});
    if (is_direct) {
      direct_peers.push_back(peer);
    } else {
      row_bundles[peer % width] += std::exchange(messages[peer], {});
    }
  }
  for (uint32_t column = 0; column < width; ++column) {
    if (column != rank_ % width)
      send_with_maximum(get_relay(rank_, column), std::move(row_bundles[column]), exchange.maximum);
  }
  for (const uint32_t peer : direct_peers) send_message(peer, std::exchange(messages[peer], {}));
  exchange.own_bundle = std::move(row_bundles[rank_ % width]);
}

void WorkerGroup::relay_along_column(std::vector<std::string>& messages, PendingExchange& exchange) {
  count_exchange();
  const uint32_t width = get_grid_width();
  uint32_t& maximum = exchange.maximum;
  std::vector<std::string> column_bundles((size_ + width - 1) / width);
  for (uint32_t source = rank_ / width * width; source < size_; ++source) {
    if (get_relay(source, rank_ % width) != rank_) continue;
    const std::string bundle = source == rank_ ? std::move(exchange.own_bundle) : receive_with_maximum(source, maximum);
    visit_envelopes(bundle, [&](const Envelope& envelope, std::string_view bytes) {
      append_value(column_bundles.at(envelope.destination / width), envelope);
      column_bundles[envelope.destination / width] += bytes;
    });
  }
  for (uint32_t peer = rank_ % width; peer < size_; peer += width) {
    if (peer != rank_) send_with_maximum(peer, std::move(column_bundles[peer / width]), maximum);
  }

  std::vector<uint32_t> direct_peers;
  for (uint32_t relay = rank_ % width; relay < size_; relay += width) {
    const std::string bundle =
        relay == rank_ ? std::move(column_bundles[rank_ / width]) : receive_with_maximum(relay, maximum);
    visit_envelopes(bundle, [&](const Envelope& envelope, std::string_view bytes) {
      messages.at(envelope.source) = bytes;
      if (envelope.length == kSentDirectly) direct_peers.push_back(envelope.source);
    });
  }
  for (const uint32_t peer : direct_peers) messages[peer] = receive_message(peer);
}

std::string WorkerGroup::reduce_to_root(std::string value, const Combiner& combine) {
  if (size_ > 1) count_exchange();
  for (uint32_t child = rank_ * kTreeFanOut + 1; child < std::min((rank_ + 1) * kTreeFanOut + 1, size_); ++child) {
    combine(value, receive_message(child));
  }
  if (rank_ == 0) return value;
  send_message((rank_ - 1) / kTreeFanOut, std::move(value));
  return {};
}

std::string WorkerGroup::broadcast_value(std::string value) {
  if (size_ > 1) count_exchange();
  if (rank_ != 0) value = receive_message((rank_ - 1) / kTreeFanOut);
  for (uint32_t child = rank_ * kTreeFanOut + 1; child < std::min((rank_ + 1) * kTreeFanOut + 1, size_); ++child) {
    send_message(child, value);
  }
  return value;
}

void WorkerGroup::reduce_words(std::vector<uint64_t>& words, uint64_t (*combine)(uint64_t, uint64_t)) {
  if (size_ == 1) return;
  std::string encoded;
  append_array(encoded, words);
  const auto combine_message = [&](std::string_view message) {
    const auto addends = ByteReader(message).read_array<uint64_t>();
    for (size_t index = 0; index < words.size(); ++index) words[index] = combine(words[index], addends.at(index));
  };
  if (size_ <= kMaxOneHopGroupSize && words.size() <= kMaxOneHopWordCount) {
    count_exchange();
    for (uint32_t distance = 1; distance < size_; ++distance) send_message((rank_ + distance) % size_, encoded);
    for (uint32_t distance = 1; distance < size_; ++distance)
      combine_message(receive_message((rank_ + size_ - distance) % size_));
    return;
  }
  encoded = broadcast_value(reduce_to_root(std::move(encoded), [&](std::string& value, std::string_view other) {
    combine_message(other);
    value.clear();
    append_array(value, words);
  }));
  words = ByteReader(encoded).read_array<uint64_t>();
}

void WorkerGroup::sum_words(std::vector<uint64_t>& words) {
  reduce_words(words, [](uint64_t left, uint64_t right) { return left + right; });
}

void WorkerGroup::maximize_words(std::vector<uint64_t>& words) {
  reduce_words(words, [](uint64_t left, uint64_t right) { return std::max(left, right); });
}

}  // namespace paulimesh
