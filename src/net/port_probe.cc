#include "net/port_probe.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <cerrno>
#include <condition_variable>
#include <mutex>

#include "net/network_error.h"
#include "net/socket_address.h"

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kProbePollInterval{50};
constexpr std::chrono::milliseconds kAcknowledgmentTimeout{2500};
constexpr size_t kLargePayloadBytes = 12'000;  // More than a jumbo frame.

int read_socket_error(int descriptor) {
  int error = 0;
  socklen_t size = sizeof(error);
  getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error, &size);
  return error;
}

PortState convert_connect_error(int error) {
  if (error == 0 || error == ECONNRESET) return PortState::kOpen;
  if (error == ECONNREFUSED) return PortState::kClosed;
  return error == EHOSTUNREACH || error == ENETUNREACH ? PortState::kUnreachable : PortState::kUnknown;
}

// Intervals are counted, so that a pause of this process does not expire a timeout.
PortState connect_socket(const SocketAddress& address, int descriptor, const std::stop_token& stop_token) {
  if (connect(descriptor, address.get_native_address(), address.get_native_size()) != 0 && errno != EINPROGRESS)
    return convert_connect_error(errno);
  for (auto remaining = kPortProbeTimeout; remaining.count() > 0; remaining -= kProbePollInterval) {
    if (stop_token.stop_requested()) return PortState::kUnknown;
    pollfd entry{descriptor, POLLOUT, 0};
    if (poll(&entry, 1, kProbePollInterval.count()) > 0) return convert_connect_error(read_socket_error(descriptor));
  }
  return PortState::kUnreachable;
}

PortState send_large_payload(int descriptor, const std::stop_token& stop_token) {
  const std::string payload(kLargePayloadBytes, '\0');
  const ssize_t sent_count = send(descriptor, payload.data(), payload.size(), MSG_NOSIGNAL);
  if (sent_count <= 0) return PortState::kUnknown;
  for (auto remaining = kAcknowledgmentTimeout; remaining.count() > 0; remaining -= kProbePollInterval) {
    pollfd entry{descriptor, POLLIN, 0};
    // A server that responds or closes the connection has received the first segment.
    if (poll(&entry, 1, kProbePollInterval.count()) > 0) return PortState::kOpen;
    int unacknowledged_count = 0;
    if (stop_token.stop_requested() || ioctl(descriptor, SIOCOUTQ, &unacknowledged_count) != 0)
      return PortState::kUnknown;
    if (unacknowledged_count < sent_count) return PortState::kOpen;
  }
  return PortState::kDropsLargePackets;
}

PortState run_port_probe(const std::string& address, bool sends_payload, const std::stop_token& stop_token) {
  try {
    const SocketAddress resolved(address);
    const FileDescriptor socket = resolved.create_socket();
    const PortState state = connect_socket(resolved, socket.get_value(), stop_token);
    return state == PortState::kOpen && sends_payload ? send_large_payload(socket.get_value(), stop_token) : state;
  } catch (const NetworkError&) {
    return PortState::kUnknown;
  }
}

}  // namespace

PortState probe_port(const std::string& address, const std::stop_token& stop_token) {
  return run_port_probe(address, false, stop_token);
}

PortState probe_large_packets(const std::string& address, const std::stop_token& stop_token) {
  const PortState state = run_port_probe(address, true, stop_token);
  if (state != PortState::kDropsLargePackets) return state;
  // The link may have failed entirely after the handshake.
  const PortState later_state = probe_port(address, stop_token);
  return later_state == PortState::kOpen ? state : later_state;
}

bool sleep_until_stop(std::chrono::steady_clock::time_point end_time, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop_token, end_time, [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace paulimesh
