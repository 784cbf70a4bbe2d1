#include "net/socket_address.h"

#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>

#include <cerrno>
#include <cstring>
#include <system_error>

#include "net/network_error.h"

namespace paulimesh {

void throw_socket_error(const std::string& operation) {
  const int error = errno;
  const std::string message = fmt::format("{}: {}", operation, std::generic_category().message(error));
  if (error == ECONNRESET || error == EPIPE) throw ConnectionClosed(message);
  throw NetworkError(message);
}

SocketAddress::SocketAddress(const std::string& address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string::npos) throw NetworkError(fmt::format("address '{}' is not host:port", address));
  std::string host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  addrinfo hints{};
  hints.ai_socktype = SOCK_STREAM;
  hints.ai_flags = AI_NUMERICSERV;
  addrinfo* results = nullptr;
  if (const int status = getaddrinfo(host.c_str(), address.c_str() + separator + 1, &hints, &results); status != 0) {
    throw NetworkError(fmt::format("cannot resolve address '{}': {}", address, gai_strerror(status)));
  }
  const addrinfo* selected = results;
  while (selected->ai_family != AF_INET && selected->ai_next != nullptr) selected = selected->ai_next;
  std::memcpy(&storage_, selected->ai_addr, selected->ai_addrlen);
  size_ = selected->ai_addrlen;
  freeaddrinfo(results);
}

bool SocketAddress::is_loopback() const {
  if (storage_.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(&storage_)->sin6_addr);
  }
  return ntohl(reinterpret_cast<const sockaddr_in*>(&storage_)->sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

FileDescriptor SocketAddress::create_socket() const {
  FileDescriptor descriptor(socket(storage_.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (descriptor.get_value() < 0) throw_socket_error("socket");
  // On outgoing sockets too: an ephemeral port must not prevent a restarted daemon from listening on it.
  const int enabled = 1;
  setsockopt(descriptor.get_value(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  return descriptor;
}

}  // namespace paulimesh
