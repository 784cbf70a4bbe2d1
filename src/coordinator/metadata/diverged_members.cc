#include "coordinator/metadata/diverged_members.h"

#include <map>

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

}  // namespace paulimesh
