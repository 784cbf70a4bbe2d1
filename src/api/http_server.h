#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "http/http_connection.h"

namespace paulimesh {

// One request. Its body is read on demand, so that a request can be rejected before a large body arrives.
class HttpExchange {
 public:
  HttpExchange(HttpConnection& connection, HttpRequest request, std::function<bool()> acquire_slot)
      : connection_(connection), request_(std::move(request)), acquire_slot_(std::move(acquire_slot)) {}

  // Counts the connection, until it closes, against the server's `max_client_count`. At that limit it returns false:
  // the handler then must not wait, and the connection closes after the response.
  bool acquire_client_slot();

  [[nodiscard]] const HttpRequest& get_request() const { return request_; }
  [[nodiscard]] std::string get_header(const std::string& name) const;
  // Whether the client has shown a certificate that the cluster's authority signed.
  [[nodiscard]] bool has_verified_peer() const { return connection_.has_verified_peer(); }
  [[nodiscard]] bool is_client_gone() const { return connection_.is_peer_closed(); }
  // Call it after read_body and before the response. It may block; see HttpConnection::confirm_client.
  [[nodiscard]] bool confirm_client() { return connection_.confirm_client(); }
  // The same holds; see HttpConnection::request_confirmation.
  [[nodiscard]] bool request_confirmation(std::chrono::milliseconds timeout) {
    return connection_.request_confirmation(timeout);
  }
  // Throws HttpMessageError for a larger body. The exchange keeps `reservation` as long as the body.
  const std::string& read_body(uint64_t max_byte_count, BodyReservation reservation = nullptr);
  std::string take_body() { return std::move(request_.body); }

  // `check` is called before each chunk, and throws to end the stream.
  void set_chunk_check(std::function<void()> check) { check_chunk_ = std::move(check); }
  // `check` is called while the client reads chunks too slowly, and throws HttpConnectionError to end the stream.
  void set_preemption_check(std::function<void()> check) { check_preemption_ = std::move(check); }
  // The first call sends the header of a JSON response with status 200.
  void write_chunk(std::string_view data);
  // For a response with status 200 that names no type of its own. The default is JSON.
  void set_content_type(std::string content_type) { content_type_ = std::move(content_type); }
  // After write_chunk, ends the stream instead; an error status then leaves it incomplete. Returns whether the
  // connection can take another request.
  bool finish_response(HttpResponse response);

 private:
  HttpConnection& connection_;
  BodyReservation body_reservation_;
  HttpRequest request_;
  std::function<bool()> acquire_slot_;
  bool is_over_client_limit_ = false;
  std::function<void()> check_chunk_;
  std::function<void()> check_preemption_;
  std::string content_type_ = "application/json";
  bool has_read_body_ = false;
  bool is_streaming_ = false;
};

HttpResponse make_error_response(int status, const std::string& message);

// An HTTP/1.1 server with a thread for each connection, so that a handler may block.
class HttpServer {
 public:
  using Handler = std::function<HttpResponse(HttpExchange& exchange)>;

  // Listens on every address of `endpoint.host`. Throws InvalidInput if one is not a loopback address and there is
  // no TLS.
  HttpServer(const Endpoint& endpoint, const TlsFiles& tls, Handler handler, uint64_t max_client_count = UINT64_MAX);
  // Closes the connections, and waits for the handlers.
  ~HttpServer();
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

  [[nodiscard]] uint16_t get_port() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace paulimesh
