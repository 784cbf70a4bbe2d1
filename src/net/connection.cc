#include "net/connection.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <climits>
#include <utility>

#include "net/socket_address.h"

namespace paulimesh {
namespace {

int clamp_to_int(size_t size) { return static_cast<int>(std::min<size_t>(size, INT_MAX)); }

int get_retransmission_count(int descriptor) {
  tcp_info information{};
  socklen_t size = sizeof(information);
  return getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &information, &size) == 0 ? information.tcpi_retransmits : 0;
}

}  // namespace

void Connection::SessionDeleter::operator()(ssl_st* session) const { SSL_free(session); }

Connection::Connection(FileDescriptor socket, const TlsContext* tls)
    : socket_(std::move(socket)), blocked_events_(POLLIN) {
  const int enabled = 1;
  setsockopt(get_descriptor(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  if (tls == nullptr) return;
  session_.reset(SSL_new(tls->get_native_handle()));
  if (!session_ || SSL_set_fd(session_.get(), get_descriptor()) != 1) throw NetworkError(take_tls_error());
}

Connection Connection::connect_to(const std::string& address, const TlsContext* tls, const WaitOptions& options) {
  const SocketAddress resolved(address);
  Connection connection(resolved.create_socket(), tls);
  const int descriptor = connection.get_descriptor();
  if (::connect(descriptor, resolved.get_native_address(), resolved.get_native_size()) != 0 && errno != EINPROGRESS) {
    throw_socket_error("connect to " + address);
  }
  connection.blocked_events_ = POLLOUT;
  connection.wait_until_ready(options);
  int error = 0;
  socklen_t error_size = sizeof(error);
  getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error, &error_size);
  if (error != 0) {
    errno = error;
    throw_socket_error("connect to " + address);
  }
  while (tls != nullptr && connection.check_tls_result(SSL_connect(connection.session_.get())) == 0) {
    connection.wait_until_ready(options);
  }
  return connection;
}

Connection Connection::adopt_accepted_socket(FileDescriptor socket, const TlsContext* tls) {
  Connection connection(std::move(socket), tls);
  if (tls != nullptr) SSL_set_accept_state(connection.session_.get());
  return connection;
}

size_t Connection::read_available(std::span<char> buffer) {
  if (session_) {
    ERR_clear_error();  // SSL_get_error would report an earlier, unrelated error of this thread.
    return check_tls_result(SSL_read(session_.get(), buffer.data(), clamp_to_int(buffer.size())));
  }
  return check_socket_result(recv(get_descriptor(), buffer.data(), buffer.size(), 0), POLLIN);
}

size_t Connection::write_available(std::string_view head, std::string_view body) {
  if (session_) {
    ERR_clear_error();
    if (head.empty()) return check_tls_result(SSL_write(session_.get(), body.data(), clamp_to_int(body.size())));
    // One TLS record, and so one packet, for a short frame.
    std::string record(head);
    record += body.substr(0, SSL3_RT_MAX_PLAIN_LENGTH - head.size());
    return check_tls_result(SSL_write(session_.get(), record.data(), clamp_to_int(record.size())));
  }
  std::array<iovec, 2> parts{
      {{const_cast<char*>(head.data()), head.size()}, {const_cast<char*>(body.data()), body.size()}}};
  msghdr message{};
  message.msg_iov = parts.data();
  message.msg_iovlen = parts.size();
  return check_socket_result(sendmsg(get_descriptor(), &message, MSG_NOSIGNAL), POLLOUT);
}

void Connection::wait_until_ready(const WaitOptions& options) const {
  bool was_at_limit = false;
  // Counting intervals, not clock time, keeps a suspension of this process from expiring the timeout.
  for (auto remaining = options.timeout; remaining.count() > 0; remaining -= kCancellationPollInterval) {
    if (options.is_cancelled()) throw NetworkError("the operation was cancelled");
    pollfd entry{get_descriptor(), blocked_events_, 0};
    if (poll(&entry, 1, static_cast<int>(std::min(remaining, kCancellationPollInterval).count())) > 0) return;
    const bool is_at_limit = options.max_retransmission_count > 0 &&
                             get_retransmission_count(get_descriptor()) >= options.max_retransmission_count;
    // The last retransmission gets one poll interval for its acknowledgment.
    if (std::exchange(was_at_limit, is_at_limit) && is_at_limit) {
      throw NetworkError(fmt::format("no acknowledgment after {} retransmissions; check the network link and its MTU",
                                     options.max_retransmission_count));
    }
  }
  throw NetworkError(fmt::format("no response within {} ms", options.timeout.count()));
}

size_t Connection::check_socket_result(ssize_t result, short events) {
  if (result > 0) return static_cast<size_t>(result);
  if (result == 0) throw ConnectionClosed("the peer closed the connection");
  if (errno != EAGAIN && errno != EINTR) throw_socket_error(events == POLLIN ? "receive" : "send");
  blocked_events_ = events;
  return 0;
}

size_t Connection::check_tls_result(int result) {
  if (result > 0) return static_cast<size_t>(result);
  switch (SSL_get_error(session_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      blocked_events_ = POLLIN;
      return 0;
    case SSL_ERROR_WANT_WRITE:
      blocked_events_ = POLLOUT;
      return 0;
    case SSL_ERROR_ZERO_RETURN:
    case SSL_ERROR_SYSCALL:
      ERR_clear_error();
      throw ConnectionClosed("the peer closed the connection");
    default:
      throw NetworkError("TLS failure: " + take_tls_error());
  }
}

CorkScope::CorkScope(const Connection& connection, size_t byte_count)
    : descriptor_(connection.session_ && byte_count > SSL3_RT_MAX_PLAIN_LENGTH ? connection.get_descriptor() : -1) {
  set_cork(1);
}

CorkScope::~CorkScope() { set_cork(0); }

void CorkScope::set_cork(int is_enabled) const {
  if (descriptor_ >= 0) setsockopt(descriptor_, IPPROTO_TCP, TCP_CORK, &is_enabled, sizeof(is_enabled));
}

}  // namespace paulimesh
