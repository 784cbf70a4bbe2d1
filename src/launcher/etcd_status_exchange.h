#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "api/http_server.h"
#include "launcher/etcd_start_policy.h"

namespace paulimesh {

// The route of a machine without the etcd role. On kEtcdStatusPath, a machine with an earlier deployment file would
// take it for a member that is about to start.
inline constexpr const char* kDiskStatusPath = "/v1/disk-status";

// Serves an etcd member's status to the supervisors of the other members, under mutual TLS. etcd itself answers no
// request until it has a quorum. The leader gets the result of `check_links` before each confirmation.
std::unique_ptr<HttpServer> serve_etcd_status(const std::string& listen_host, uint16_t port, const TlsFiles& tls,
                                              std::string route, std::function<EtcdMemberStatus()> read_status,
                                              std::function<bool()> check_links);

// Returns no value if the server is unreachable.
std::optional<EtcdMemberStatus> fetch_etcd_status(const std::string& url, const TlsFiles& tls);

// The same for a machine with any roles, which may read its disk for `timeout`.
std::optional<EtcdMemberStatus> fetch_disk_status(const std::string& url, const TlsFiles& tls,
                                                  std::chrono::seconds timeout);

// Returns whether the server responds to a request that reads no disk.
bool is_supervisor_responding(const std::string& url, const TlsFiles& tls);

}  // namespace paulimesh
