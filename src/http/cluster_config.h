#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace paulimesh {

// PEM files. A client needs only `ca_file`. A daemon's certificate serves for both server and client authentication,
// and names its host or IP address as a subject alternative name.
struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;

  [[nodiscard]] bool has_identity() const { return !certificate_file.empty(); }
};

// The fields of cluster.json that daemons and clients read. Other fields belong to the launcher.
//
//   {"version": 1, "coordinators": ["https://a:7700", ...], "etcd_endpoints": ["https://a:2379", ...],
//    "tls": {"ca_file": "ca.pem", "certificate_file": "a.pem", "key_file": "a.key"}, "token": "..."}
//
// Paths are relative to the file. Only `coordinators` is required. A supervisor writes `token_file` instead of `token`,
// so that a copy of its data directory has no secret.
struct ClusterConfig {
  std::vector<std::string> coordinators;  // The API and the control protocol share one port.
  std::vector<std::string> etcd_endpoints;
  TlsFiles tls;
  // A client sends it. A coordinator accepts it as the administrator's token. A worker needs it only without TLS.
  std::string token;
  // The status servers of the etcd members' supervisors. Empty if the members have no supervisor.
  std::vector<std::string> etcd_status_endpoints{};
  // The data directories of the members in `processes`, which only a cluster on one machine has.
  std::vector<std::filesystem::path> etcd_directories{};
};

// The routes of `etcd_status_endpoints`. The second has status 200 while the member's files are at their paths.
inline constexpr const char* kEtcdStatusPath = "/v1/etcd-status";
inline constexpr const char* kEtcdLinksPath = "/v1/etcd-links";
inline constexpr int kEtcdUnlinkedStatus = 410;

// Throws InvalidInput.
ClusterConfig read_cluster_config(const std::filesystem::path& path);

struct Endpoint {
  bool uses_tls = false;
  std::string host;  // An IPv6 address has no brackets.
  uint16_t port = 0;
};

// Parses "http://host:port" or "https://host:port". Throws InvalidInput.
Endpoint parse_endpoint(std::string_view url);

}  // namespace paulimesh
