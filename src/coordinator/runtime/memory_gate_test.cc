#include "coordinator/runtime/memory_gate.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

TEST(MemoryGateTest, AdmitsItsCapacityAndOneMoreTask) {
  MemoryGate gate("testing", 20);
  std::vector<MemoryGate::Ticket> tickets = {gate.acquire_ticket(1000), gate.acquire_ticket(10),
                                             gate.acquire_ticket(10)};
  std::atomic<bool> is_released = false;
  const std::jthread waiter([&] {
    const auto ticket = gate.acquire_ticket(10);
    EXPECT_TRUE(is_released);
  });
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  is_released = true;
  tickets.pop_back();
}

TEST(MemoryGateTest, RepeatsALargeActionAndRefusesALargerOne) {
  MemoryGate gate("testing", 2 * kMebibyte);
  std::vector<char> bytes;
  int call_count = 0;
  uint64_t retained_bytes = 0;
  const auto allocate_bytes = [&](uint64_t byte_count) {
    const auto action = [&] {
      ++call_count;
      bytes = std::vector<char>(byte_count);
    };
    gate.run_limited(kMebibyte, 8 * kMebibyte, action, retained_bytes);
  };
  allocate_bytes(4 * kMebibyte);
  EXPECT_EQ(call_count, 2);
  EXPECT_GE(retained_bytes, 4 * kMebibyte);
  EXPECT_THROW(allocate_bytes(9 * kMebibyte), InvalidInput);
}

}  // namespace
}  // namespace paulimesh
