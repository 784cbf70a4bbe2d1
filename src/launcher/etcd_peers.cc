#include "launcher/etcd_peers.h"

#include <algorithm>
#include <future>

#include <fmt/format.h>

#include "launcher/etcd_learner_check.h"
#include "launcher/etcd_rebuild.h"

namespace paulimesh {
namespace {

constexpr std::chrono::seconds kVoteTimeout(5);

std::pair<uint32_t, uint64_t> get_cluster_rank(uint64_t cluster_id) {
  return {get_forced_start_count(cluster_id), cluster_id};
}

void change_raft_leader(const EtcdQuorum& quorum) {
  const auto status = quorum.get_connection().call_method("maintenance/status", nlohmann::json::object());
  for (size_t index = 0; status && index < quorum.states.size(); ++index) {
    if (status->value("leader", "") != std::to_string(quorum.states[index].member_id)) continue;
    const uint64_t target_id = quorum.states[(index + 1) % quorum.states.size()].member_id;
    quorum.connections[index]->call_method("maintenance/transfer-leadership",
                                           {{"targetID", std::to_string(target_id)}});
  }
}

// etcd sends its database instead of its log once it has taken a snapshot, and 5,000 more entries have followed.
void truncate_raft_log(EtcdConnection& connection) {
  constexpr size_t kEntryCount = 15'200;  // Enough for 10,000 entries between snapshots.
  std::vector<std::future<void>> results(32);
  for (std::future<void>& result : results) {
    result = std::async(std::launch::async, [&, count = kEntryCount / results.size()] {
      for (size_t index = 0; index < count; ++index) {
        if (!connection.append_log_entry()) return;
      }
    });
  }
}

}  // namespace

EtcdPeers::EtcdPeers(const std::vector<EtcdMemberAddress>& members, size_t member_index, const TlsFiles& tls)
    : peer_url_(members[member_index].get_peer_url()),
      tls_(tls),
      own_connection_(members[member_index].get_client_url(), tls) {
  for (size_t index = 0; index < members.size(); ++index) {
    configured_peer_urls_.push_back(members[index].get_peer_url());
    if (index != member_index)
      connections_.emplace_back(client_urls_.emplace_back(members[index].get_client_url()), tls);
  }
}

void EtcdPeers::shut_down() {
  own_connection_.shut_down();
  for (EtcdConnection& connection : connections_) connection.shut_down();
}

std::optional<EtcdQuorum> EtcdPeers::find_quorum(std::chrono::milliseconds timeout) {
  std::vector<std::future<std::optional<QuorumState>>> results;
  results.reserve(connections_.size());
  for (EtcdConnection& connection : connections_) {
    results.push_back(std::async(std::launch::async, &EtcdConnection::read_quorum_state, &connection, timeout));
  }
  std::optional<EtcdQuorum> quorum;
  for (size_t index = 0; index < results.size(); ++index) {
    std::optional<QuorumState> state = results[index].get();
    if (!state) continue;
    if (!quorum || get_cluster_rank(state->cluster_id) > get_cluster_rank(quorum->get_cluster_id())) {
      quorum = EtcdQuorum{};
    } else if (state->cluster_id != quorum->get_cluster_id()) {
      continue;
    }
    quorum->client_urls.push_back(client_urls_[index]);
    quorum->connections.push_back(&connections_[index]);
    quorum->states.push_back(std::move(*state));
  }
  return quorum;
}

std::optional<nlohmann::json> EtcdPeers::read_own_status() {
  return own_connection_.call_method("maintenance/status", nlohmann::json::object(), kShortTimeout);
}

// The only member starts from a disk without records also on another host, and etcd keeps its previous URL.
bool EtcdPeers::complete_membership(uint64_t member_id) {
  const std::optional<std::vector<ListedMember>> members = own_connection_.list_members();
  if (!members) return false;
  const auto own = std::ranges::find(*members, member_id, &ListedMember::id);
  return own != members->end() &&
         (own->peer_url == peer_url_ ||
          own_connection_.call_method("cluster/member/update", {{"ID", std::to_string(member_id)},
                                                                {"peerURLs", nlohmann::json::array({peer_url_})}}));
}

MemberHealth EtcdPeers::confirm_vote(bool is_overdue) {
  if (const std::optional<QuorumState> state = own_connection_.read_quorum_state(kVoteTimeout)) {
    return {.cluster_id = complete_membership(state->member_id) ? std::optional(state->cluster_id) : std::nullopt};
  }
  const auto status = read_own_status();
  if (!is_overdue && !(status && status->value("isLearner", false))) return {};
  const std::optional<EtcdQuorum> quorum = find_quorum(is_overdue ? kVoteTimeout : kShortTimeout);
  const auto members = quorum ? quorum->get_connection().list_members() : std::nullopt;
  if (!quorum || !members) return {};
  const auto own = std::ranges::find(*members, peer_url_, &ListedMember::peer_url);
  if (own == members->end()) return {.stop_reason = "the quorum of the other members does not list this one"};
  if (!own->is_learner) return {};
  const LearnerState state = compare_learner(own_connection_, quorum->connections);
  if (state == LearnerState::kDifferent) {
    // The next try gets another source: the log may be incomplete, or the leader's database may have hidden damage.
    if (!has_truncated_log_.exchange(true)) truncate_raft_log(quorum->get_connection());
    change_raft_leader(*quorum);
    return {.stop_reason = "the learner's records differ from the voters', so it joins again"};
  }
  // etcd syncs its commit index only with the next log entry, and after a crash applies no membership change beyond
  // that index.
  if (state == LearnerState::kEqual &&
      quorum->get_connection().call_method("cluster/member/promote", {{"ID", std::to_string(own->id)}})) {
    quorum->get_connection().append_log_entry();
  }
  return {};
}

bool EtcdPeers::has_diverged_from(const EtcdQuorum& quorum) {
  nlohmann::json request = make_history_request();
  // Such a member may fail a linearizable read.
  for (nlohmann::json& operation : request.at("success")) operation.at("request_range")["serializable"] = true;
  const std::optional<nlohmann::json> response = own_connection_.call_method("kv/txn", request, kShortTimeout);
  if (!response) return false;
  const StoreHistory history = parse_history_response(*response);
  return std::ranges::all_of(quorum.states,
                             [&](const QuorumState& state) { return have_diverged(history, state.history); });
}

std::vector<uint64_t> EtcdPeers::list_surplus_members() {
  if (!own_connection_.read_quorum_state(kShortTimeout)) return {};
  std::vector<uint64_t> ids;
  size_t configured_voter_count = 0;
  for (const ListedMember& member : own_connection_.list_members().value_or(std::vector<ListedMember>())) {
    if (std::ranges::count(configured_peer_urls_, member.peer_url) > 0) {
      if (!member.is_learner) ++configured_voter_count;
    } else if (!is_member_responding(member, tls_)) {
      ids.push_back(member.id);
    }
  }
  if (configured_voter_count < configured_peer_urls_.size()) ids.clear();
  return ids;
}

bool EtcdPeers::remove_member(uint64_t member_id) {
  // The second entry syncs the commit index, as after a promotion.
  return own_connection_.call_method("cluster/member/remove", {{"ID", std::to_string(member_id)}}) &&
         own_connection_.append_log_entry();
}

MemberHealth EtcdPeers::check_voter(uint64_t cluster_id) {
  const std::optional<EtcdQuorum> quorum = find_quorum(kShortTimeout);
  if (!quorum) return {cluster_id};
  const uint64_t quorum_id = quorum->get_cluster_id();
  if (get_forced_start_count(quorum_id) > 0 && get_cluster_rank(quorum_id) > get_cluster_rank(cluster_id)) {
    return {.stop_reason = fmt::format("{} has started a new cluster by force", quorum->client_urls.front())};
  }
  if (quorum_id != cluster_id) return {cluster_id};
  if (has_diverged_from(*quorum)) return {.stop_reason = "this member and the others each have writes of their own"};
  if (quorum->states.size() < connections_.size()) return {cluster_id};
  return {.cluster_id = cluster_id, .surplus_ids = list_surplus_members()};
}

}  // namespace paulimesh
