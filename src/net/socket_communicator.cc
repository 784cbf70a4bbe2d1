#include "net/socket_communicator.h"

#include <fmt/format.h>
#include <poll.h>

#include <algorithm>

namespace paulimesh {
namespace {

using Clock = std::chrono::steady_clock;

// A shorter message fits in the kernel's receive buffer, so reading it early would only add wakeups.
constexpr size_t kReadAheadMessageSize = 64 << 10;
constexpr int kProbesPerTimeout = 4;
constexpr std::chrono::milliseconds kFlushPollInterval{1};
constexpr std::chrono::microseconds kSpinTimeout{200};
constexpr std::chrono::milliseconds kSpinBackoff{100};

}  // namespace

SocketCommunicator::SocketCommunicator(StreamRouter& router, const StreamId& stream, std::vector<PeerAddress> peers,
                                       uint32_t rank, const TlsContext* tls, const WaitOptions& wait)
    : router_(router), stream_(stream), peers_(std::move(peers)), rank_(rank), tls_(tls), wait_(wait) {
  for (size_t peer = 0; peer < peers_.size(); ++peer) links_.emplace_back(stream_);
  router_.register_stream(stream_, *this);
}

SocketCommunicator::~SocketCommunicator() { router_.unregister_stream(stream_); }

void SocketCommunicator::attach_connection(uint64_t peer, Connection connection) {
  if (peer >= rank_) return;
  links_[peer].attach_connection(std::move(connection));
  writer_.write_messages(links_[peer]);
}

uint64_t SocketCommunicator::get_sent_count(uint64_t peer) const {
  // A connection that cannot be opened is reported by the rank that opens it.
  return peer < links_.size() && links_[peer].get_descriptor() >= 0 ? links_[peer].get_sent_count() : 0;
}

// Each handshake takes several round trips, so those of one exchange run in parallel.
void SocketCommunicator::connect_lazily(uint32_t peer) {
  if (peer < rank_ || links_[peer].get_descriptor() >= 0 || !dialed_peers_.insert(peer).second) return;
  const auto dial_peer = [this, peer] {
    try {
      Connection connection = Connection::connect_to(peers_[peer].address, tls_, wait_);
      send_frame(connection, make_frame(FrameType::kOpenStream, {}, stream_, rank_), wait_);
      links_[peer].attach_connection(std::move(connection));
      writer_.write_messages(links_[peer]);
    } catch (const std::exception&) {
      links_[peer].record_connect_error(std::current_exception());
    }
  };
  // Over loopback a handshake takes only processor time, and hundreds of workers may share the processors.
  if (peers_[peer].address.starts_with("127.")) {
    dial_peer();
  } else {
    dialers_.start_task(dial_peer);
  }
}

void SocketCommunicator::send_message(uint32_t peer, std::string message) {
  connect_lazily(peer);
  links_[peer].queue_message(std::move(message));
  writer_.write_messages(links_[peer]);
}

std::string SocketCommunicator::receive_message(uint32_t peer) {
  connect_lazily(peer);
  PeerLink& link = links_[peer];
  const uint64_t wait_start_time = get_monotonic_nanoseconds();
  if (!spin_for_message(link)) {
    wait_for_peer(peer, true, [&] {
      poll_links(peer);
      return link.can_take_message();
    });
  }
  try {
    std::string message = link.take_message(wait_start_time);
    if (message.size() >= kReadAheadMessageSize) read_ahead_peers_.insert(peer);
    return message;
  } catch (const NetworkError& error) {
    throw_peer_error(peer, error);
  }
}

// Peers in lock-step mostly answer within the time that an idle processor takes to wake up.
bool SocketCommunicator::spin_for_message(PeerLink& link) {
  const auto start_time = Clock::now();
  for (auto now = start_time; !link.read_available();) {
    if (now < next_spin_time_ || now > start_time + kSpinTimeout) return false;
    std::this_thread::yield();
    const auto yield_time = std::exchange(now, Clock::now());
    // A long yield shows that the processor is contended. A thread that sleeps then runs again sooner.
    if (now > yield_time + kSpinTimeout) next_spin_time_ = now + kSpinBackoff;
  }
  return true;
}

void SocketCommunicator::flush_messages() {
  for (uint32_t peer = 0; peer < get_size(); ++peer) {
    wait_for_peer(peer, false, [&] {
      if (links_[peer].write_queued_messages()) return true;
      std::this_thread::sleep_for(kFlushPollInterval);
      return false;
    });
  }
}

TransitSummary SocketCommunicator::take_transit_summary() {
  TransitSummary summary;
  for (uint32_t peer = 0; peer < get_size(); ++peer) {
    const double seconds = links_[peer].take_transit_seconds();
    summary.other_seconds += std::min(seconds, summary.slowest_seconds);
    if (seconds > summary.slowest_seconds) summary = {peer, seconds, summary.other_seconds};
  }
  return summary;
}

void SocketCommunicator::poll_links(uint32_t peer) {
  PeerLink& link = links_[peer];
  if (link.get_descriptor() < 0) {
    link.wait_for_connection(kCancellationPollInterval);
    link.read_available();
    return;
  }
  std::vector<uint32_t> polled_peers{peer};
  std::vector<pollfd> entries{{link.get_descriptor(), POLLIN, 0}};
  for (const uint32_t other : read_ahead_peers_) {
    if (other == peer || links_[other].can_take_message()) continue;
    polled_peers.push_back(other);
    entries.push_back({links_[other].get_descriptor(), POLLIN, 0});
  }
  const int ready_count = poll(entries.data(), entries.size(), static_cast<int>(kCancellationPollInterval.count()));
  for (size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].revents != 0 || ready_count == 0) links_[polled_peers[index]].read_available();
  }
}

