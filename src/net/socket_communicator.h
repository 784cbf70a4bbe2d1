#pragma once

#include <deque>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "engine/communicator.h"
#include "net/background_writer.h"
#include "net/peer_link.h"
#include "net/stream_router.h"
#include "net/thread_group.h"

namespace paulimesh {

struct PeerAddress {
  std::string name;
  std::string address;
};

// The link to a peer failed. If the peer closed it, the cause is on that peer; otherwise it is unreachable.
class PeerError : public Interrupted {
 public:
  PeerError(const std::string& message, std::string peer, bool closed)
      : Interrupted(message), peer_name(std::move(peer)), is_closed(closed) {}
  std::string peer_name;
  bool is_closed;
};

// One TCP connection for each pair of workers that exchange messages, opened by the lower rank at its first use.
// The calling thread reads and writes the sockets itself. It reads at most one message ahead for each peer, so TCP's
// window holds back a fast sender; a wait always reads the awaited peer, so full buffers cannot deadlock.
class SocketCommunicator final : public Communicator {
 public:
  // A peer may compute for any time. `wait.timeout` applies while it answers no probe or its messages do not arrive.
  SocketCommunicator(StreamRouter& router, const StreamId& stream, std::vector<PeerAddress> peers, uint32_t rank,
                     const TlsContext* tls, const WaitOptions& wait);
  ~SocketCommunicator() override;
  SocketCommunicator(const SocketCommunicator&) = delete;
  SocketCommunicator& operator=(const SocketCommunicator&) = delete;

  [[nodiscard]] uint32_t get_rank() const override { return rank_; }
  [[nodiscard]] uint32_t get_size() const override { return static_cast<uint32_t>(peers_.size()); }
  void send_message(uint32_t peer, std::string message) override;
  std::string receive_message(uint32_t peer) override;

  // Waits until the kernel has all queued messages, which the destructor would discard.
  void flush_messages();
  // Covers the time since the last call.
  TransitSummary take_transit_summary();

  // For StreamRouter, on any thread. `peer` is not validated yet.
  void attach_connection(uint64_t peer, Connection connection);
  [[nodiscard]] uint64_t get_sent_count(uint64_t peer) const;

 private:
  void connect_lazily(uint32_t peer);
  // Repeats `make_progress`, which waits for at most kCancellationPollInterval, until it returns true.
  void wait_for_peer(uint32_t peer, bool is_receiving, const std::function<bool()>& make_progress);
  bool spin_for_message(PeerLink& link);
  void poll_links(uint32_t peer);
  // Returns whether `peer` is reachable and, if `is_receiving`, has sent no message that is still missing here.
  bool probe_peer(uint32_t peer, bool is_receiving, std::chrono::milliseconds timeout);
  [[noreturn]] void throw_peer_error(uint32_t peer, const NetworkError& error) const;

  StreamRouter& router_;
  StreamId stream_;
  std::vector<PeerAddress> peers_;
  uint32_t rank_;
  const TlsContext* tls_;
  WaitOptions wait_;
  std::deque<PeerLink> links_;
  std::set<uint32_t> read_ahead_peers_;
  std::chrono::steady_clock::time_point next_spin_time_;
  BackgroundWriter writer_;
  std::set<uint32_t> dialed_peers_;
  ThreadGroup dialers_;
};

}  // namespace paulimesh
