#pragma once

#include <atomic>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

namespace paulimesh {

// Leases and Raft's heartbeats need only small packets. So a machine that cannot send large ones would keep both
// leaderships, and commit nothing. This class detects that from a thread of its own.
class PacketLossMonitor {
 public:
  // With fewer than two peers the faulty end of a link is unknown, and nothing is probed.
  explicit PacketLossMonitor(std::vector<std::string> peer_addresses);

  // Whether all peers have accepted the connections of several probes in a row, and none has received their large
  // packets.
  [[nodiscard]] bool drops_large_packets() const { return drops_large_packets_; }

 private:
  void run_probe_loop(const std::stop_token& stop_token);

  const std::vector<std::string> peer_addresses_;
  std::atomic<bool> drops_large_packets_ = false;
  std::jthread thread_;
};

}  // namespace paulimesh
