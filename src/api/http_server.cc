#include "api/http_server.h"

#include <sys/socket.h>

#include <atomic>
#include <list>
#include <set>
#include <thread>

#include <fmt/format.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/address_space.h"
#include "circuit/model/job.h"
#include "logging/json_text.h"
#include "logging/log.h"
#include "logging/mutex.h"

// A coordinator accepts 16,384 connections, and closes one after 10 s without a complete header or 60 s between
// requests. A client that closes only its sending side abandons its request too.

namespace paulimesh {
namespace {

namespace ip = boost::asio::ip;

constexpr size_t kMaxConnectionCount = 16'384;
constexpr size_t kMaxClientCount = kMaxConnectionCount / 4 * 3;  // The others are left to the daemons.
constexpr std::chrono::seconds kFirstRequestTimeout{10};
constexpr std::chrono::seconds kIdleTimeout{60};
constexpr std::chrono::seconds kTransferTimeout{30};
constexpr std::chrono::milliseconds kAcceptRetryDelay{50};

constexpr const char* kJsonType = "application/json";

void add_default_headers(HttpResponse& response, const std::string& content_type) {
  response.headers.insert({{"content-type", response.status == 200 ? content_type : kJsonType},
                           {"cache-control", "no-store"},
                           {"x-content-type-options", "nosniff"},
                           {"content-security-policy", "default-src 'self'; frame-ancestors 'none'"}});
}

}  // namespace

std::string HttpExchange::get_header(const std::string& name) const {
  const auto header = request_.headers.find(name);
  return header == request_.headers.end() ? "" : header->second;
}

bool HttpExchange::acquire_client_slot() {
  is_over_client_limit_ = !acquire_slot_();
  return !is_over_client_limit_;
}

const std::string& HttpExchange::read_body(uint64_t max_byte_count, BodyReservation reservation) {
  if (!std::exchange(has_read_body_, true)) {
    body_reservation_ = std::move(reservation);
    request_.body = connection_.read_request_body(max_byte_count, body_reservation_);
  }
  return request_.body;
}

void HttpExchange::write_chunk(std::string_view data) {
  if (check_chunk_) check_chunk_();
  if (!std::exchange(is_streaming_, true)) {
    HttpResponse response;
    add_default_headers(response, content_type_);
    if (is_over_client_limit_) connection_.disable_reuse();
    connection_.write_chunked_header(response);
  }
  if (!data.empty()) connection_.write_chunk(data, check_preemption_);
}

bool HttpExchange::finish_response(HttpResponse response) {
  if (is_streaming_) {
    if (response.status == 200) connection_.write_chunk({});
    return response.status == 200 && connection_.is_reusable();
  }
  if (get_header("transfer-encoding").empty() && std::atoll(get_header("content-length").c_str()) == 0) read_body(0);
  add_default_headers(response, content_type_);
  if (is_over_client_limit_) connection_.disable_reuse();
  connection_.write_response(response);
  if (!connection_.is_reusable()) connection_.discard_input();
  return connection_.is_reusable();
}

HttpResponse make_error_response(int status, const std::string& message) {
  static const std::map<int, const char*> codes = {{400, "invalid_input"},  {401, "unauthorized"},  {403, "forbidden"},
                                                   {404, "not_found"},      {409, "conflict"},      {410, "data_lost"},
                                                   {413, "too_large"},      {429, "too_many_jobs"}, {431, "too_large"},
                                                   {500, "internal_error"}, {503, "unavailable"}};
  HttpResponse response{status, dump_json({{"error", {{"code", codes.at(status)}, {"message", message}}}})};
  if (status == 401) response.headers["www-authenticate"] = "Bearer";
  return response;
}

class HttpServer::Implementation {
 public:
  Implementation(const Endpoint& endpoint, const TlsFiles& tls, Handler handler, uint64_t max_client_count)
      : tls_(endpoint.uses_tls ? make_http_tls_context(tls) : nullptr),
        handler_(std::move(handler)),
        free_client_count_(std::min<uint64_t>(max_client_count, kMaxClientCount)) {
    std::set<ip::tcp::endpoint> addresses;
    for (const auto& entry : ip::tcp::resolver(context_).resolve(endpoint.host, std::to_string(endpoint.port), {})) {
      if (!tls_ && !entry.endpoint().address().is_loopback()) {
        throw InvalidInput(fmt::format("listening on {}, which is not a loopback address, needs TLS", endpoint.host));
      }
      addresses.insert(entry.endpoint());
    }
    for (const ip::tcp::endpoint& address : addresses) {
      try {
        acceptors_.emplace_back(context_, address);
      } catch (const boost::system::system_error& error) {
        // A host's IPv6 address, which sorts last, may be disabled.
        if (address.address().is_v6() && !acceptors_.empty()) continue;
        throw std::runtime_error(
            fmt::format("cannot listen on {}:{}: {}", endpoint.host, endpoint.port, error.code().message()));
      }
    }
    for (ip::tcp::acceptor& acceptor : acceptors_) {
      accept_threads_.emplace_back([this, descriptor = acceptor.native_handle()] { accept_connections(descriptor); });
    }
  }

