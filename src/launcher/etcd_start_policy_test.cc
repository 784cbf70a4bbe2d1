#include "launcher/etcd_start_policy.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

using enum EtcdStartAction;

EtcdMemberStatus make_stopped(uint64_t term, uint64_t index) { return {false, {term, index}}; }
EtcdMemberStatus make_running(uint64_t term, uint64_t index) { return {true, {term, index}}; }

TEST(EtcdStartPolicy, BootstrapsOnlyIfEveryDiskIsKnownToBeEmpty) {
  EXPECT_EQ(choose_etcd_start_action(0, {make_stopped(0, 0), make_running(1, 3), make_stopped(0, 0)}, false),
            kBootstrap);
  EXPECT_EQ(choose_etcd_start_action(0, {make_stopped(0, 0), make_stopped(0, 0), std::nullopt}, true), kWait);
  EXPECT_EQ(choose_etcd_start_action(0, {make_stopped(0, 0), make_stopped(0, 0), make_running(2, 9)}, true), kWait);
}

EtcdMemberStatus make_empty(const std::string& nonce) { return {.bootstrap_nonce = nonce}; }

TEST(EtcdStartPolicy, ClusterTokenDependsOnEveryNonceButNotOnTheirOrder) {
  const std::optional<std::string> token = make_cluster_token({make_empty("a"), make_empty("b")});
  ASSERT_TRUE(token);
  EXPECT_EQ(make_cluster_token({make_empty("b"), make_empty("a")}), token);
  EXPECT_NE(make_cluster_token({make_empty("a"), make_empty("c")}), token);
  EXPECT_NE(make_cluster_token({make_empty("0"), make_empty("b")}), token);
  EXPECT_EQ(make_cluster_token({make_empty("a"), make_empty("")}), std::nullopt);
  EXPECT_EQ(make_cluster_token({make_empty("a"), EtcdMemberStatus{}}), "etcd-cluster");
}

TEST(EtcdStartPolicy, OnlyMemberWithoutDataYieldsToAnotherClusterId) {
  const EtcdMemberStatus empty{.is_running = true, .cluster_id = 1};
  const EtcdMemberStatus with_data{.is_running = true, .has_data = true, .cluster_id = 2};
  EXPECT_TRUE(has_conflicting_bootstrap(0, {empty, with_data, std::nullopt}));
  EXPECT_FALSE(has_conflicting_bootstrap(1, {empty, with_data, std::nullopt}));
  EXPECT_FALSE(has_conflicting_bootstrap(0, {empty, empty, EtcdMemberStatus{.is_running = true}}));
}

TEST(EtcdStartPolicy, OutdatedDiskDoesNotFormQuorumWithLaggingMember) {
  const EtcdStatuses statuses = {make_stopped(2, 50), make_running(2, 40), make_stopped(2, 90)};
  EXPECT_EQ(choose_etcd_start_action(0, statuses, true), kWait);
  EXPECT_EQ(choose_etcd_start_action(2, statuses, false), kStartFromDisk);
}

TEST(EtcdStartPolicy, ComparesTermBeforeIndex) {
  const EtcdStatuses statuses = {make_stopped(2, 90), make_stopped(3, 50), make_stopped(3, 50)};
  EXPECT_EQ(choose_etcd_start_action(0, statuses, false), kWait);
  EXPECT_EQ(choose_etcd_start_action(1, statuses, false), kStartFromDisk);
  EXPECT_EQ(choose_etcd_start_action(2, statuses, false), kWait);
}

TEST(EtcdStartPolicy, LastMemberWaitsForQuorumOfOthers) {
  const EtcdStatuses statuses = {make_stopped(2, 50), make_running(2, 60), make_running(2, 60)};
  EXPECT_EQ(choose_etcd_start_action(0, statuses, false), kWait);
}

