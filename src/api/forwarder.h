#pragma once

#include <memory>
#include <string>

#include "api/http_server.h"
#include "logging/mutex.h"

namespace paulimesh {

// Passes a follower's requests on to the leader. Thread-safe.
class Forwarder {
 public:
  explicit Forwarder(TlsFiles tls) : tls_(std::move(tls)) {}

  // Sends the request, whose body has been read, with `leader_time` in kLeaderTimeHeader unless it is empty. Returns
  // status 503 if the leader does not respond. Like check_token, it throws RequestError once the client has gone.
  HttpResponse forward_request(const std::string& leader_url, HttpExchange& exchange, const std::string& leader_time);
  // Returns the leader's response to GET /v1/whoami with the request's token.
  HttpResponse check_token(const std::string& leader_url, const HttpExchange& exchange);
  // Ends the requests to the previous leader, which may never respond.
  void abort_requests();

 private:
  HttpResponse send_request(const std::string& leader_url, const HttpExchange& exchange, HttpRequest request,
                            const BodySink& sink);

  const TlsFiles tls_;
  Mutex mutex_;
  std::string url_ PAULIMESH_GUARDED_BY(mutex_);
  std::shared_ptr<HttpClient> client_ PAULIMESH_GUARDED_BY(mutex_);
};

// Set on a forwarded request, which is never forwarded again.
inline constexpr const char* kForwardedHeader = "paulimesh-forwarded";

}  // namespace paulimesh
