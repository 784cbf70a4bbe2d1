#include "launcher/etcd_member.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "circuit/model/job.h"

namespace paulimesh {
namespace {

class HiddenEtcdDirectory : public testing::Test {
 protected:
  HiddenEtcdDirectory() {
    hidden_process.data_directory = root / "hidden";
    mounted_process.data_directory = root / "mounted";
    std::filesystem::create_directories(hidden_process.data_directory);
    std::filesystem::create_directories(mounted_process.data_directory);
  }
  ~HiddenEtcdDirectory() override { std::filesystem::remove_all(root); }

  const std::filesystem::path root = testing::TempDir() + "etcd-member-" + std::to_string(getpid());
  EtcdMember member{{{"n1-etcd", "127.0.0.1", 0, 0}}, 0, {}, "127.0.0.1"};
  ManagedProcess hidden_process;
  ManagedProcess mounted_process;
};

TEST_F(HiddenEtcdDirectory, StartsNoMemberAndPreventsAnEmptyCluster) {
  member.recover_hidden_disk(mounted_process, hidden_process.data_directory);
  EXPECT_FALSE(member.read_status(mounted_process).has_data);
  ASSERT_TRUE(member.read_status(hidden_process).has_data);
  EXPECT_FALSE(member.reconcile_process(hidden_process, [] { return EtcdStatuses(1); }));
  EXPECT_THAT(member.get_obstacle(), testing::HasSubstr("Mount that disk"));
  EXPECT_THAT([&] { member.check_forced_start(hidden_process); },
              testing::ThrowsMessage<InvalidInput>(testing::HasSubstr("Mount that disk")));
}

TEST_F(HiddenEtcdDirectory, StaysUsableIfItIsAlsoTheMountedOne) {
  member.recover_hidden_disk(mounted_process, mounted_process.data_directory);
  EXPECT_FALSE(member.read_status(mounted_process).has_data);
}

}  // namespace
}  // namespace paulimesh
