#include "http/http_connection.h"

#include <array>
#include <atomic>
#include <optional>
#include <utility>

#include <fmt/format.h>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "circuit/model/job.h"
#include "http/timed_socket.h"
#include "http/transfer_lag.h"

namespace paulimesh {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using ErrorCode = boost::system::error_code;

constexpr int kHttpVersion = 11;
constexpr size_t kBlockBytes = size_t{64} << 10;
// A chunk's header or a trailer is buffered until it ends, and counts towards no limit of the body.
constexpr size_t kMaxReadBufferBytes = 2 * kBlockBytes;
constexpr std::string_view kStatusLinePrefix = "HTTP/1.1 ";
constexpr std::chrono::seconds kMaxUnconfirmedAge{1};
constexpr std::chrono::seconds kAcknowledgmentTimeout{2};
// A slower transfer is preempted when another request needs its memory.
constexpr double kMinDownloadBytesPerSecond = 1e6;
constexpr double kMinUploadBytesPerSecond = 64e3;
constexpr uint64_t kMaxUnchargedBytes = 1 << 20;

// Counts a request's body against the limit for all large bodies that the process holds.
class BodyCharge {
 public:
  BodyCharge() = default;
  ~BodyCharge() { release_bytes(); }
  BodyCharge(const BodyCharge&) = delete;
  BodyCharge& operator=(const BodyCharge&) = delete;

  void set_body_size(uint64_t byte_count) {
    if (byte_count <= kMaxUnchargedBytes) return;
    const uint64_t added_bytes = byte_count - std::exchange(charged_bytes_, byte_count);
    if (total_bytes.fetch_add(added_bytes) + added_bytes - byte_count > kSharedBodyBytes) {
      preemption_deadline = TimedSocket::Clock::now() + kPreemptionTimeout;
      reject_body();
    }
  }
  // Rejects this body, if it is charged, in favor of one that was just rejected. Each of those preempts at most one.
  void check_preemption() {
    if (charged_bytes_ > 0 && TimedSocket::Clock::now() < preemption_deadline.exchange({})) reject_body();
  }
  void release_bytes() { total_bytes -= std::exchange(charged_bytes_, 0); }

 private:
  static inline std::atomic<uint64_t> total_bytes = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

  static constexpr std::chrono::seconds kPreemptionTimeout{1};
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
  static inline std::atomic<TimedSocket::Clock::time_point> preemption_deadline{};

  [[noreturn]] void reject_body() {
    release_bytes();
    throw HttpMessageError("the coordinator is receiving large requests up to its memory limit", 503);
  }

  uint64_t charged_bytes_ = 0;
};

// While it exists, the socket calls `check_preemption` several times a second if `lag` is too large.
class SlowTransferCheck {
 public:
  SlowTransferCheck(TimedSocket& socket, const TransferLag& lag, std::function<void()> check_preemption)
      : socket_(socket) {
    socket_.check_cancellation = [&lag, check = std::move(check_preemption)] {
      if (check && lag.is_too_slow(TransferLag::Clock::now())) check();
    };
  }
  ~SlowTransferCheck() { socket_.check_cancellation = nullptr; }
  SlowTransferCheck(const SlowTransferCheck&) = delete;
  SlowTransferCheck& operator=(const SlowTransferCheck&) = delete;

 private:
  TimedSocket& socket_;
};

void check_error(const ErrorCode& error) {
  if (!error) {
    return;
  }
  if (error == http::error::buffer_overflow) {
    throw HttpMessageError(
        fmt::format("a chunk's header or a trailer exceeds the limit of {} bytes", kMaxReadBufferBytes), 413);
  }
  const bool is_closed = error == http::error::end_of_stream || error == http::error::partial_message;
  if (!is_closed && error.category() == make_error_code(http::error::bad_method).category()) {
    throw HttpMessageError("invalid HTTP message: " + error.message(), error == http::error::header_limit ? 431 : 400);
  }
  throw HttpConnectionError(error.message(), error == asio::error::timed_out);
}

HttpHeaders convert_headers(const http::fields& fields) {
  HttpHeaders headers;
  for (const auto& field : fields) {
    headers[boost::to_lower_copy(std::string(field.name_string()))] = std::string(field.value());
  }
  return headers;
}

// Beast's synchronous stream concept over an optional TLS layer.
class HttpStream {
 public:
  explicit HttpStream(HttpTlsContext context) : context_(std::move(context)) {
    if (context_) {
      tls.emplace(socket, *context_);
    }
  }

