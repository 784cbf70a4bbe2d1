#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>

#include "launcher/etcd_start_policy.h"
#include "protocol/cluster_config.h"

namespace httplib {
class SSLServer;
}  // namespace httplib

namespace paulimesh {

// Serves an etcd member's status to the supervisors of the other members, under mutual TLS. etcd itself answers no
// request until it has a quorum.
class EtcdStatusServer {
 public:
  EtcdStatusServer(const std::string& listen_host, uint16_t port, const TlsFiles& tls,
                   std::function<EtcdMemberStatus()> read_status);
  ~EtcdStatusServer();
  EtcdStatusServer(const EtcdStatusServer&) = delete;
  EtcdStatusServer& operator=(const EtcdStatusServer&) = delete;

 private:
  std::unique_ptr<httplib::SSLServer> server_;
  std::thread thread_;
};

// Returns no value if the server is unreachable.
std::optional<EtcdMemberStatus> fetch_etcd_status(const std::string& url, const TlsFiles& tls);

}  // namespace paulimesh
