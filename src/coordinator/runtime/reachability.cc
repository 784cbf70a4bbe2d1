#include "coordinator/runtime/reachability.h"

#include <algorithm>
#include <future>
#include <set>

#include "coordinator/runtime/leader_probe.h"

// Every 2 s the leader sends `GET /control/v1/reachability` to the other coordinators. A follower opens a TCP
// connection to the leader, and responds with `leader_url` and `is_reachable`. The leader resigns after five
// consecutive rounds in which a majority of all coordinators fails and none succeeds. Until it receives such a request
// itself, it then campaigns only after 10 s without a leader.

namespace paulimesh {
namespace {

constexpr std::chrono::milliseconds kProbeTimeout{2500};  // A lost SYN is repeated after 1 s.
constexpr std::chrono::seconds kQueryTimeout{4};
constexpr std::chrono::seconds kQueryInterval{2};
// Queries are counted, so that a pause of the leader is no evidence. These span at least 8 s.
constexpr int kUnreachableQueryCount = 5;

}  // namespace

nlohmann::json probe_leader(const std::string& leader_url, std::function<void()> check_cancellation) {
  HttpConnection connection(nullptr);
  connection.set_timeout(kProbeTimeout);
  connection.set_cancellation_check(std::move(check_cancellation));
  bool is_reachable = true;
  try {
    connection.connect_to_server(parse_endpoint(leader_url));
  } catch (const HttpConnectionError&) {
    is_reachable = false;
  }
  return {{"leader_url", leader_url}, {"is_reachable", is_reachable}};
}

ReachabilityMonitor::ReachabilityMonitor(const ClusterConfig& config, std::string url)
    : tls_(config.tls.has_identity() ? make_http_tls_context(config.tls) : nullptr),
      token_(tls_ ? "" : config.token),
      url_(std::move(url)),
      etcd_(config, kLeaseRetryInterval) {
  std::set<std::string> urls(config.coordinators.begin(), config.coordinators.end());
  urls.erase(url_);
  follower_urls_.assign(urls.begin(), urls.end());
  if (urls.empty()) return;
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_query_loop(stop_token); });
}

// The connection is new, so only a coordinator that could replace the leader counts against it.
std::optional<bool> ReachabilityMonitor::query_follower(const std::string& url,
                                                        const std::stop_token& stop_token) const {
  try {
    const Endpoint endpoint = parse_endpoint(url);
    HttpConnection connection(endpoint.uses_tls ? tls_ : nullptr);
    connection.set_timeout(kQueryTimeout);
    connection.set_cancellation_check([&] {
      if (stop_token.stop_requested()) throw std::runtime_error("the coordinator is stopping");
    });
    connection.connect_to_server(endpoint);
    connection.write_request({.target = kReachabilityPath}, endpoint, token_);
    const HttpResponse response = connection.read_response(nullptr);
    if (response.status != 200) return std::nullopt;  // It has no access to etcd, or its release is before 0.6.0.
    const nlohmann::json report = nlohmann::json::parse(response.body);
    return report.at("leader_url") == url_ ? std::optional(report.at("is_reachable").get<bool>()) : std::nullopt;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

bool ReachabilityMonitor::has_complaint(const std::string& follower_url) {
  try {
    const std::string id = std::to_string(get_complaint_lease_id(follower_url, url_));
    return get_etcd_integer(etcd_.call_method("lease/timetolive", {{"ID", id}}), "grantedTTL") > 0;
  } catch (const std::exception&) {
    return false;
  }
}

bool ReachabilityMonitor::confirm_unreachable(const std::stop_token& stop_token) {
  std::vector<std::future<std::optional<bool>>> reports;
  reports.reserve(follower_urls_.size());
  for (const std::string& url : follower_urls_) {
    // The default policy runs the query in this thread if no other can be started.
    reports.push_back(std::async([&] { return query_follower(url, stop_token); }));
  }
  bool has_failed_follower = false;
  for (auto& report : reports) {
    const std::optional<bool> is_reachable = report.get();
    if (is_reachable == true) return false;
    has_failed_follower |= is_reachable == false;
  }
  if (has_failed_follower) return true;
  const size_t complaint_count =
      std::ranges::count_if(follower_urls_, [&](const std::string& url) { return has_complaint(url); });
  // A single complaint may be due to the follower's own link, which would not also silence other machines' workers.
  return 2 * complaint_count > follower_urls_.size() + 1 || (complaint_count > 0 && lacks_workers_);
}

void ReachabilityMonitor::run_query_loop(const std::stop_token& stop_token) {
  auto query_time = std::chrono::steady_clock::now();
  for (int query_count = 0; sleep_until_stop(query_time + kQueryInterval, stop_token);) {
    query_time = std::chrono::steady_clock::now();
    query_count = is_leading_ && confirm_unreachable(stop_token) ? query_count + 1 : 0;
    if (query_count < kUnreachableQueryCount) continue;
    has_failure_ = true;
    query_count = 0;
  }
}

}  // namespace paulimesh
