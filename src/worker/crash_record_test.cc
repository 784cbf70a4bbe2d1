#include "worker/crash_record.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(CrashRecordTest, OnlyASignalOrAnOomKillIsACrash) {
  EXPECT_FALSE(parse_crash_record("", "boot", {3}));
  EXPECT_FALSE(parse_crash_record("boot 3   \n", "boot", {3}));
  EXPECT_FALSE(parse_crash_record("earlier-boot 2   \n", "boot", {3}));
  EXPECT_EQ(parse_crash_record("boot 2   \n", "boot", {3}).value_or(CrashReport()).cause,
            "killed by the kernel for lack of memory");
  EXPECT_EQ(parse_crash_record("boot 3   \n06 ", "boot", {3}).value_or(CrashReport()).cause, "signal 6");
}

TEST(CrashRecordTest, AnOomKillInAnotherCgroupIsNoCrash) {
  EXPECT_FALSE(parse_crash_record("boot 2 70 1  \n", "boot", {3, 70, 1}));
  EXPECT_TRUE(parse_crash_record("boot 2 70 1  \n", "boot", {3, 70, 2}));
  // Without two counts of one cgroup, the machine's count decides.
  EXPECT_TRUE(parse_crash_record("boot 2 70 0  \n", "boot", {3, 71, 0}));
  EXPECT_TRUE(parse_crash_record("boot 2 0 0  \n", "boot", {3, 0, 0}));
  EXPECT_TRUE(parse_crash_record("boot 2  \n", "boot", {3, 70, 0}));
  EXPECT_EQ(parse_crash_record("boot 2 70 1  \n06 ", "boot", {2, 70, 1}).value_or(CrashReport()).cause, "signal 6");
}

TEST(CrashRecordTest, TheThreadNameIdentifiesTheJob) {
  const auto parse_thread_name = [](const std::string& name) {
    return parse_crash_record("boot 3\n11 " + name, "boot", {3}).value_or(CrashReport());
  };
  EXPECT_EQ(parse_thread_name("paulimesh").job_id_prefix, "");
  EXPECT_EQ(parse_thread_name("run-0123456789a").job_id_prefix, "0123456789a");
  EXPECT_FALSE(parse_thread_name("run-0123456789a").is_pilot);
  EXPECT_EQ(parse_thread_name("pilot-012345678").job_id_prefix, "012345678");
  EXPECT_TRUE(parse_thread_name("pilot-012345678").is_pilot);
}

}  // namespace
}  // namespace paulimesh
