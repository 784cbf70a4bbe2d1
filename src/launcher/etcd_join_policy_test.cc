#include "launcher/etcd_join_policy.h"

#include <gmock/gmock.h>

namespace paulimesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A member's URL is its id.
ListedMember make_voter(uint64_t id) { return {.id = id, .peer_url = std::to_string(id)}; }
ListedMember make_learner(uint64_t id) { return {.id = id, .peer_url = std::to_string(id), .is_learner = true}; }

EtcdDiskContents make_disk(const StoreHistory& history = {}) {
  EtcdDiskContents disk;
  disk.has_data = true;
  disk.member_id = 1;
  disk.cluster_id = 7;
  disk.database.revision = 50;
  disk.committed_history = history;
  for (const uint64_t id : {1, 2, 3}) disk.members[id].peer_url = std::to_string(id);
  return disk;
}

JoinPlan plan_first_member(const EtcdDiskContents& disk, const std::vector<ListedMember>& members,
                           const std::set<uint64_t>& responding_ids) {
  return plan_join(disk, members, "1", {"1", "2", "3"},
                   [&](const ListedMember& member) { return responding_ids.contains(member.id); });
}

TEST(EtcdJoinPolicy, RemovesOwnIdentityOnlyIfItIsSilent) {
  const std::vector members = {make_voter(1), make_voter(2), make_voter(3)};
  EXPECT_THAT(plan_first_member({}, members, {2}).removed_ids, ElementsAre(1));
  EXPECT_THAT(plan_first_member({}, members, {1, 2}).obstacle, HasSubstr("another etcd process"));
}

TEST(EtcdJoinPolicy, RemovesUnconfiguredMemberOnlyIfItIsSilentAndNotNewerThanTheDisk) {
  const std::vector members = {make_voter(2), make_voter(3), make_voter(4)};
  EXPECT_THAT(plan_first_member({}, members, {2, 3}).removed_ids, ElementsAre(4));
  EXPECT_THAT(plan_first_member({}, members, {2, 3, 4}).obstacle, HasSubstr("already has its 3 members"));
  EXPECT_THAT(plan_first_member(make_disk(), members, {2, 3}).obstacle, HasSubstr("already has its 3 members"));
}

TEST(EtcdJoinPolicy, KeepsLastVoter) {
  const JoinPlan plan = plan_first_member({}, {make_voter(4)}, {});
  EXPECT_THAT(plan.removed_ids, IsEmpty());
  EXPECT_THAT(plan.obstacle, HasSubstr("no other voter"));
}

TEST(EtcdJoinPolicy, KeepsOwnIdentityWhileAnotherLearnerResponds) {
  const std::vector members = {make_voter(1), make_voter(2), make_learner(3)};
  EXPECT_THAT(plan_first_member({}, members, {2, 3}).removed_ids, IsEmpty());
  EXPECT_THAT(plan_first_member({}, members, {2}).removed_ids, ElementsAre(1, 3));
}

TEST(EtcdJoinPolicy, IdentityNeedsTheSameClusterAndVoters) {
  EXPECT_TRUE(has_current_membership(make_disk(), 7, {make_voter(1), make_voter(2), make_voter(3)}, "1"));
  EXPECT_FALSE(has_current_membership(make_disk(), 8, {make_voter(1), make_voter(2), make_voter(3)}, "1"));
  EXPECT_FALSE(has_current_membership(make_disk(), 7, {make_voter(1), make_voter(2), make_voter(4)}, "1"));
  EXPECT_FALSE(has_current_membership(make_disk(), 7, {make_voter(1), make_voter(2), make_voter(3)}, "2"));
}

TEST(EtcdJoinPolicy, DiskWithMissingWriteIsNotIncluded) {
  const EtcdDiskContents disk = make_disk({"store", {{10, 5, "a"}}});
  EXPECT_TRUE(is_disk_included(disk, {{8, 2, 40, {"store", {{10, 5, "a"}}}}}));
  EXPECT_FALSE(is_disk_included(disk, {{7, 2, 90, {"store", {{10, 4, "a"}, {60, 9, "b"}}}}}));
  EXPECT_FALSE(is_disk_included(disk, {{7, 2, 90, {"other", {{60, 9, "b"}}}}}));
}

TEST(EtcdJoinPolicy, PendingTransactionIsNotOverwritten) {
  EtcdDiskContents disk = make_disk({"store", {{10, 4, "a"}}});
  disk.pending_transaction = {10, 5, "a"};
  const std::vector<QuorumState> states = {{7, 2, 90, {"store", {{10, 4, "a"}, {60, 9, "b"}}}}};
  EXPECT_TRUE(is_disk_included(disk, states));
  EXPECT_TRUE(has_dropped_transaction(disk, states));
  EXPECT_FALSE(has_dropped_transaction(disk, {{7, 2, 90, {"store", {{10, 5, "a"}, {60, 9, "b"}}}}}));
}

TEST(EtcdJoinPolicy, UnknownHistoryNeedsTheSameClusterAtNoEarlierRevision) {
  const EtcdDiskContents disk = make_disk({"store", {{10, 5}}});
  EXPECT_TRUE(is_disk_included(disk, {{7, 2, 90, {"store", {{60, 9}}}}}));
  EXPECT_FALSE(is_disk_included(disk, {{8, 2, 90, {"store", {{60, 9}}}}}));
  EXPECT_FALSE(is_disk_included(disk, {{7, 2, 1, {}}}));
}

TEST(EtcdJoinPolicy, RebuiltClusterOfTheSameStoreIncludesDiskThatPrecedesItsHistory) {
  constexpr uint64_t kRebuiltClusterId = 0x706d660010000001;
  const EtcdDiskContents disk = make_disk({"store", {{10, 5}}});
  EXPECT_TRUE(is_disk_included(disk, {{kRebuiltClusterId, 2, 90, {"store", {{60, 9}}}}}));
  EXPECT_FALSE(is_disk_included(disk, {{kRebuiltClusterId, 2, 90, {"store", {{10, 4}, {60, 9}}}}}));
  EXPECT_FALSE(is_disk_included(disk, {{kRebuiltClusterId, 2, 90, {"other", {{60, 9}}}}}));
  EXPECT_FALSE(is_disk_included(disk, {{kRebuiltClusterId, 2, 90, {"store", {}}}}));
}

}  // namespace
}  // namespace paulimesh
