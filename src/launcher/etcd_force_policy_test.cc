#include "launcher/etcd_force_policy.h"

#include <gmock/gmock.h>

namespace paulimesh {
namespace {

// The log has one entry for each transaction of the only leader, and the database lacks the last one.
MachineReport make_retired_report(uint64_t member_id, uint64_t transaction_count) {
  return {.name = "n" + std::to_string(member_id),
          .status = {.position = {2, transaction_count},
                     .has_data = true,
                     .cluster_id = 7,
                     .history = {"store", {{1, transaction_count - 1}}},
                     .member_id = member_id,
                     .last_transaction = TransactionId{1, transaction_count}}};
}

class EtcdForcePolicy : public testing::Test {
 protected:
  EtcdForcePolicy() {
    const EtcdMemberStatus status = make_retired_report(1, 10).status;
    disk_.member_id = status.member_id;
    disk_.cluster_id = status.cluster_id;
    disk_.position = status.position;
    disk_.database.history = disk_.committed_history = status.history;
    disk_.pending_transaction = status.last_transaction;
    for (const uint64_t id : {1, 2, 3}) disk_.members[id].peer_url = "url" + std::to_string(id);
  }

  EtcdDiskContents disk_;
};

TEST_F(EtcdForcePolicy, RetiredVotersMustIntersectEveryMajority) {
  EXPECT_EQ(find_forced_start_obstacle(disk_, {}, false), "");
  EXPECT_THAT(find_forced_start_obstacle(disk_, {}, true), testing::HasSubstr("url2, url3"));
  EXPECT_EQ(find_forced_start_obstacle(disk_, {make_retired_report(2, 10)}, true), "");
  for (const uint64_t id : {4, 5}) disk_.members[id].peer_url = "url" + std::to_string(id);
  EXPECT_NE(find_forced_start_obstacle(disk_, {make_retired_report(2, 10)}, true), "");
  EXPECT_EQ(find_forced_start_obstacle(disk_, {make_retired_report(2, 10), make_retired_report(5, 3)}, true), "");
}

TEST_F(EtcdForcePolicy, EmptyDisksAndEarlierMembersAreNoEvidence) {
  const MachineReport empty_report{.name = "n2", .status = {}};
  EXPECT_THAT(find_forced_start_obstacle(disk_, {empty_report, make_retired_report(9, 3)}, true),
              testing::HasSubstr("url2, url3"));
}

TEST_F(EtcdForcePolicy, TransactionInAnotherLogIsAnObstacle) {
  MachineReport report = make_retired_report(2, 11);
  EXPECT_THAT(find_forced_start_obstacle(disk_, {report}, true), testing::HasSubstr("copy that of n2"));
  report.has_etcd_role = true;
  EXPECT_THAT(find_forced_start_obstacle(disk_, {report}, false), testing::HasSubstr("on n2 instead"));
  report.status.is_damaged = true;
  EXPECT_THAT(find_forced_start_obstacle(disk_, {report}, false), testing::HasSubstr("To give it up"));
}

TEST_F(EtcdForcePolicy, UnknownStatusPreventsAForcedStartAndABootstrap) {
  const MachineReport report{.name = "n2", .status = {}, .is_status_unknown = true};
  EXPECT_THAT(find_forced_start_obstacle(disk_, {report}, false), testing::HasSubstr("n2 responds, but"));
  EXPECT_THAT(find_bootstrap_obstacle({report}), testing::HasSubstr("n2 responds, but"));
}

TEST_F(EtcdForcePolicy, DamagedDiskStartsOnlyWithoutAnIntactOne) {
  disk_.database.damage = "wrong checksum";
  MachineReport report = make_retired_report(2, 10);
  EXPECT_THAT(find_forced_start_obstacle(disk_, {report}, true), testing::HasSubstr("wrong checksum"));
  report.status.is_damaged = true;
  EXPECT_EQ(find_forced_start_obstacle(disk_, {report}, true), "");
  EXPECT_EQ(find_forced_start_obstacle(disk_, {}, false), "");
}

TEST_F(EtcdForcePolicy, StartWithoutTheOptionComparesRetiredDisks) {
  EXPECT_EQ(find_retired_disk_obstacle(disk_, {make_retired_report(2, 10)}), "");
  EXPECT_THAT(find_retired_disk_obstacle(disk_, {make_retired_report(2, 11)}),
              testing::HasSubstr("n2 has no etcd role"));
}

TEST_F(EtcdForcePolicy, MajorityCountsEachCurrentVoterOnce) {
  const auto has_majority_with = [&](uint64_t member_id) {
    return has_voter_majority(disk_, {make_retired_report(1, 10).status, make_retired_report(member_id, 3).status});
  };
  EXPECT_TRUE(has_majority_with(2));
  EXPECT_FALSE(has_majority_with(1));
  EXPECT_FALSE(has_majority_with(9));
}

TEST_F(EtcdForcePolicy, OtherEntriesAndOverwrittenTransactionsAreNoObstacle) {
  MachineReport report = make_retired_report(2, 10);
  report.status.position = {3, 12};
  EXPECT_EQ(find_forced_start_obstacle(disk_, {report}, true), "");
  disk_.position = {3, 11};
  EXPECT_EQ(find_forced_start_obstacle(disk_, {make_retired_report(2, 11)}, true), "");
}

TEST_F(EtcdForcePolicy, DiskOfThePreviousClusterIsNotRecommended) {
  disk_.cluster_id = 8;
  disk_.database.history = disk_.committed_history = {"store", {{1, 10}, {20, 5}}};
  disk_.pending_transaction.reset();
  EXPECT_EQ(find_forced_start_obstacle(disk_, {make_retired_report(2, 10)}, false), "");
  EXPECT_THAT(find_forced_start_obstacle(disk_, {make_retired_report(2, 11)}, false),
              testing::HasSubstr("To give it up"));
}

}  // namespace
}  // namespace paulimesh
