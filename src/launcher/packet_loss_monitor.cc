#include "launcher/packet_loss_monitor.h"

#include <algorithm>

#include "logging/log.h"
#include "net/port_probe.h"

namespace paulimesh {

PacketLossMonitor::PacketLossMonitor(std::vector<std::string> peer_addresses)
    : peer_addresses_(std::move(peer_addresses)) {
  if (peer_addresses_.size() < 2) return;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_probe_loop(stop_token); });
}

void PacketLossMonitor::run_probe_loop(const std::stop_token& stop_token) {
  constexpr std::chrono::seconds kProbeInterval{2};
  constexpr int kFailedRoundCount = 3;
  auto probe_time = std::chrono::steady_clock::now();
  for (int failure_count = 0; sleep_until_stop(probe_time + kProbeInterval, stop_token);) {
    probe_time = std::chrono::steady_clock::now();
    const bool has_failed = std::ranges::all_of(peer_addresses_, [&](const std::string& address) {
      return probe_large_packets(address, stop_token) == PortState::kDropsLargePackets;
    });
    failure_count = has_failed ? std::min(failure_count + 1, kFailedRoundCount) : 0;
    const bool drops_packets = failure_count == kFailedRoundCount;
    if (drops_large_packets_.exchange(drops_packets) == drops_packets || !drops_packets) continue;
    log_warning(
        "large_packets_lost",
        {{"message",
          "the other etcd machines receive only small packets from this one, so its coordinator and etcd member "
          "stay stopped; check the network link and its MTU"}});
  }
}

}  // namespace paulimesh