  template <typename Buffers>
  size_t read_some(const Buffers& buffers, ErrorCode& error) {
    return tls ? tls->read_some(buffers, error) : socket.read_some(buffers, error);
  }
  template <typename Buffers>
  size_t write_some(const Buffers& buffers, ErrorCode& error) {
    return tls ? tls->write_some(buffers, error) : socket.write_some(buffers, error);
  }
  // The concept requires the throwing overloads, which are never called.
  template <typename Buffers>
  size_t read_some(const Buffers& buffers);
  template <typename Buffers>
  size_t write_some(const Buffers& buffers);

  TimedSocket socket;
  std::optional<asio::ssl::stream<TimedSocket&>> tls;

 private:
  HttpTlsContext context_;
};

}  // namespace

HttpTlsContext make_http_tls_context(const TlsFiles& files) {
  auto context = std::make_shared<asio::ssl::context>(asio::ssl::context::tls);
  SSL_CTX_set_min_proto_version(context->native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_num_tickets(context->native_handle(), 0);
  SSL_CTX_set_options(context->native_handle(), SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context->native_handle(), SSL_SESS_CACHE_OFF);
  try {
    if (files.ca_file.empty()) {
      context->set_default_verify_paths();
    } else {
      context->load_verify_file(files.ca_file);
    }
    if (files.has_identity()) {
      context->use_certificate_chain_file(files.certificate_file);
      context->use_private_key_file(files.key_file, asio::ssl::context::pem);
    }
  } catch (const boost::system::system_error& error) {
    throw InvalidInput(fmt::format("cannot load ca_file '{}', certificate_file '{}' and key_file '{}': {}",
                                   files.ca_file.string(), files.certificate_file.string(), files.key_file.string(),
                                   error.what()));
  }
  context->set_verify_mode(asio::ssl::verify_peer);
  return context;
}

class HttpConnection::Implementation {
 public:
  explicit Implementation(const HttpTlsContext& tls) : stream(tls) {}

  template <typename Buffers>
  void write_buffers(const Buffers& buffers) {
    ErrorCode error;
    last_write_time = TimedSocket::Clock::now();
    asio::write(stream, buffers, error);
    check_error(error);
  }

  // A small message is one write, and so one TLS record and one packet.
  template <bool kIsRequest>
  void write_message(http::message<kIsRequest, http::empty_body>& message, const HttpHeaders& headers,
                     std::string_view body) {
    for (const auto& [name, value] : headers) {
      message.set(name, value);
    }
    std::ostringstream text;
    text << message.base() << body.substr(0, kBlockBytes);
    write_buffers(asio::buffer(text.view().substr(std::exchange(sent_prefix_bytes, 0))));
    if (body.size() > kBlockBytes) {
      write_buffers(asio::buffer(body.substr(kBlockBytes)));
    }
  }

  template <bool kIsRequest>
  void read_header(http::parser<kIsRequest, http::buffer_body>& parser) {
    is_reusable = false;
    parser.body_limit(UINT64_MAX);
    ErrorCode error;
    http::read_header(stream, buffer, parser, error);
    check_error(error);
  }

  template <bool kIsRequest>
  void read_body(http::parser<kIsRequest, http::buffer_body>& parser, const BodySink& sink) {
    std::array<char, kBlockBytes> block;  // NOLINT(cppcoreguidelines-pro-type-member-init): written before it is read.
    if (parser.content_length().value_or(kBlockBytes) >= kBlockBytes) {
      buffer.reserve(kBlockBytes);
    }
    while (!parser.is_done()) {
      parser.get().body() = {.data = block.data(), .size = block.size(), .more = true};
      ErrorCode error;
      http::read_some(stream, buffer, parser, error);
      check_error(error == http::error::need_buffer ? ErrorCode() : error);
      if (const size_t byte_count = block.size() - parser.get().body().size; byte_count > 0) {
        sink({block.data(), byte_count});
      }
    }
    is_reusable = parser.keep_alive();
  }

  HttpStream stream;
  boost::beast::flat_buffer buffer{kMaxReadBufferBytes};
  std::optional<http::request_parser<http::buffer_body>> request_parser;
  BodyCharge body_charge;
  TransferLag download_lag{kMinDownloadBytesPerSecond};  // Of the present chunked response.
  // A client sends its request after the handshake or the previous response, and so after this time.
  TimedSocket::Clock::time_point last_write_time = TimedSocket::Clock::now();
  size_t sent_prefix_bytes = 0;  // Of the next response, from kStatusLinePrefix.
  bool is_reusable = false;
};

HttpConnection::HttpConnection(const HttpTlsContext& tls) : implementation_(std::make_unique<Implementation>(tls)) {}

HttpConnection::~HttpConnection() = default;

void HttpConnection::set_timeout(std::chrono::milliseconds timeout) {
  implementation_->stream.socket.timeout = timeout;
}

void HttpConnection::set_cancellation_check(std::function<void()> check_cancellation) {
  implementation_->stream.socket.check_cancellation = std::move(check_cancellation);
}

void HttpConnection::abort_connection() { implementation_->stream.socket.abort_socket(); }

bool HttpConnection::is_reusable() const { return implementation_->is_reusable; }

void HttpConnection::disable_reuse() { implementation_->is_reusable = false; }

bool HttpConnection::is_peer_closed() const { return implementation_->stream.socket.is_peer_closed(); }

void HttpConnection::connect_to_server(const Endpoint& endpoint) {
  HttpStream& stream = implementation_->stream;
  ErrorCode error;
  asio::ip::tcp::resolver resolver(TimedSocket::get_context());
  for (const auto& entry : resolver.resolve(endpoint.host, std::to_string(endpoint.port),
                                            asio::ip::resolver_base::numeric_service, error)) {
    error = stream.socket.connect_socket(entry.endpoint());
    if (!error) {
      break;
    }
  }
  check_error(error);
  if (stream.tls) {
    // Server Name Indication, by which a reverse proxy selects its certificate, allows no IP address.
    ErrorCode address_error;
    asio::ip::make_address(endpoint.host, address_error);
    if (address_error) SSL_set_tlsext_host_name(stream.tls->native_handle(), endpoint.host.c_str());
    stream.tls->set_verify_callback(asio::ssl::host_name_verification(endpoint.host));
    stream.tls->handshake(asio::ssl::stream_base::client, error);
    check_error(error);
  }
}

void HttpConnection::write_request(const HttpRequest& request, const Endpoint& endpoint, const std::string& token) {
  http::request<http::empty_body> message;
  message.method_string(request.method);
  message.target(request.target);
  const bool is_ipv6 = endpoint.host.find(':') != std::string::npos;
  message.set(http::field::host,
              fmt::format("{}:{}", is_ipv6 ? "[" + endpoint.host + "]" : endpoint.host, endpoint.port));
  if (!token.empty()) message.set(http::field::authorization, "Bearer " + token);
  message.content_length(request.body.size());
  implementation_->write_message(message, request.headers, request.body);
}

HttpResponse HttpConnection::read_response(const BodySink& sink, std::function<bool()> should_keep_waiting,
                                           const std::function<void()>& confirm_request) {
  implementation_->stream.socket.should_keep_waiting = std::move(should_keep_waiting);
  std::optional<http::response_parser<http::buffer_body>> last_parser;
  while (true) {
    implementation_->read_header(last_parser.emplace());
    if (!confirm_request || last_parser->get().result() != http::status::processing) break;
    confirm_request();
    implementation_->write_buffers(asio::buffer(std::string_view("\n")));
  }
  auto& parser = *last_parser;
  HttpResponse response{.status = static_cast<int>(parser.get().result_int()),
                        .headers = convert_headers(parser.get())};
  const BodySink append_data = [&](std::string_view data) { response.body += data; };
  implementation_->read_body(parser, sink && response.status == 200 ? sink : append_data);
  return response;
}

void HttpConnection::adopt_socket(int descriptor) {
  check_error(implementation_->stream.socket.adopt_socket(descriptor));
}

void HttpConnection::perform_server_handshake() {
  if (auto& tls = implementation_->stream.tls) {
    TimedSocket& socket = implementation_->stream.socket;
    socket.deadline = TimedSocket::Clock::now() + socket.timeout;
    ErrorCode error;
    tls->handshake(asio::ssl::stream_base::server, error);
    check_error(error);
  }
}

bool HttpConnection::has_verified_peer() const {
  auto& tls = implementation_->stream.tls;
  return tls && SSL_get0_peer_certificate(tls->native_handle()) != nullptr &&
         SSL_get_verify_result(tls->native_handle()) == X509_V_OK;
}

HttpRequest HttpConnection::read_request_header() {
  TimedSocket& socket = implementation_->stream.socket;
  auto& parser = implementation_->request_parser.emplace();
  implementation_->body_charge.release_bytes();
  socket.deadline = TimedSocket::Clock::now() + socket.timeout;
  implementation_->read_header(parser);
  socket.deadline = TimedSocket::Clock::time_point::max();
  return {.method = std::string(parser.get().method_string()),
          .target = std::string(parser.get().target()),
          .headers = convert_headers(parser.get())};
}

std::string HttpConnection::read_request_body(uint64_t max_byte_count, const BodyReservation& reserve_bytes) {
  auto& parser = implementation_->request_parser.value();
  const auto check_size = [&](uint64_t byte_count) {
    if (byte_count > max_byte_count) {
      throw HttpMessageError(fmt::format("the request body exceeds the limit of {} bytes", max_byte_count), 413);
    }
  };
  check_size(parser.content_length().value_or(0));
  if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
    // A client need not wait for this, so it says nothing about the request's age.
    const auto last_write_time = implementation_->last_write_time;
    implementation_->write_buffers(asio::buffer(std::string_view("HTTP/1.1 100 Continue\r\n\r\n")));
    implementation_->last_write_time = last_write_time;
  }
  std::string body;
  TransferLag lag(kMinUploadBytesPerSecond);
  lag.start_wait(0, TransferLag::Clock::now());
  const SlowTransferCheck check(implementation_->stream.socket, lag,
                                [&] { implementation_->body_charge.check_preemption(); });
  implementation_->read_body(parser, [&](std::string_view data) {
    lag.finish_wait(TransferLag::Clock::now());
    const uint64_t byte_count = body.size() + data.size();
    check_size(byte_count);
    if (reserve_bytes && body.size() <= kMaxUnchargedBytes && byte_count > kMaxUnchargedBytes) {
      reserve_bytes(parser.content_length().value_or(max_byte_count));
    }
    implementation_->body_charge.set_body_size(byte_count);
    body += data;
    lag.start_wait(data.size(), TransferLag::Clock::now());
  });
  if (reserve_bytes && body.size() > kMaxUnchargedBytes) reserve_bytes(body.size());
  return body;
}