TEST(EtcdStartPolicy, UnreachableMemberRequiresTrustedDiskAndReachableMajority) {
  const EtcdStatuses statuses = {make_stopped(2, 50), make_running(2, 60), std::nullopt};
  EXPECT_EQ(choose_etcd_start_action(0, statuses, false), kWait);
  EXPECT_EQ(choose_etcd_start_action(0, statuses, true), kStartFromDisk);
  EXPECT_EQ(choose_etcd_start_action(0, {make_stopped(2, 50), std::nullopt, std::nullopt}, true), kWait);
}

TEST(EtcdStartPolicy, DamagedDiskStartsOnlyIfNoMajorityIsIntact) {
  const EtcdMemberStatus damaged{false, {2, 90}, true};
  const EtcdStatuses statuses = {damaged, make_stopped(2, 80), make_stopped(2, 70)};
  EXPECT_EQ(choose_etcd_start_action(0, statuses, true), kWait);
  EXPECT_EQ(choose_etcd_start_action(1, statuses, false), kStartFromDisk);
  EXPECT_EQ(choose_etcd_start_action(0, {damaged, make_running(2, 80), std::nullopt}, true), kWait);
  EXPECT_EQ(choose_etcd_start_action(0, {damaged, damaged, make_stopped(2, 80)}, false), kStartFromDisk);
  EXPECT_EQ(choose_etcd_start_action(2, {damaged, damaged, make_stopped(0, 0)}, false), kWait);
}

EtcdMemberStatus make_relocated(uint64_t index) { return {.position = {2, index}, .is_relocated = true}; }

EtcdMemberStatus make_store(const std::string& store_id, uint64_t index) {
  return {.position = {2, index}, .history = {store_id}};
}

std::vector<EtcdStartAction> choose_all_actions(const EtcdStatuses& statuses, bool may_trust_disk) {
  std::vector<EtcdStartAction> actions;
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index] && !statuses[index]->is_running)
      actions.push_back(choose_etcd_start_action(index, statuses, may_trust_disk));
  }
  return actions;
}

TEST(EtcdStartPolicy, NeverBootstrapsOverDataWithoutLog) {
  const EtcdMemberStatus unreadable{.has_data = true};
  EXPECT_EQ(choose_etcd_start_action(0, {unreadable}, true), kWait);
  EXPECT_EQ(choose_etcd_start_action(0, {make_stopped(0, 0), EtcdMemberStatus{.unlisted_name = "n01"}}, true), kWait);
  EXPECT_EQ(choose_etcd_start_action(0, {make_stopped(0, 0), make_stopped(0, 0), unreadable}, true), kWait);
}

TEST(EtcdStartPolicy, OnlyVoterStartsUnlessItsClusterHasMovedOn) {
  const EtcdMemberStatus only_voter{.position = {3, 50}, .voter_count = 1};
  EXPECT_EQ(choose_etcd_start_action(0, {only_voter, std::nullopt, std::nullopt}, true), kStartFromDisk);
  EXPECT_EQ(choose_etcd_start_action(0, {only_voter, make_running(4, 90), std::nullopt}, true), kWait);
}

TEST(EtcdStartPolicy, ForcedMemberPrecedesLongerLogsOfPreviousCluster) {
  const EtcdMemberStatus forced{.position = {3, 50}, .cluster_id = 0x706d660010000001, .voter_count = 1};
  const EtcdMemberStatus previous{.position = {9, 90}, .cluster_id = 1, .voter_count = 3};
  EXPECT_EQ(choose_all_actions({previous, previous, forced}, true), (std::vector{kWait, kWait, kStartFromDisk}));
}

TEST(EtcdStartPolicy, DisksOfDifferentStoresNeverFormQuorum) {
  EXPECT_EQ(choose_all_actions({make_store("a", 90), make_store("b", 50), make_store("b", 40)}, true),
            (std::vector{kWait, kStartFromDisk, kWait}));
  EXPECT_EQ(choose_all_actions({make_store("a", 90), make_store("b", 50), std::nullopt}, true),
            (std::vector{kWait, kWait}));
}

