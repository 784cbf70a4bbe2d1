#include "logging/log.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace paulimesh {
namespace {

// The queued lines are written at the exit.
[[noreturn]] void log_and_exit(const nlohmann::json& fields) {
  log_event("started", fields);
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
}

TEST(LogDeathTest, LineIsAnObjectWithAndWithoutFields) {
  EXPECT_EXIT(log_and_exit({}), testing::ExitedWithCode(0), R"("event":"started"\})");
  EXPECT_EXIT(log_and_exit({{"count", 2}}), testing::ExitedWithCode(0), R"("event":"started","count":2\})");
}

}  // namespace
}  // namespace paulimesh
