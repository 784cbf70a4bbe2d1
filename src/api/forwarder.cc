#include "api/forwarder.h"

#include <fmt/format.h>

#include "api/abandoned_requests.h"
#include "api/response_stream.h"

// A follower forwards a client's request with the header `paulimesh-leader-time`, a reading of the leader's clock that
// it has just fetched. The leader rejects one that is over 3 s old. If it reaches that age before the change is
// applied, the leader sends the interim status 102, and applies the change only if the follower replies with one byte
// within 3 s. The follower does so while its client waits.

namespace paulimesh {
namespace {

// It exceeds the longest `wait` and the longest parse.
constexpr std::chrono::minutes kResponseTimeout{10};
constexpr const char* kTokenTarget = "/v1/whoami";

}  // namespace

HttpResponse Forwarder::send_request(const std::string& leader_url, const HttpExchange& exchange, HttpRequest request,
                                     const BodySink& sink) {
  std::shared_ptr<HttpClient> client;
  {
    const MutexLock lock(mutex_);
    if (!client_ || url_ != leader_url) {
      if (client_) client_->shut_down();
      client_ = std::make_shared<HttpClient>(std::vector{leader_url}, tls_, "");
      url_ = leader_url;
    }
    client = client_;
  }
  request.headers.insert({{"authorization", exchange.get_header("authorization")}, {kForwardedHeader, "1"}});
  request.check_cancellation = [&exchange] { check_client(exchange); };
  try {
    return client->stream_response(request, sink, kResponseTimeout);
  } catch (const HttpUnavailable& error) {
    return make_error_response(503, fmt::format("the leader is unreachable: {}", error.what()));
  }
}

HttpResponse Forwarder::forward_request(const std::string& leader_url, HttpExchange& exchange,
                                        const std::string& leader_time) {
  HttpRequest request{
      .method = exchange.get_request().method, .target = exchange.get_request().target, .body = exchange.take_body()};
  // The scan for an export's largest terms can exceed kResponseTimeout.
  if (request.method == "GET") request.probe_target = kTokenTarget;
  if (!leader_time.empty()) {
    request.headers[kLeaderTimeHeader] = leader_time;
    request.confirm_request = [&exchange] { confirm_client(exchange); };
  }
  ResponseStream stream(exchange);
  HttpResponse response = send_request(leader_url, exchange, std::move(request), stream.make_sink());
  std::erase_if(response.headers, [](const auto& header) { return header.first != "www-authenticate"; });
  return response.status == 200 ? stream.finish_response() : response;
}

HttpResponse Forwarder::check_token(const std::string& leader_url, const HttpExchange& exchange) {
  return send_request(leader_url, exchange, {.target = kTokenTarget}, nullptr);
}

void Forwarder::abort_requests() {
  const MutexLock lock(mutex_);
  if (client_) client_->abort_requests();
}

}  // namespace paulimesh