TEST(EtcdStartPolicy, WaitsWhileMemberOfAnotherStoreRunsWithTheSameClusterId) {
  EtcdMemberStatus other = make_store("a", 90);
  other.is_running = true;
  EXPECT_EQ(choose_all_actions({other, make_store("b", 50), make_store("b", 40)}, true), (std::vector{kWait, kWait}));
  other.cluster_id = 1;
  EXPECT_EQ(choose_all_actions({other, make_store("b", 50), make_store("b", 40)}, true),
            (std::vector{kStartFromDisk, kWait}));
}

TEST(EtcdStartPolicy, MostAdvancedRelocatedDiskStartsNewClusterOnlyIfAllAreKnown) {
  EXPECT_EQ(choose_all_actions({make_relocated(50), make_relocated(60), make_relocated(60)}, true),
            (std::vector{kWait, kRebuild, kWait}));
  EXPECT_EQ(choose_all_actions({make_relocated(50), make_relocated(60), std::nullopt}, true),
            (std::vector{kWait, kWait}));
  EXPECT_EQ(choose_all_actions({make_relocated(70), make_stopped(2, 60), make_stopped(2, 60)}, true),
            (std::vector{kRebuild, kWait, kWait}));
  EXPECT_EQ(choose_all_actions({make_relocated(50), make_stopped(2, 60), make_stopped(0, 0)}, true),
            (std::vector{kWait, kRebuild, kWait}));
}

TEST(EtcdStartPolicy, DamagedDiskStartsNoNewClusterBesideAnIntactOne) {
  EtcdMemberStatus damaged = make_relocated(60);
  damaged.is_damaged = true;
  EXPECT_EQ(choose_all_actions({damaged, make_relocated(60)}, true), (std::vector{kWait, kRebuild}));
  EXPECT_EQ(choose_all_actions({damaged, damaged}, true), (std::vector{kRebuild, kWait}));
  EtcdMemberStatus intact = make_relocated(50);
  EXPECT_EQ(choose_all_actions({damaged, damaged, intact}, true), (std::vector{kWait, kWait, kWait}));

  damaged.voter_count = intact.voter_count = 2;
  damaged.history.last_transactions = {{5, 2, "a"}};
  intact.last_transaction = {5, 2, "a"};
  EXPECT_EQ(choose_all_actions({damaged, intact}, true), (std::vector{kWait, kRebuild}));
  intact.last_transaction = {5, 1, "a"};
  EXPECT_EQ(choose_all_actions({damaged, intact}, true), (std::vector{kWait, kWait}));
}

TEST(EtcdStartPolicy, MinorityOfRelocatedDisksStartsNoNewCluster) {
  EXPECT_EQ(choose_etcd_start_action(0, {make_relocated(50), make_stopped(0, 0), make_stopped(0, 0)}, true), kWait);
}

TEST(EtcdStartPolicy, OthersStartWithoutRelocatedDiskThatTheyDoNotNeed) {
  EXPECT_EQ(choose_all_actions({make_relocated(60), make_stopped(2, 60), make_stopped(2, 50)}, false),
            (std::vector{kWait, kStartFromDisk, kWait}));
  EXPECT_EQ(choose_all_actions({make_relocated(60), make_running(2, 60), make_stopped(2, 50)}, false),
            (std::vector{kWait, kStartFromDisk}));
}

TEST(EtcdStartPolicy, StalledMemberCountsAsUnreachable) {
  const EtcdMemberStatus stalled{.position = {2, 90}, .is_stalled = true};
  EXPECT_EQ(choose_etcd_start_action(1, {stalled, make_stopped(2, 60), make_stopped(2, 50)}, false), kWait);
  EXPECT_EQ(choose_etcd_start_action(1, {stalled, make_stopped(2, 60), make_stopped(2, 50)}, true), kStartFromDisk);
  EXPECT_EQ(choose_etcd_start_action(1, {stalled, make_stopped(2, 60), std::nullopt}, true), kWait);
}

}  // namespace
}  // namespace paulimesh
