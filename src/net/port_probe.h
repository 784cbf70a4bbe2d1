#pragma once

// Probes that the peer's kernel answers, so that their outcome does not depend on the load of its processes.

#include <chrono>
#include <cstdint>
#include <stop_token>
#include <string>

namespace paulimesh {

enum class PortState : uint8_t {
  kUnknown,  // The probe was stopped, or has failed on this machine.
  kOpen,
  kClosed,  // No process listens.
  kUnreachable,
  kDropsLargePackets  // The handshake passes, but no byte of a full segment is acknowledged.
};

// The kernel repeats a lost SYN after 1 s.
inline constexpr std::chrono::milliseconds kPortProbeTimeout{1400};

// Opens a TCP connection to "host:port".
PortState probe_port(const std::string& address, const std::stop_token& stop_token);
// Also sends several full segments of zeros, which the server has to ignore.
PortState probe_large_packets(const std::string& address, const std::stop_token& stop_token);

// Returns false, at once, if a stop is requested.
bool sleep_until_stop(std::chrono::steady_clock::time_point end_time, const std::stop_token& stop_token);

}  // namespace paulimesh