bool HttpConnection::confirm_client() {
  Implementation& connection = *implementation_;
  const auto now = TimedSocket::Clock::now();
  if (is_peer_closed()) return false;
  if (now - connection.last_write_time < kMaxUnconfirmedAge) return true;
  if (connection.sent_prefix_bytes == kStatusLinePrefix.size()) return false;
  connection.write_buffers(asio::buffer(kStatusLinePrefix.substr(connection.sent_prefix_bytes++, 1)));
  return connection.stream.socket.wait_for_acknowledgment(now + kAcknowledgmentTimeout);
}

bool HttpConnection::request_confirmation(std::chrono::milliseconds timeout) {
  Implementation& connection = *implementation_;
  const auto deadline = TimedSocket::Clock::now() + timeout;
  http::response<http::empty_body> message(http::status::processing, kHttpVersion);
  connection.write_message(message, {}, {});
  char reply = 0;
  ErrorCode error;
  connection.stream.socket.deadline = deadline;
  asio::read(connection.stream, asio::buffer(&reply, 1), error);
  connection.stream.socket.deadline = TimedSocket::Clock::time_point::max();
  // A late reply would become a part of the next request.
  if (error) connection.is_reusable = false;
  // This process may have been paused after the reply arrived.
  return !error && TimedSocket::Clock::now() < deadline;
}