  ~Implementation() {
    is_stopping_ = true;
    for (ip::tcp::acceptor& acceptor : acceptors_) ::shutdown(acceptor.native_handle(), SHUT_RDWR);
    accept_threads_.clear();
    for (Session& session : sessions_) {
      if (const auto connection = session.connection.lock()) connection->abort_connection();
    }
  }

  Implementation(const Implementation&) = delete;
  Implementation& operator=(const Implementation&) = delete;

  [[nodiscard]] uint16_t get_port() const { return acceptors_.front().local_endpoint().port(); }

 private:
  struct Session {
    std::weak_ptr<HttpConnection> connection;  // Expires when the thread ends.
    std::jthread thread;
  };

  void accept_connections(int listener) {
    while (!is_stopping_) {
      try {
        const int descriptor = ::accept4(listener, nullptr, nullptr, SOCK_CLOEXEC);
        if (descriptor < 0) throw std::system_error(errno, std::generic_category(), "accept");
        restore_address_space_reserve();
        auto connection = std::make_shared<HttpConnection>(tls_);
        connection->adopt_socket(descriptor);
        const MutexLock lock(mutex_);
        sessions_.remove_if([](const Session& session) { return session.connection.expired(); });
        if (sessions_.size() >= kMaxConnectionCount) throw std::runtime_error("too many connections");
        sessions_.emplace_back().connection = connection;
        sessions_.back().thread = std::jthread([this, owned = std::move(connection)] { serve_connection(*owned); });
      } catch (const std::exception& error) {
        if (is_stopping_) return;
        log_warning("connection_rejected", {{"message", error.what()}});
        std::this_thread::sleep_for(kAcceptRetryDelay);
      }
    }
  }

  bool take_client_slot() {
    uint64_t free_count = free_client_count_;
    while (free_count > 0 && !free_client_count_.compare_exchange_weak(free_count, free_count - 1)) {
    }
    return free_count > 0;
  }

  bool serve_request(HttpConnection& connection, bool& has_client_slot) {
    try {
      HttpExchange exchange(connection, connection.read_request_header(),
                            [&] { return has_client_slot = has_client_slot || take_client_slot(); });
      connection.set_timeout(kTransferTimeout);
      return exchange.finish_response(handler_(exchange));
    } catch (const HttpMessageError& error) {
      HttpResponse response = make_error_response(error.status, error.what());
      add_default_headers(response, kJsonType);
      connection.write_response(response);
      connection.discard_input();
      return false;
    }
  }

  void serve_connection(HttpConnection& connection) {
    bool has_client_slot = false;
    try {
      connection.set_timeout(kFirstRequestTimeout);
      connection.perform_server_handshake();
      while (serve_request(connection, has_client_slot)) connection.set_timeout(kIdleTimeout);
    } catch (const HttpConnectionError&) {  // NOLINT(bugprone-empty-catch): the client has gone.
    } catch (const std::exception& error) {
      log_warning("request_failed", {{"message", error.what()}});
    }
    if (has_client_slot) ++free_client_count_;
  }

  const HttpTlsContext tls_;
  const Handler handler_;
  std::atomic<uint64_t> free_client_count_;
  boost::asio::io_context context_;
  std::list<ip::tcp::acceptor> acceptors_;
  std::atomic<bool> is_stopping_ = false;
  Mutex mutex_;
  std::list<Session> sessions_ PAULIMESH_GUARDED_BY(mutex_);
  std::vector<std::jthread> accept_threads_;
};

HttpServer::HttpServer(const Endpoint& endpoint, const TlsFiles& tls, Handler handler, uint64_t max_client_count)
    : implementation_(std::make_unique<Implementation>(endpoint, tls, std::move(handler), max_client_count)) {}

HttpServer::~HttpServer() = default;

uint16_t HttpServer::get_port() const { return implementation_->get_port(); }

}  // namespace paulimesh
