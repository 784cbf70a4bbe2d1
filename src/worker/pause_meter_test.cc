#include "worker/pause_meter.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(PauseMeterTest, OnlyAMinorityThatPausesInALongRunIsEvicted) {
  EXPECT_EQ(find_paused_member({0, 0.05, 0.7, 0}, 100), 2);
  EXPECT_EQ(find_paused_member({0, 0.05, 0.7, 0}, 1), std::nullopt);
  EXPECT_EQ(find_paused_member({0, 0.05, 0.2, 0}, 100), std::nullopt);
  EXPECT_EQ(find_paused_member({0.6, 0.6, 0.7, 0}, 100), std::nullopt);
}

}  // namespace
}  // namespace paulimesh
