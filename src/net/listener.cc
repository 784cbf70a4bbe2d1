#include "net/listener.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <poll.h>

#include <cerrno>
#include <vector>

#include "base/thread_start.h"
#include "net/socket_address.h"

namespace paulimesh {
namespace {

constexpr size_t kMaxPendingConnectionCount = 2048;
constexpr std::chrono::seconds kRequestTimeout{30};
constexpr int kExpiryIntervalMilliseconds = 1000;

}  // namespace

Listener::Listener(const std::string& address, const TlsContext* tls, Handler handler)
    : tls_(tls), handler_(std::move(handler)) {
  const SocketAddress resolved(address);
  if (tls == nullptr && !resolved.is_loopback()) {
    throw NetworkError(fmt::format("address {} is not a loopback address, so TLS credentials are required", address));
  }
  socket_ = resolved.create_socket();
  if (bind(socket_.get_value(), resolved.get_native_address(), resolved.get_native_size()) != 0 ||
      listen(socket_.get_value(), SOMAXCONN) != 0) {
    throw_socket_error("listen on " + address);
  }
  thread_ = std::thread([this] { run_service_loop([this] { serve_connections(); }); });
}

Listener::~Listener() {
  stopping_ = true;
  wakeup_.set_event();
  thread_.join();
}

uint16_t Listener::get_port() const {
  sockaddr_in6 address{};  // The port has the same offset in both address families.
  socklen_t size = sizeof(address);
  getsockname(socket_.get_value(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin6_port);
}

void Listener::serve_connections() {
  while (!stopping_) {
    std::vector<pollfd> entries;
    for (const auto& pending : pending_) {
      entries.push_back({pending.connection.get_descriptor(), pending.connection.get_blocked_events(), 0});
    }
    entries.push_back({wakeup_.get_descriptor(), POLLIN, 0});
    entries.push_back({socket_.get_value(), POLLIN, 0});
    poll(entries.data(), entries.size(), pending_.empty() ? -1 : kExpiryIntervalMilliseconds);
    const auto now = std::chrono::steady_clock::now();
    auto entry = entries.begin();
    for (auto pending = pending_.begin(); pending != pending_.end(); ++entry) {
      const bool is_complete = entry->revents != 0 && dispatch_request(*pending);
      pending = is_complete || now > pending->deadline ? pending_.erase(pending) : std::next(pending);
    }
    if (entries.back().revents != 0) accept_connections();
  }
}

void Listener::accept_connections() {
  for (size_t count = 0; count < kMaxPendingConnectionCount / 8; ++count) {
    FileDescriptor socket(accept4(socket_.get_value(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket.get_value() < 0) {
      // The socket stays readable while descriptors are exhausted.
      if (errno == EMFILE || errno == ENFILE) std::this_thread::sleep_for(kCancellationPollInterval);
      return;
    }
    if (pending_.size() == kMaxPendingConnectionCount) pending_.pop_front();
    pending_.push_back({Connection::adopt_accepted_socket(std::move(socket), tls_), FrameReader(kMaxRequestSize),
                        std::chrono::steady_clock::now() + kRequestTimeout});
  }
}

bool Listener::dispatch_request(PendingConnection& pending) {
  std::optional<Frame> request;
  try {
    request = pending.reader.read_frame(pending.connection);
    if (!request) return false;
    handler_(std::move(pending.connection), *request);
  } catch (const std::exception& error) {
    if (!request) send_error(pending.connection, error.what());
  }
  return true;
}

}  // namespace paulimesh
