#include "coordinator/runtime/transfer_timeouts.h"

#include <gtest/gtest.h>

#include "net/network_error.h"

namespace paulimesh {
namespace {

using std::chrono::seconds;

TEST(TransferTimeouts, OnlyADelayedTaskSkipsAWorkerUntilItsTimeoutExpires) {
  TransferTimeouts timeouts;
  const TransferTimeouts::Clock::time_point start_time;
  timeouts.record_timeout("a", "timed out", start_time);
  EXPECT_NO_THROW(timeouts.check_worker("a", seconds(1), start_time));
  EXPECT_THROW(timeouts.check_worker("a", seconds(5), start_time), NetworkError);
  EXPECT_NO_THROW(timeouts.check_worker("b", seconds(100), start_time));
  EXPECT_NO_THROW(timeouts.check_worker("a", seconds(5), start_time + seconds(20)));
}

TEST(TransferTimeouts, ASuccessfulTransferClearsTheTimeout) {
  TransferTimeouts timeouts;
  const auto start_time = TransferTimeouts::Clock::now();
  timeouts.record_timeout("a", "timed out", start_time);
  timeouts.run_transfer("a", [] {});
  EXPECT_NO_THROW(timeouts.check_worker("a", seconds(5), start_time));
}

TEST(TransferTimeouts, AfterManyTimeoutsALongDelayedTaskSkipsAllWorkers) {
  TransferTimeouts timeouts;
  const TransferTimeouts::Clock::time_point start_time;
  for (int index = 0; index < 8; ++index) timeouts.record_timeout(std::to_string(index), "timed out", start_time);
  EXPECT_NO_THROW(timeouts.check_worker("other", seconds(5), start_time));
  EXPECT_THROW(timeouts.check_worker("other", seconds(11), start_time), NetworkError);
  EXPECT_THROW(timeouts.check_worker("0", seconds(5), start_time + seconds(30)), NetworkError);
}

}  // namespace
}  // namespace paulimesh
