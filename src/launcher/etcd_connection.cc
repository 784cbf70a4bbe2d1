#include "launcher/etcd_connection.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "coordinator/metadata/etcd_client.h"

namespace paulimesh {
namespace {

class MembershipChanged : public std::runtime_error {
 public:
  MembershipChanged() : std::runtime_error("etcd's members have changed during a request to change them") {}
};

}  // namespace

std::optional<nlohmann::json> EtcdConnection::call_method(const std::string& method, const nlohmann::json& request,
                                                          std::chrono::milliseconds timeout) {
  return send_request(method, request, timeout, nullptr);
}

std::optional<nlohmann::json> EtcdConnection::send_request(const std::string& method, const nlohmann::json& request,
                                                           std::chrono::milliseconds timeout,
                                                           std::function<void()> check_cancellation) {
  try {
    // With the header, a member that has no leader fails at once.
    const HttpResponse response = client_.send_request({.method = "POST",
                                                        .target = "/v3/" + method,
                                                        .body = request.dump(),
                                                        .headers = {{"grpc-metadata-hasleader", "true"}},
                                                        .check_cancellation = std::move(check_cancellation)},
                                                       timeout);
    return response.status == 200 ? std::optional(nlohmann::json::parse(response.body)) : std::nullopt;
  } catch (const HttpUnavailable&) {
    return std::nullopt;
  }
}

std::optional<QuorumState> EtcdConnection::read_quorum_state(std::chrono::milliseconds timeout) {
  const std::optional<nlohmann::json> response = call_method("kv/txn", make_history_request(), timeout);
  if (!response) return std::nullopt;
  const nlohmann::json& header = response->at("header");
  return QuorumState{.cluster_id = std::stoull(header.value("cluster_id", "0")),
                     .member_id = std::stoull(header.value("member_id", "0")),
                     .revision = get_etcd_integer(header, "revision"),
                     .history = parse_history_response(*response)};
}

std::optional<std::vector<ListedMember>> EtcdConnection::list_members() {
  const std::optional<nlohmann::json> response = call_method("cluster/member/list", nlohmann::json::object());
  return response ? std::optional(parse_listed_members(*response)) : std::nullopt;
}

std::optional<std::vector<ListedMember>> EtcdConnection::change_membership(const std::string& method,
                                                                           const nlohmann::json& request,
                                                                           const std::vector<ListedMember>& members) {
  constexpr std::chrono::milliseconds kCheckInterval(500);
  auto next_check_time = std::chrono::steady_clock::now() + kCheckInterval;
  bool has_changed = false;
  const auto check_members = [&] {
    if (std::chrono::steady_clock::now() < next_check_time) return;
    // If this request had caused the change, its response would have arrived within the interval.
    if (has_changed) throw MembershipChanged();
    has_changed = list_members().value_or(members) != members;
    next_check_time = std::chrono::steady_clock::now() + kCheckInterval;
  };
  try {
    const std::optional<nlohmann::json> response = send_request(method, request, kLongTimeout, check_members);
    return response ? std::optional(parse_listed_members(*response)) : std::nullopt;
  } catch (const MembershipChanged&) {
    return std::nullopt;
  }
}

bool EtcdConnection::append_log_entry() {
  return call_method("kv/deleterange", {{"key", convert_to_base64("absent")}}).has_value();
}

std::vector<ListedMember> parse_listed_members(const nlohmann::json& response) {
  std::vector<ListedMember> members;
  for (const nlohmann::json& member : response.at("members")) {
    members.push_back({.id = std::stoull(member.at("ID").get<std::string>()),
                       .name = member.value("name", ""),
                       .peer_url = member.at("peerURLs").at(0),
                       .client_urls = member.value("clientURLs", std::vector<std::string>()),
                       .is_learner = member.value("isLearner", false)});
  }
  return members;
}

bool is_member_responding(const ListedMember& member, const TlsFiles& tls) {
  std::vector<std::string> urls = member.client_urls;
  urls.insert(urls.begin(), member.peer_url);
  return std::ranges::any_of(urls, [&](const std::string& url) {
    try {
      HttpClient({url}, tls, "").send_request({.target = "/version"}, std::chrono::seconds(2));
      return true;
    } catch (const HttpUnavailable&) {
      return false;
    }
  });
}

}  // namespace paulimesh
