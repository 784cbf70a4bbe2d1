#include "worker/membership.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(LinkTimeoutTest, ADeadLinkIsReportedWithinHalfAMinuteInAGroupOfAnySize) {
  const std::chrono::milliseconds link_timeout = WorkerSettings().link_timeout;
  EXPECT_EQ(scale_link_timeout(link_timeout, 127), link_timeout);
  EXPECT_EQ(scale_link_timeout(link_timeout, 128), 2 * link_timeout);
  for (const size_t member_count : {384, 500, 1000, 65'536}) {
    // Four failed probes follow one silent probe interval, and then the other links are probed.
    const auto report_delay = scale_link_timeout(link_timeout, member_count) * 5 / 4 + link_timeout / 4;
    EXPECT_LE(report_delay, std::chrono::seconds(25)) << member_count;
  }
}

}  // namespace
}  // namespace paulimesh
