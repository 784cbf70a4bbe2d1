#pragma once

#include <sys/socket.h>

#include <string>

#include "net/file_descriptor.h"

namespace paulimesh {

class SocketAddress {
 public:
  // Resolves "host:port" or "[IPv6 address]:port", and prefers IPv4. Throws NetworkError.
  explicit SocketAddress(const std::string& address);

  [[nodiscard]] bool is_loopback() const;
  // Returns a non-blocking TCP socket of this address family.
  [[nodiscard]] FileDescriptor create_socket() const;
  [[nodiscard]] const sockaddr* get_native_address() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  [[nodiscard]] socklen_t get_native_size() const { return size_; }

 private:
  sockaddr_storage storage_{};
  socklen_t size_ = 0;
};

// Throws NetworkError with the description of errno.
[[noreturn]] void throw_socket_error(const std::string& operation);

}  // namespace paulimesh
