#include "base/heap_meter.h"

#include <gtest/gtest.h>

#include <list>
#include <string>
#include <thread>
#include <vector>

namespace paulimesh {
namespace {

constexpr uint64_t kLimitBytes = 8 << 20;

class HeapMeterTest : public testing::Test {
 protected:
  MemoryBudget budget_{kLimitBytes};
  Reservation reservation_{budget_};
};

TEST_F(HeapMeterTest, KeepsOnlyTheRetainedBytesReserved) {
  std::string retained;
  run_with_heap_meter(reservation_, [&] {
    for (int index = 0; index < 10; ++index) retained = std::string(kLimitBytes / 2, 'x').substr(0, 1 << 20);
  });
  EXPECT_NEAR(budget_.get_used_bytes(), retained.size(), 8192);
}

TEST_F(HeapMeterTest, StopsManySmallAllocationsAtTheLimit) {
  size_t element_count = 0;
  const auto grow_list = [&] {
    for (std::list<uint64_t> elements; element_count < kLimitBytes; ++element_count) elements.push_back(0);
  };
  EXPECT_THROW(run_with_heap_meter(reservation_, grow_list), HeapLimitExceeded);
  EXPECT_LT(element_count, kLimitBytes / 24);
  EXPECT_GT(element_count, kLimitBytes / 48);
  EXPECT_EQ(budget_.get_used_bytes(), 0);
}

TEST_F(HeapMeterTest, ReportsAFailureThatTheActionTranslates) {
  std::vector<char> bytes;
  try {
    run_with_heap_meter(reservation_, [&] {
      try {
        bytes.resize(2 * kLimitBytes);
      } catch (const std::bad_alloc&) {
        throw std::invalid_argument("translated");
      }
    });
    FAIL();
  } catch (const HeapLimitExceeded& error) {
    EXPECT_EQ(error.heap_bytes, 2 * kLimitBytes);
  }
}

TEST_F(HeapMeterTest, IgnoresOtherThreads) {
  std::vector<char> bytes;
  run_with_heap_meter(reservation_, [&] { std::jthread([&] { bytes.resize(2 * kLimitBytes); }).join(); });
  EXPECT_EQ(bytes.size(), 2 * kLimitBytes);
  EXPECT_LT(budget_.get_used_bytes(), 8192);
}

TEST_F(HeapMeterTest, RethrowsAnInterruption) {
  std::string text;
  const auto allocate_repeatedly = [&] {
    for (int index = 0; index < 1'000'000; ++index) text = std::string(100, 'x');
  };
  EXPECT_THROW(run_with_heap_meter(reservation_, allocate_repeatedly, [] { throw std::domain_error("interrupted"); }),
               std::domain_error);
  EXPECT_EQ(budget_.get_used_bytes(), 0);
}

}  // namespace
}  // namespace paulimesh
