#include "coordinator/metadata/diverged_members.h"

#include <algorithm>
#include <map>

#include <fmt/format.h>

#include "coordinator/metadata/transaction_history.h"

namespace paulimesh {
namespace {

std::map<std::string, StoreHistory> read_member_histories(EtcdClient& etcd) {
  std::map<std::string, StoreHistory> histories;
  for (const nlohmann::json& response : etcd.call_all_members("kv/txn", make_history_request())) {
    histories[get_member_id(response)] = parse_history_response(response);
  }
  return histories;
}

std::map<std::string, int64_t> read_member_revisions(EtcdClient& etcd) {
  std::map<std::string, int64_t> revisions;
  for (const nlohmann::json& response : etcd.call_all_members("kv/range", {{"key", convert_to_base64("absent")}})) {
    revisions[get_member_id(response)] = get_etcd_integer(response.at("header"), "revision");
  }
  return revisions;
}

}  // namespace

DivergedMembers find_diverged_members(EtcdClient& etcd) {
  const std::map<std::string, StoreHistory> earlier_histories = read_member_histories(etcd);
  const std::map<std::string, StoreHistory> histories = read_member_histories(etcd);
  DivergedMembers diverged{.member_ids = {}, .response_count = histories.size()};
  for (const auto& [earlier_id, earlier] : earlier_histories) {
    // An id without a nonce may have no checksum either.
    if (earlier.last_transactions.empty() || earlier.last_transactions.back().leader_nonce.empty()) continue;
    for (const auto& [member_id, history] : histories) {
      if (check_inclusion(history, earlier) == Inclusion::kMissing &&
          check_inclusion(earlier, history) == Inclusion::kIncluded) {
        diverged.member_ids.insert(member_id);
      }
    }
  }
  return diverged;
}

void check_quorum_without_member(EtcdClient& etcd, const std::string& member_id) {
  // A member that this client has excluded still votes.
  const std::vector<nlohmann::json> responses =
      etcd.call_all_members("kv/range", {{"key", convert_to_base64("absent")}}, true);
  const nlohmann::json listing = etcd.call_method("cluster/member/list", nlohmann::json::object());
  size_t voter_count = 0;
  size_t responding_count = 0;
  for (const nlohmann::json& member : listing.at("members")) {
    const std::string id = member.at("ID");
    if (id == member_id || member.value("isLearner", false)) continue;
    ++voter_count;
    if (std::ranges::count(responses, id, get_member_id) > 0) ++responding_count;
  }
  if (responding_count <= voter_count / 2) {
    throw EtcdError(fmt::format("only {} of the {} other voters respond", responding_count, voter_count));
  }
}

std::optional<std::string> find_member_with_excess_revision(EtcdClient& etcd) {
  const std::map<std::string, int64_t> earlier_revisions = read_member_revisions(etcd);
  const auto highest = std::ranges::max_element(earlier_revisions, {}, [](const auto& entry) { return entry.second; });
  // The reads are linearizable, so a concurrent write cannot make a later revision the lower one.
  const auto lower_count = std::ranges::count_if(read_member_revisions(etcd),
                                                 [&](const auto& entry) { return entry.second < highest->second; });
  if (lower_count < 2) return std::nullopt;
  // If the others have skipped a transaction, this member has its only copy.
  const DivergedMembers diverged = find_diverged_members(etcd);
  const bool may_have_only_copy =
      std::ranges::any_of(diverged.member_ids, [&](const std::string& id) { return id != highest->first; });
  return diverged.response_count > 2 && !may_have_only_copy ? std::optional(highest->first) : std::nullopt;
}

}  // namespace paulimesh
