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

}  // namespace
}  // namespace paulimesh
