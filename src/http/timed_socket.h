#pragma once

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <chrono>
#include <functional>
#include <mutex>
#include <utility>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace paulimesh {

// A TCP socket with Asio's synchronous stream interface and a timeout, which Asio's own blocking calls lack.
class TimedSocket {
 public:
  using Clock = std::chrono::steady_clock;
  using Socket = boost::asio::ip::tcp::socket;
  using ErrorCode = boost::system::error_code;
  using lowest_layer_type = Socket::lowest_layer_type;  // NOLINT(readability-identifier-naming): required by Asio.
  using executor_type = Socket::executor_type;          // NOLINT(readability-identifier-naming): required by Asio.

  std::chrono::milliseconds timeout{0};
  Clock::time_point deadline = Clock::time_point::max();
  // If it is set, a read that has timed out continues while it returns true. Each read calls a fresh copy, so
  // that its state describes one period of silence.
  std::function<bool()> should_keep_waiting;
  // If it is set, it is called before each read or write and several times a second while one waits. It may throw.
  std::function<void()> check_cancellation;

  // Sockets need an io_context, but it is never run.
  static boost::asio::io_context& get_context() {
    static boost::asio::io_context context;
    return context;
  }

  lowest_layer_type& lowest_layer() { return socket_.lowest_layer(); }
  executor_type get_executor() { return socket_.get_executor(); }

  ErrorCode adopt_socket(int descriptor) {
    const std::scoped_lock lock(mutex_);
    ErrorCode error;
    socket_.close(error);
    socket_.assign(boost::asio::ip::tcp::v4(), descriptor, error);
    socket_.set_option(boost::asio::ip::tcp::no_delay(true), error);
    socket_.non_blocking(true, error);
    return is_aborted_ ? boost::asio::error::operation_aborted : error;
  }

  ErrorCode connect_socket(const boost::asio::ip::tcp::endpoint& endpoint) {
    const int descriptor = ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
    if (descriptor < 0) {
      return {errno, boost::system::system_category()};
    }
    enable_keepalive(descriptor);
    ErrorCode error = adopt_socket(descriptor);
    if (error || ::connect(descriptor, endpoint.data(), endpoint.size()) == 0) {
      return error;
    }
    int code = errno;
    if (code == EINPROGRESS && wait_until_ready(POLLOUT, error)) {
      socklen_t size = sizeof(code);
      ::getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &code, &size);
    }
    return error ? error : ErrorCode(code, boost::system::system_category());
  }

  void abort_socket() {
    const std::scoped_lock lock(mutex_);
    is_aborted_ = true;
    if (socket_.is_open()) {
      ::shutdown(socket_.native_handle(), SHUT_RDWR);
    }
  }

  bool is_peer_closed(int wait_milliseconds = 0) {
    pollfd entry{.fd = socket_.native_handle(), .events = POLLRDHUP, .revents = 0};
    return ::poll(&entry, 1, wait_milliseconds) > 0;
  }

  // Returns whether the peer acknowledges all written bytes by `end`, and has not closed its side.
  bool wait_for_acknowledgment(Clock::time_point end) {
    int byte_count = 0;
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-vararg)
    while (::ioctl(socket_.native_handle(), SIOCOUTQ, &byte_count) == 0 && byte_count > 0) {
      if (is_peer_closed(1) || Clock::now() >= end) return false;
    }
    return !is_peer_closed();
  }

  template <typename Buffers>
  size_t read_some(const Buffers& buffers, ErrorCode& error) {
    const std::function<bool()> should_continue = should_keep_waiting;
    while (true) {
      const size_t byte_count = repeat_until_ready(POLLIN, error, [&] { return socket_.read_some(buffers, error); });
      if (error != boost::asio::error::timed_out || !should_continue || !should_continue()) return byte_count;
    }
  }

  template <typename Buffers>
  size_t write_some(const Buffers& buffers, ErrorCode& error) {
    return repeat_until_ready(POLLOUT, error, [&] { return socket_.write_some(buffers, error); });
  }

 private:
  // A client may wait long for a response, so the kernel has to notice a connection that was lost without a reset.
  static void enable_keepalive(int descriptor) {
    const auto set_option = [&](int level, int name, int value) {
      ::setsockopt(descriptor, level, name, &value, sizeof(value));
    };
    constexpr int kIntervalSeconds = 5;
    constexpr int kTimeoutMilliseconds = 20'000;
    set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(IPPROTO_TCP, TCP_KEEPIDLE, kIntervalSeconds);
    set_option(IPPROTO_TCP, TCP_KEEPINTVL, kIntervalSeconds);
    set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kTimeoutMilliseconds);
  }

  static constexpr std::chrono::milliseconds kCheckInterval{100};

  template <typename Operation>
  size_t repeat_until_ready(int16_t events, ErrorCode& error, const Operation& operation) {
    while (true) {
      if (check_cancellation) check_cancellation();
      const size_t byte_count = operation();
      if (error != boost::asio::error::would_block || !wait_until_ready(events, error)) return byte_count;
    }
  }

  bool wait_until_ready(int16_t events, ErrorCode& error) {
    const Clock::time_point end = std::min(deadline, Clock::now() + timeout);
    pollfd entry{.fd = socket_.native_handle(), .events = events, .revents = 0};
    do {
      auto remaining = std::chrono::ceil<std::chrono::milliseconds>(end - Clock::now()).count();
      if (check_cancellation) {
        check_cancellation();
        remaining = std::min(remaining, kCheckInterval.count());
      }
      if (::poll(&entry, 1, static_cast<int>(std::max<int64_t>(remaining, 0))) > 0) {
        return true;
      }
    } while (Clock::now() < end);
    error = boost::asio::error::timed_out;
    return false;
  }

  Socket socket_{get_context()};
  std::mutex mutex_;
  bool is_aborted_ = false;
};

}  // namespace paulimesh
