#pragma once

// The decisions of a stopped etcd member while the others have a quorum.

#include <functional>
#include <string>
#include <vector>

#include "launcher/etcd_connection.h"
#include "launcher/etcd_disk.h"
#include "launcher/etcd_start_policy.h"

namespace paulimesh {

// Returns false if `disk` may hold a confirmed write that none of the quorum's members with `states` has.
bool is_disk_included(const EtcdDiskContents& disk, const std::vector<QuorumState>& states);

// Returns whether `disk` has every confirmed write of `other`.
bool includes_disk(const EtcdDiskContents& disk, const EtcdDiskContents& other);

// Returns whether a start from `disk` would overwrite a transaction that the quorum lacks. That is usually one that was
// never confirmed, but after the rollback of another disk it can be the last one that was.
bool has_dropped_transaction(const EtcdDiskContents& disk, const std::vector<QuorumState>& states);

// Returns whether `disk` is that of the listed voter at `peer_url`, and knows the same voters.
bool has_current_membership(const EtcdDiskContents& disk, uint64_t cluster_id, const std::vector<ListedMember>& members,
                            const std::string& peer_url);

// Returns whether `disk` is that of a voter at `peer_url` which `members` no longer have.
bool is_removed_voter(const EtcdDiskContents& disk, const std::vector<ListedMember>& members,
                      const std::string& peer_url);

// Returns whether the deployment files of the running members omit `peer_url`. At least one must be known.
bool is_retired_by_peers(const EtcdStatuses& statuses, const std::string& peer_url);

struct JoinPlan {
  std::vector<uint64_t> removed_ids{};
  std::string obstacle{};  // If not empty, the member may not join.
};

// Chooses the members to remove so that a learner can be added at `peer_url`: its previous identity, a dead learner,
// since etcd allows only one, and, for a new machine, those that are no longer configured. It never chooses a member
// that responds, or the last voter. `is_responding` must also return true for a learner that may still be starting.
JoinPlan plan_join(const EtcdDiskContents& disk, const std::vector<ListedMember>& members, const std::string& peer_url,
                   const std::vector<std::string>& configured_peer_urls,
                   const std::function<bool(const ListedMember&)>& is_responding);

}  // namespace paulimesh
