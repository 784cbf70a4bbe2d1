#include "launcher/etcd_connection.h"

#include <algorithm>

#include "coordinator/metadata/etcd_client.h"

namespace paulimesh {

std::optional<nlohmann::json> EtcdConnection::call_method(const std::string& method, const nlohmann::json& request,
                                                          std::chrono::milliseconds timeout) {
  try {
    // With the header, a member that has no leader fails at once.
    const HttpResponse response =
        client_.send_request({"POST", "/v3/" + method, request.dump(), {{"grpc-metadata-hasleader", "true"}}}, timeout);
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
