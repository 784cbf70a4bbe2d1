#pragma once

// A leader's lease needs only outgoing connections. So the leader asks the followers whether they can connect to it.
// Those that it cannot ask tell it through etcd; see leader_probe.h.

#include <atomic>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include <nlohmann/json.hpp>

#include "coordinator/metadata/etcd_client.h"
#include "http/http_connection.h"

namespace paulimesh {

// A follower responds to a GET with the result of probe_leader.
inline constexpr const char* kReachabilityPath = "/control/v1/reachability";

// Opens a TCP connection to `leader_url`, which the kernel accepts however slow the leader's process is. For
// `check_cancellation`, see HttpRequest.
nlohmann::json probe_leader(const std::string& leader_url, std::function<void()> check_cancellation);

// Queries the other coordinators from a thread of its own.
class ReachabilityMonitor {
 public:
  // `url` is this coordinator's.
  ReachabilityMonitor(const ClusterConfig& config, std::string url);
  ~ReachabilityMonitor() { etcd_.shut_down(); }
  ReachabilityMonitor(const ReachabilityMonitor&) = delete;
  ReachabilityMonitor& operator=(const ReachabilityMonitor&) = delete;

  // Only a leader sends queries.
  void set_leading(bool is_leading) { is_leading_ = is_leading; }
  // `lacks_workers` is that the leader has lost the workers of all other machines at once.
  void set_lacks_workers(bool lacks_workers) { lacks_workers_ = lacks_workers; }
  // Returns true once after no follower has connected for several seconds, while one that could replace the leader, a
  // majority of all coordinators, or one follower and the workers, have failed to.
  [[nodiscard]] bool take_failure() { return has_failure_.exchange(false); }

 private:
  // Returns nothing unless the coordinator is a follower of this leader, and accepts a new connection.
  [[nodiscard]] std::optional<bool> query_follower(const std::string& url, const std::stop_token& stop_token) const;
  [[nodiscard]] bool has_complaint(const std::string& follower_url);
  [[nodiscard]] bool confirm_unreachable(const std::stop_token& stop_token);
  void run_query_loop(const std::stop_token& stop_token);

  const HttpTlsContext tls_;  // Null for plain TCP.
  const std::string token_;
  const std::string url_;
  std::vector<std::string> follower_urls_;
  EtcdClient etcd_;
  std::atomic<bool> is_leading_ = false;
  std::atomic<bool> lacks_workers_ = false;
  std::atomic<bool> has_failure_ = false;
  std::jthread thread_;
};

}  // namespace paulimesh
