#include "launcher/etcd_status_exchange.h"

#include <nlohmann/json.hpp>

#include "http/http_client.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kResponseTimeout(2);
constexpr const char* kUnknownRouteMessage = "there is no such route";

std::optional<EtcdMemberStatus> fetch_supervisor_status(const std::string& url, const TlsFiles& tls,
                                                        bool accepts_any_role, std::chrono::seconds timeout) {
  try {
    HttpClient client({url}, tls, "");
    HttpResponse response = client.send_request({.target = kEtcdStatusPath}, timeout);
    if (response.status == 404 && accepts_any_role)
      response = client.send_request({.target = kDiskStatusPath}, timeout);
    if (response.status != 200) return std::nullopt;
    const nlohmann::json body = nlohmann::json::parse(response.body);
    return EtcdMemberStatus{.is_running = body.at("is_running"),
                            .position = {body.at("term"), body.at("index")},
                            .is_damaged = body.value("is_damaged", false),
                            .has_data = body.value("has_data", false),
                            .is_relocated = body.value("is_relocated", false),
                            .cluster_id = body.value("cluster_id", uint64_t{0}),
                            .voter_count = body.value("voter_count", size_t{0}),
                            .history = body.value("history", StoreHistory{}),
                            .bootstrap_nonce = body.contains("bootstrap_nonce")
                                                   ? std::optional(body.value("bootstrap_nonce", ""))
                                                   : std::nullopt,
                            .configured_peer_urls = body.value("configured_peer_urls", std::set<std::string>()),
                            .unlisted_name = body.value("unlisted_name", ""),
                            .has_unchecked_snapshot = body.value("has_unchecked_snapshot", false),
                            .member_id = body.value("member_id", uint64_t{0}),
                            .last_transaction = body.contains("last_transaction")
                                                    ? std::optional(body.at("last_transaction").get<TransactionId>())
                                                    : std::nullopt,
                            .worker_file_directory = body.value("worker_file_directory", ""),
                            .has_creation_token = body.value("has_creation_token", false)};
  } catch (const HttpUnavailable&) {
    return std::nullopt;
  }
}

}  // namespace

std::unique_ptr<HttpServer> serve_etcd_status(const std::string& listen_host, uint16_t port, const TlsFiles& tls,
                                              std::string route, std::function<EtcdMemberStatus()> read_status,
                                              std::function<bool()> check_links) {
  const auto handle_request = [route = std::move(route), read_status = std::move(read_status),
                               check_links = std::move(check_links)](HttpExchange& exchange) -> HttpResponse {
    if (!exchange.has_verified_peer()) return make_error_response(401, "a machine certificate is required");
    if (exchange.get_request().target == kEtcdLinksPath) return {.status = check_links() ? 200 : kEtcdUnlinkedStatus};
    if (exchange.get_request().target != route) return make_error_response(404, kUnknownRouteMessage);
    const EtcdMemberStatus status = read_status();
    nlohmann::json body = {{"is_running", status.is_running},
                           {"term", status.position.term},
                           {"index", status.position.index},
                           {"is_damaged", status.is_damaged},
                           {"has_data", status.has_data},
                           {"is_relocated", status.is_relocated},
                           {"cluster_id", status.cluster_id},
                           {"voter_count", status.voter_count},
                           {"history", status.history},
                           {"bootstrap_nonce", status.bootstrap_nonce.value_or("")},
                           {"configured_peer_urls", status.configured_peer_urls},
                           {"unlisted_name", status.unlisted_name},
                           {"has_unchecked_snapshot", status.has_unchecked_snapshot},
                           {"member_id", status.member_id},
                           {"worker_file_directory", status.worker_file_directory},
                           {"has_creation_token", status.has_creation_token}};
    if (status.last_transaction) body["last_transaction"] = *status.last_transaction;
    return {.body = body.dump()};
  };
  return std::make_unique<HttpServer>(Endpoint{.uses_tls = true, .host = listen_host, .port = port}, tls,
                                      handle_request);
}

std::optional<EtcdMemberStatus> fetch_etcd_status(const std::string& url, const TlsFiles& tls) {
  return fetch_supervisor_status(url, tls, false, kResponseTimeout);
}

std::optional<EtcdMemberStatus> fetch_disk_status(const std::string& url, const TlsFiles& tls,
                                                  std::chrono::seconds timeout) {
  return fetch_supervisor_status(url, tls, true, timeout);
}

// Supervisors of all releases reject an unknown route with this message. Another daemon may have the port.
bool is_supervisor_responding(const std::string& url, const TlsFiles& tls) {
  try {
    const HttpResponse response = HttpClient({url}, tls, "").send_request({.target = "/v1/probe"}, kResponseTimeout);
    return response.status == 404 && response.body.find(kUnknownRouteMessage) != std::string::npos;
  } catch (const HttpUnavailable&) {
    return false;
  }
}

}  // namespace paulimesh
