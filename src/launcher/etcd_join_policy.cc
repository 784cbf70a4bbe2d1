#include "launcher/etcd_join_policy.h"

#include <algorithm>

#include <fmt/format.h>

#include "launcher/etcd_rebuild.h"

namespace paulimesh {

bool is_disk_included(const EtcdDiskContents& disk, const std::vector<QuorumState>& states) {
  const bool has_no_write = !disk.database.damage && disk.committed_history.last_transactions.empty();
  if (!disk.has_data || has_no_write) return true;
  const auto has_verdict = [&](Inclusion inclusion) {
    return std::ranges::any_of(states, [&](const QuorumState& state) {
      return check_inclusion(state.history, disk.committed_history) == inclusion;
    });
  };
  if (has_verdict(Inclusion::kIncluded)) return true;
  // The history is damaged, or starts after the disk's last write.
  return !has_verdict(Inclusion::kMissing) && std::ranges::any_of(states, [&](const QuorumState& state) {
    // A rebuild changes the cluster id, and the history of an earlier release's data starts at its last leader.
    const bool is_rebuilt_from_same_store =
        get_forced_start_count(state.cluster_id) > get_forced_start_count(disk.cluster_id) &&
        !state.history.store_id.empty() && state.history.store_id == disk.committed_history.store_id &&
        !state.history.last_transactions.empty() && !disk.committed_history.last_transactions.empty();
    return (disk.cluster_id == state.cluster_id || disk.cluster_id == 0 || is_rebuilt_from_same_store) &&
           disk.database.revision <= state.revision;
  });
}

bool includes_disk(const EtcdDiskContents& disk, const EtcdDiskContents& other) {
  return is_disk_included(other, {{.cluster_id = disk.cluster_id,
                                   .member_id = disk.member_id,
                                   .revision = disk.database.revision,
                                   .history = disk.committed_history}});
}

bool has_dropped_transaction(const EtcdDiskContents& disk, const std::vector<QuorumState>& states) {
  if (!disk.pending_transaction) return false;
  const StoreHistory pending{.last_transactions = {*disk.pending_transaction}};
  return std::ranges::all_of(
      states, [&](const QuorumState& state) { return check_inclusion(state.history, pending) == Inclusion::kMissing; });
}

bool has_current_membership(const EtcdDiskContents& disk, uint64_t cluster_id, const std::vector<ListedMember>& members,
                            const std::string& peer_url) {
  std::set<uint64_t> voter_ids;
  for (const ListedMember& member : members) {
    if (!member.is_learner) voter_ids.insert(member.id);
  }
  const auto own = std::ranges::find(members, peer_url, &ListedMember::peer_url);
  return disk.cluster_id == cluster_id && own != members.end() && own->id == disk.member_id && !own->is_learner &&
         disk.list_voter_ids() == voter_ids;
}

bool is_removed_voter(const EtcdDiskContents& disk, const std::vector<ListedMember>& members,
                      const std::string& peer_url) {
  return disk.list_voter_ids().contains(disk.member_id) && disk.members.at(disk.member_id).peer_url == peer_url &&
         std::ranges::count(members, peer_url, &ListedMember::peer_url) == 0;
}

bool is_retired_by_peers(const EtcdStatuses& statuses, const std::string& peer_url) {
  std::set<std::string> peer_urls;
  for (const std::optional<EtcdMemberStatus>& status : statuses) {
    if (status && status->is_running)
      peer_urls.insert(status->configured_peer_urls.begin(), status->configured_peer_urls.end());
  }
  return !peer_urls.empty() && !peer_urls.contains(peer_url);
}

JoinPlan plan_join(const EtcdDiskContents& disk, const std::vector<ListedMember>& members, const std::string& peer_url,
                   const std::vector<std::string>& configured_peer_urls,
                   const std::function<bool(const ListedMember&)>& is_responding) {
  const bool is_listed = std::ranges::count(members, peer_url, &ListedMember::peer_url) > 0;
  JoinPlan plan;
  std::vector<std::string> kept_urls;
  for (const ListedMember& member : members) {
    const bool is_own = member.peer_url == peer_url || member.id == disk.member_id;
    // A member that has joined since the disk was last used shows that this machine's file is the outdated one.
    const bool is_unconfigured = !is_listed && std::ranges::count(configured_peer_urls, member.peer_url) == 0 &&
                                 (disk.members.empty() || disk.members.contains(member.id));
    if ((is_own || member.is_learner || is_unconfigured) && !is_responding(member)) {
      plan.removed_ids.push_back(member.id);
      continue;
    }
    if (is_own) return {.obstacle = fmt::format("another etcd process is this member at {}; stop it", member.peer_url)};
    if (member.is_learner) return {.obstacle = fmt::format("the member at {} is joining", member.peer_url)};
    kept_urls.push_back(member.peer_url);
  }
  if (kept_urls.empty()) return {.obstacle = "no other voter responds"};
  if (!is_listed && kept_urls.size() >= configured_peer_urls.size()) {
    return {.obstacle = fmt::format(
                "the cluster already has its {} members, at {}. If this machine replaces one, stop that one and start "
                "this one with an empty etcd directory; otherwise its deployment file is outdated",
                kept_urls.size(), fmt::join(kept_urls, ", "))};
  }
  return plan;
}

}  // namespace paulimesh
