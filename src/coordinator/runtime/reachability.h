#pragma once

// A leader's lease needs only outgoing connections. So the leader asks the followers whether they can connect to it.

#include <atomic>
#include <functional>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include <nlohmann/json.hpp>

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

  // Only a leader sends queries.
  void set_leading(bool is_leading) { is_leading_ = is_leading; }
  // Returns true once after a majority of all coordinators has failed to connect for several seconds, and none has
  // succeeded.
  [[nodiscard]] bool take_failure() { return has_failure_.exchange(false); }

 private:
  // Returns nothing unless the coordinator is a follower of this leader, and accepts a new connection.
  [[nodiscard]] std::optional<bool> query_follower(const std::string& url, const std::stop_token& stop_token) const;
  [[nodiscard]] bool confirm_unreachable(const std::stop_token& stop_token) const;
  void run_query_loop(const std::stop_token& stop_token);

  const HttpTlsContext tls_;  // Null for plain TCP.
  const std::string token_;
  const std::string url_;
  std::vector<std::string> follower_urls_;
  std::atomic<bool> is_leading_ = false;
  std::atomic<bool> has_failure_ = false;
  std::jthread thread_;
};

}  // namespace paulimesh