void HttpConnection::write_response(const HttpResponse& response) {
  http::response<http::empty_body> message(static_cast<http::status>(response.status), kHttpVersion);
  message.keep_alive(is_reusable());
  message.content_length(response.body.size());
  implementation_->write_message(message, response.headers, response.body);
}

void HttpConnection::write_chunked_header(const HttpResponse& response) {
  http::response<http::empty_body> message(static_cast<http::status>(response.status), kHttpVersion);
  message.keep_alive(is_reusable());
  message.chunked(true);
  implementation_->download_lag = TransferLag(kMinDownloadBytesPerSecond);
  implementation_->write_message(message, response.headers, {});
}

void HttpConnection::write_chunk(std::string_view data, const std::function<void()>& check_preemption) {
  TransferLag& lag = implementation_->download_lag;
  lag.start_wait(data.size(), TransferLag::Clock::now());
  const SlowTransferCheck check(implementation_->stream.socket, lag, check_preemption);
  implementation_->write_buffers(http::make_chunk(asio::buffer(data)));
  lag.finish_wait(TransferLag::Clock::now());
}

void HttpConnection::discard_input() {
  TimedSocket& socket = implementation_->stream.socket;
  const auto deadline = TimedSocket::Clock::now() + std::chrono::seconds(2);
  socket.deadline = deadline;
  ErrorCode error;
  socket.lowest_layer().shutdown(asio::socket_base::shutdown_send, error);
  std::string block(kBlockBytes, '\0');
  while (!error && TimedSocket::Clock::now() < deadline) {
    socket.read_some(asio::buffer(block), error);
  }
}

}  // namespace paulimesh
