#include "launcher/etcd_status_exchange.h"

#include <httplib.h>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "protocol/http_client.h"

namespace paulimesh {
namespace {

constexpr const char* kStatusPath = "/v1/etcd-status";

}  // namespace

EtcdStatusServer::EtcdStatusServer(const std::string& listen_host, uint16_t port, const TlsFiles& tls,
                                   std::function<EtcdMemberStatus()> read_status)
    : server_(std::make_unique<httplib::SSLServer>(tls.certificate_file.c_str(), tls.key_file.c_str(),
                                                   tls.ca_file.c_str())) {
  server_->set_payload_max_length(0);
  // The default options include SO_REUSEPORT, which would let a second server share the port.
  server_->set_socket_options([](int descriptor) {
    const int enabled = 1;
    setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  });
  server_->Get(kStatusPath, [read_status = std::move(read_status)](const httplib::Request&, httplib::Response& reply) {
    const EtcdMemberStatus status = read_status();
    const nlohmann::json body = {
        {"is_running", status.is_running}, {"term", status.position.term}, {"index", status.position.index}};
    reply.set_content(body.dump(), "application/json");
  });
  if (!server_->is_valid() || !server_->bind_to_port(listen_host, port)) {
    throw std::runtime_error(fmt::format("cannot serve the etcd status on {} port {}", listen_host, port));
  }
  thread_ = std::thread([this] { server_->listen_after_bind(); });
  // stop() has no effect before this point.
  while (!server_->is_running()) std::this_thread::yield();
}

EtcdStatusServer::~EtcdStatusServer() {
  server_->stop();
  thread_.join();
}

std::optional<EtcdMemberStatus> fetch_etcd_status(const std::string& url, const TlsFiles& tls) {
  try {
    const HttpResponse response =
        HttpClient({url}, tls, "").send_request({.target = kStatusPath}, std::chrono::seconds(2));
    if (response.status != 200) return std::nullopt;
    const nlohmann::json body = nlohmann::json::parse(response.body);
    return EtcdMemberStatus{body.at("is_running"), {body.at("term"), body.at("index")}};
  } catch (const HttpUnavailable&) {
    return std::nullopt;
  }
}

}  // namespace paulimesh
