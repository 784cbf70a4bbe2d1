#include "launcher/etcd_status_exchange.h"

#include <nlohmann/json.hpp>

#include "http/http_client.h"

namespace paulimesh {
namespace {

constexpr const char* kStatusPath = "/v1/etcd-status";

}  // namespace

std::unique_ptr<HttpServer> serve_etcd_status(const std::string& listen_host, uint16_t port, const TlsFiles& tls,
                                              std::function<EtcdMemberStatus()> read_status) {
  const auto handle_request = [read_status = std::move(read_status)](HttpExchange& exchange) -> HttpResponse {
    if (!exchange.has_verified_peer()) return make_error_response(401, "a machine certificate is required");
    if (exchange.get_request().target != kStatusPath) return make_error_response(404, "there is no such route");
    const EtcdMemberStatus status = read_status();
    const nlohmann::json body = {{"is_running", status.is_running},
                                 {"term", status.position.term},
                                 {"index", status.position.index},
                                 {"is_damaged", status.is_damaged}};
    return {.body = body.dump()};
  };
  return std::make_unique<HttpServer>(Endpoint{.uses_tls = true, .host = listen_host, .port = port}, tls,
                                      handle_request);
}

std::optional<EtcdMemberStatus> fetch_etcd_status(const std::string& url, const TlsFiles& tls) {
  try {
    const HttpResponse response =
        HttpClient({url}, tls, "").send_request({.target = kStatusPath}, std::chrono::seconds(2));
    if (response.status != 200) return std::nullopt;
    const nlohmann::json body = nlohmann::json::parse(response.body);
    return EtcdMemberStatus{
        body.at("is_running"), {body.at("term"), body.at("index")}, body.value("is_damaged", false)};
  } catch (const HttpUnavailable&) {
    return std::nullopt;
  }
}

}  // namespace paulimesh
