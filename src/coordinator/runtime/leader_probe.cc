#include "coordinator/runtime/leader_probe.h"

#include <fmt/format.h>

#include "net/checksum.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kLeaderProbeInterval{1};
// By then the lease of a leader that is gone has usually ended.
constexpr int kComplaintProbeCount = 5;
constexpr int kComplaintSeconds = 6;

}  // namespace

int64_t get_complaint_lease_id(const std::string& follower_url, const std::string& leader_url) {
  return static_cast<int64_t>(compute_checksum(follower_url + " " + leader_url) >> 2) + 1;
}

LeaderProbe::LeaderProbe(const ClusterConfig& config, std::string url)
    : url_(std::move(url)),
      etcd_(config, kLeaseRetryInterval),
      thread_([this](const std::stop_token& stop_token) { run_probe_loop(stop_token); }) {}

LeaderProbe::~LeaderProbe() { etcd_.shut_down(); }

PortState LeaderProbe::follow_leader(const LeaderInfo& leader) {
  const MutexLock lock(mutex_);
  if (std::exchange(leader_, leader).revision != leader.revision) port_state_ = PortState::kUnknown;
  return port_state_;
}

void LeaderProbe::renew_complaint(const std::string& leader_url) {
  const std::string id = std::to_string(get_complaint_lease_id(url_, leader_url));
  try {
    const nlohmann::json renewal = etcd_.call_method("lease/keepalive", {{"ID", id}});
    if (get_etcd_integer(renewal.value("result", nlohmann::json::object()), "TTL") <= 0)
      etcd_.call_method("lease/grant", {{"ID", id}, {"TTL", kComplaintSeconds}});
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the next probe tries again.
  }
}

void LeaderProbe::run_probe_loop(const std::stop_token& stop_token) {
  auto probe_time = std::chrono::steady_clock::now();
  for (int failure_count = 0; sleep_until_stop(probe_time + kLeaderProbeInterval, stop_token);) {
    probe_time = std::chrono::steady_clock::now();
    const LeaderInfo leader = [&] {
      const MutexLock lock(mutex_);
      if (port_state_ == PortState::kUnknown) failure_count = 0;
      return leader_;
    }();
    if (leader.url.empty() || leader.is_self) continue;
    const Endpoint endpoint = parse_endpoint(leader.url);
    const PortState port_state = probe_port(fmt::format("{}:{}", endpoint.host, endpoint.port), stop_token);
    if (const MutexLock lock(mutex_); leader_.revision == leader.revision) port_state_ = port_state;
    const bool has_failed = port_state == PortState::kClosed || port_state == PortState::kUnreachable;
    failure_count = has_failed ? failure_count + 1 : 0;
    if (failure_count >= kComplaintProbeCount) renew_complaint(leader.url);
  }
}

}  // namespace paulimesh
