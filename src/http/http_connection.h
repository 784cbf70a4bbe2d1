#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <stdexcept>
#include <string_view>

#include "http/cluster_config.h"
#include "http/http_client.h"

namespace boost::asio::ssl {
class context;
}

namespace paulimesh {

using HttpTlsContext = std::shared_ptr<boost::asio::ssl::context>;

// Throws InvalidInput if a file cannot be loaded.
HttpTlsContext make_http_tls_context(const TlsFiles& files);

// The connection failed or was closed.
class HttpConnectionError : public std::runtime_error {
 public:
  HttpConnectionError(const std::string& message, bool timed_out)
      : std::runtime_error(message), is_timeout(timed_out) {}
  bool is_timeout;
};

// The peer's message is malformed or too large; `status` is the one to respond with.
class HttpMessageError : public HttpConnectionError {
 public:
  HttpMessageError(const std::string& message, int http_status)
      : HttpConnectionError(message, false), status(http_status) {}
  int status;
};

// The process holds this many bytes of large request bodies, plus one body.
inline constexpr uint64_t kSharedBodyBytes = uint64_t{512} << 20;
// Is called with the most that a request's body can hold once it is large, and with its size once it is complete.
using BodyReservation = std::function<void(uint64_t byte_count)>;

// One blocking HTTP/1.1 connection, on either side. Methods throw HttpConnectionError.
class HttpConnection {
 public:
  // `tls` is null for plain text.
  explicit HttpConnection(const HttpTlsContext& tls);
  ~HttpConnection();
  HttpConnection(const HttpConnection&) = delete;
  HttpConnection& operator=(const HttpConnection&) = delete;

  // The longest silence that the following calls accept.
  void set_timeout(std::chrono::milliseconds timeout);
  // See HttpRequest::check_cancellation.
  void set_cancellation_check(std::function<void()> check_cancellation);
  // Makes the present and all later calls fail. May be called from any thread.
  void abort_connection();
  [[nodiscard]] bool is_reusable() const;
  // Makes the next response announce that the connection closes.
  void disable_reuse();
  // Whether the peer has closed its side of the connection. Does not block.
  [[nodiscard]] bool is_peer_closed() const;

  void connect_to_server(const Endpoint& endpoint);
  // Sends `token`, unless it is empty, as a bearer token.
  void write_request(const HttpRequest& request, const Endpoint& endpoint, const std::string& token);
  // If `sink` is set, it receives the body of a response with status 200. If `should_keep_waiting` is set, it is
  // called at each timeout, and the read continues if it returns true. For `confirm_request`, see HttpRequest.
  HttpResponse read_response(const BodySink& sink, std::function<bool()> should_keep_waiting = nullptr,
                             const std::function<void()>& confirm_request = nullptr);

  // Takes ownership of the accepted socket `descriptor`.
  void adopt_socket(int descriptor);
  void perform_server_handshake();
  [[nodiscard]] bool has_verified_peer() const;
  // The timeout applies to the whole header, so that a slow client cannot hold the connection.
  HttpRequest read_request_header();
  std::string read_request_body(uint64_t max_byte_count, const BodyReservation& reserve_bytes);
  // Returns whether the client still waited for the response less than a second ago. A request can be delayed without
  // limit, and the closing of its connection can be lost. So for one that may be older, this sends a byte of the status
  // line ahead: a closed socket answers with a reset, and an open one with an acknowledgment.
  [[nodiscard]] bool confirm_client();
  // Sends the interim status 102, and returns whether the client replies with a byte within `timeout`. Unlike a TCP
  // acknowledgment, that needs a running process. The client must have set HttpRequest::confirm_request.
  [[nodiscard]] bool request_confirmation(std::chrono::milliseconds timeout);
  void write_response(const HttpResponse& response);
  // A chunked response. A client detects one that lacks its last, empty chunk.
  void write_chunked_header(const HttpResponse& response);
  // While the client reads too slowly, `check_preemption` is called several times a second, and may throw.
  void write_chunk(std::string_view data, const std::function<void()>& check_preemption = nullptr);
  // Reads and discards input for a moment, so that closing the socket does not reset it before a response arrives.
  void discard_input();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace paulimesh
