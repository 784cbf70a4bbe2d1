#pragma once

#include <memory>
#include <string>
#include <vector>

#include "api/forwarder.h"
#include "api/metrics.h"
#include "api/routes.h"
#include "api/upload_quota.h"
#include "coordinator/runtime/coordinator.h"

namespace paulimesh {

// A running coordinator daemon: it authenticates each request, and serves it or forwards it to the leader.
class ApiService {
 public:
  // `listen_host` is empty for the host of `options.url`. Throws InvalidInput for an unsafe configuration.
  ApiService(const CoordinatorOptions& options, const std::string& listen_host);
  ~ApiService();
  ApiService(const ApiService&) = delete;
  ApiService& operator=(const ApiService&) = delete;

 private:
  struct VerifiedToken {
    std::string user;
    std::string leader_time;  // The value of kLeaderTimeHeader, which a leader before 0.4.0 leaves empty.
  };

  HttpResponse handle_request(HttpExchange& exchange);
  HttpResponse dispatch_request(HttpExchange& exchange, std::string& route_name);
  HttpResponse forward_request(HttpExchange& exchange, const Route& route, const Leadership& leadership);
  HttpResponse serve_metrics(HttpExchange& exchange, const Leadership& leadership);
  HttpResponse serve_reachability(const HttpExchange& exchange, const Leadership& leadership);
  // Returns nothing if only the leader can tell. Throws RequestError.
  std::optional<Principal> authenticate_request(const HttpExchange& exchange, Access access, Leader* leader) const;
  VerifiedToken check_token_with_leader(const HttpExchange& exchange, const Leadership& leadership);
  const std::string& read_route_body(HttpExchange& exchange, const Route& route, const std::string& user);

  const std::string administrator_token_sha256_;
  const std::vector<Route> routes_;
  Metrics metrics_;
  UploadQuota upload_quota_;
  Forwarder forwarder_;
  Coordinator coordinator_;
  std::unique_ptr<HttpServer> server_;
};

// Returns every route that needs the leader.
std::vector<Route> list_routes();

}  // namespace paulimesh