void SocketCommunicator::wait_for_peer(uint32_t peer, bool is_receiving, const std::function<bool()>& make_progress) {
  const auto probe_interval = wait_.timeout / kProbesPerTimeout;
  auto probe_time = Clock::now() + probe_interval;
  size_t partial_size = links_[peer].get_partial_size();
  int failed_probe_count = 0;
  while (!make_progress()) {
    if (wait_.is_cancelled()) throw Interrupted("the attempt was cancelled");
    const auto now = Clock::now();
    if (now < probe_time) continue;
    probe_time = now + probe_interval;
    const bool has_progress = links_[peer].get_partial_size() != partial_size;
    partial_size = links_[peer].get_partial_size();
    failed_probe_count = has_progress || probe_peer(peer, is_receiving, probe_interval) ? 0 : failed_probe_count + 1;
    if (failed_probe_count == kProbesPerTimeout && !make_progress()) {
      throw_peer_error(peer, NetworkError(fmt::format("no data arrived within {} ms", wait_.timeout.count())));
    }
  }
}

bool SocketCommunicator::probe_peer(uint32_t peer, bool is_receiving, std::chrono::milliseconds timeout) {
  const WaitOptions options{timeout, wait_.cancelled};
  try {
    Connection connection = Connection::connect_to(peers_[peer].address, tls_, options);
    send_frame(connection, make_frame(FrameType::kProbeStream, {}, stream_, rank_), options);
    const uint64_t sent_count = receive_frame(connection, FrameType::kReply, 0, options).header.sequence;
    return !is_receiving || sent_count <= links_[peer].get_received_count();
  } catch (const NetworkError&) {
    return false;
  }
}

void SocketCommunicator::throw_peer_error(uint32_t peer, const NetworkError& error) const {
  if (wait_.is_cancelled()) throw Interrupted("the attempt was cancelled");
  throw PeerError(fmt::format("the link from {} to {} failed: {}", peers_[rank_].name, peers_[peer].name, error.what()),
                  peers_[peer].name, dynamic_cast<const ConnectionClosed*>(&error) != nullptr);
}

}  // namespace paulimesh
