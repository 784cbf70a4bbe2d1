#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "http/cluster_config.h"

namespace paulimesh {

using HttpHeaders = std::map<std::string, std::string>;  // Names are in lowercase.

struct HttpRequest {
  std::string method = "GET";
  std::string target;  // Path and query.
  std::string body{};
  HttpHeaders headers{};
  // For a response that may take long: a silent server is not given up while it answers a GET of this target with
  // status 200, for up to an hour of silence.
  std::string probe_target{};
  // If it is set, it is called before each read or write and several times a second while one waits. It throws to end
  // the request and close its connection.
  std::function<void()> check_cancellation{};
  // If it is set, it is called for each HttpConnection::request_confirmation of the server, and throws to refuse it.
  std::function<void()> confirm_request{};
};

using BodySink = std::function<void(std::string_view data)>;

struct HttpResponse {
  int status = 200;
  std::string body{};
  HttpHeaders headers{};
};

// Returns whether another server may succeed. A reverse proxy answers with 502 or 504 for a server that is down.
inline bool is_unavailable_status(int status) { return status == 502 || status == 503 || status == 504; }

// No server gave a response.
class HttpUnavailable : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// An HTTP/1.1 client for a group of equivalent servers, with persistent connections. Thread-safe.
class HttpClient {
 public:
  // Sends `token`, unless it is empty, as a bearer token. Throws InvalidInput for an invalid URL or TLS file.
  HttpClient(const std::vector<std::string>& urls, const TlsFiles& tls, std::string token);
  ~HttpClient();
  HttpClient(const HttpClient&) = delete;
  HttpClient& operator=(const HttpClient&) = delete;

  // Tries the servers, the last successful one first, until one responds with a status other than 502 to 504, and
  // repeats that until `retry_duration` has passed. A try fails when the server is silent for `timeout`. The request
  // must be idempotent. Returns the last such response if there is no other. Throws HttpUnavailable.
  HttpResponse send_request(const HttpRequest& request, std::chrono::milliseconds timeout,
                            std::chrono::milliseconds retry_duration = {});

  // Like send_request, but passes the body of a response with status 200 to `sink` as it arrives. A failure after the
  // first call of `sink` is not retried.
  HttpResponse stream_response(const HttpRequest& request, const BodySink& sink, std::chrono::milliseconds timeout,
                               std::chrono::milliseconds retry_duration = {});

  // Makes the requests in progress throw HttpUnavailable.
  void abort_requests();
  // Does the same for all later requests too.
  void shut_down();

  [[nodiscard]] std::string get_preferred_url() const;
  // Ignores a URL that is not in the group.
  void set_preferred_url(const std::string& url);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace paulimesh
