#include "job/system_resources.h"

#include <unistd.h>

#include <fstream>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

class SystemResourcesTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root); }

  void write_file(const std::string& path, const std::string& text) const {
    std::filesystem::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  }

  const std::filesystem::path root = testing::TempDir() + "paulimesh-resources-" + std::to_string(getpid());
};

TEST_F(SystemResourcesTest, Version2LimitOfAnAncestorApplies) {
  write_file("proc/self/cgroup", "0::/users/job\n");
  write_file("sys/fs/cgroup/users/job/memory.max", "max\n");
  write_file("sys/fs/cgroup/users/memory.max", "1000000\n");
  write_file("sys/fs/cgroup/users/cpu.max", "50000 100000\n");
  EXPECT_EQ(get_default_memory_bytes(root), 800'000);
  EXPECT_EQ(get_default_thread_count(root), 1);
}

TEST_F(SystemResourcesTest, Version1LimitsApply) {
  write_file("proc/self/cgroup", "4:memory:/job\n3:cpuset:/other\n2:cpu,cpuacct:/job\n");
  write_file("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "2000000\n");
  write_file("sys/fs/cgroup/cpu/job/cpu.cfs_quota_us", "100000\n");
  write_file("sys/fs/cgroup/cpu/job/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(get_default_memory_bytes(root), 1'600'000);
  EXPECT_EQ(get_default_thread_count(root), 1);
}

TEST_F(SystemResourcesTest, OomKillsAreCountedInTheInnermostMemoryGroup) {
  write_file("proc/vmstat", "pgfault 100\noom_kill 9\n");
  EXPECT_EQ(read_oom_kill_counts(root), OomKillCounts{.machine_count = 9});
  write_file("proc/self/cgroup", "0::/users/job/task\n");
  write_file("sys/fs/cgroup/users/memory.events", "oom 1\noom_kill 5\n");
  write_file("sys/fs/cgroup/users/job/memory.events", "oom 1\noom_kill 2\n");
  const OomKillCounts counts = read_oom_kill_counts(root);
  EXPECT_EQ(counts.cgroup_count, 2);
  write_file("proc/self/cgroup", "4:memory:/job\n0::/\n");
  write_file("sys/fs/cgroup/memory/job/memory.oom_control", "oom_kill_disable 0\nunder_oom 0\noom_kill 3\n");
  EXPECT_EQ(read_oom_kill_counts(root).cgroup_count, 3);
  EXPECT_NE(read_oom_kill_counts(root).cgroup_id, counts.cgroup_id);
}

TEST_F(SystemResourcesTest, UnlimitedGroupLeavesTheMachineDefaults) {
  const uint64_t machine_bytes = get_default_memory_bytes(root);
  const uint32_t processor_count = get_default_thread_count(root);
  write_file("proc/self/cgroup", "4:memory:/\n2:cpu:/\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "-1\n");
  write_file("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n");
  write_file("sys/fs/cgroup/cpu.max", "max 100000\n");
  EXPECT_EQ(get_default_memory_bytes(root), machine_bytes);
  EXPECT_EQ(get_default_thread_count(root), processor_count);
}

}  // namespace
}  // namespace paulimesh
