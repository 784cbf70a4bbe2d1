#include "net/transit_meter.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

TEST(TransitMeterTest, CountsOnlyTheWaitDuringTransitForAnyClockOffset) {
  for (const uint64_t offset : {uint64_t{0}, uint64_t{5'000'000'000}, uint64_t{0} - 900}) {
    TransitMeter meter;
    meter.record_message(offset + 1000, 0, 1010);
    meter.record_message(offset + 9000, 2000, 9010);  // The sender was late.
    EXPECT_EQ(meter.take_seconds(), 0);
    meter.record_message(offset + 10'000, 9500, 10'510);    // 500 ns slower than the fastest.
    meter.record_message(offset + 11'000, 19'980, 20'000);  // The receiver was late.
    EXPECT_DOUBLE_EQ(meter.take_seconds(), 520e-9);
  }
}

}  // namespace
}  // namespace paulimesh
