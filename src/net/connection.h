#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "net/file_descriptor.h"
#include "net/network_error.h"
#include "net/tls_context.h"

struct ssl_st;

namespace paulimesh {

// The longest time for which a blocking call ignores WaitOptions::cancelled.
inline constexpr std::chrono::milliseconds kCancellationPollInterval{100};

struct WaitOptions {
  std::chrono::milliseconds timeout{10'000};  // For each wait without progress.
  const std::atomic<bool>* cancelled = nullptr;
  // Unless it is 0, a wait also fails after this many consecutive TCP retransmission timeouts. A peer that merely does
  // not read causes none.
  int max_retransmission_count = 0;

  [[nodiscard]] bool is_cancelled() const { return cancelled != nullptr && *cancelled; }
};

// A non-blocking TCP connection, optionally under TLS. Not thread-safe. Methods throw NetworkError.
class Connection {
 public:
  // Connects and completes the TLS handshake.
  static Connection connect_to(const std::string& address, const TlsContext* tls, const WaitOptions& options);
  // The TLS handshake proceeds inside read_available.
  static Connection adopt_accepted_socket(FileDescriptor socket, const TlsContext* tls);

  // These return the number of bytes transferred, which is 0 if the call would block.
  size_t read_available(std::span<char> buffer);
  // Writes a prefix of `head` followed by `body`. After a result of 0, the next call must pass the same bytes.
  size_t write_available(std::string_view head, std::string_view body);

  // Waits until the last call that returned 0 can make progress.
  void wait_until_ready(const WaitOptions& options) const;
  [[nodiscard]] short get_blocked_events() const { return blocked_events_; }
  [[nodiscard]] int get_descriptor() const { return socket_.get_value(); }

 private:
  friend class CorkScope;

  struct SessionDeleter {
    void operator()(ssl_st* session) const;
  };

  Connection(FileDescriptor socket, const TlsContext* tls);
  size_t check_socket_result(ssize_t result, short events);
  size_t check_tls_result(int result);

  FileDescriptor socket_;
  std::unique_ptr<ssl_st, SessionDeleter> session_;
  short blocked_events_;
};

// While it exists, the kernel sends only full segments. TLS writes 16 KiB at a time, and each such write would
// otherwise pass through the network stack and wake the receiver. Has no effect for a write of `byte_count` bytes that
// is short.
class CorkScope {
 public:
  CorkScope(const Connection& connection, size_t byte_count);
  ~CorkScope();
  CorkScope(const CorkScope&) = delete;
  CorkScope& operator=(const CorkScope&) = delete;

 private:
  void set_cork(int is_enabled) const;

  int descriptor_;  // -1 without an effect.
};

}  // namespace paulimesh
