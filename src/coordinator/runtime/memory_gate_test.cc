#include "coordinator/runtime/memory_gate.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

#include "circuit/model/job.h"
#include "coordinator/runtime/request_scope.h"
#include "coordinator/state/request_error.h"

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

// The client has gone, so the request throws instead of waiting.
MemoryGate::Ticket acquire_without_waiting(MemoryGate& gate, const std::string& user, uint64_t byte_count) {
  const RequestScope scope(user, [] { return true; });
  return gate.acquire_ticket(byte_count);
}

TEST(MemoryGateTest, OneUserLeavesRoomForOthers) {
  MemoryGate gate("testing", 40);
  const auto ticket = acquire_without_waiting(gate, "first", 30);
  EXPECT_THROW(acquire_without_waiting(gate, "first", 10), RequestError);
  EXPECT_NO_THROW(acquire_without_waiting(gate, "second", 10));
}

TEST(MemoryGateTest, OneUserNeverHoldsBothTheCapacityAndTheOversizeTask) {
  for (const auto& sizes : {std::pair<uint64_t, uint64_t>(40, 1000), {1000, 40}, {40, 40}}) {
    MemoryGate gate("testing", 40);
    const auto ticket = acquire_without_waiting(gate, "first", sizes.first);
    EXPECT_THROW(acquire_without_waiting(gate, "first", sizes.second), RequestError);
    EXPECT_NO_THROW(acquire_without_waiting(gate, "second", sizes.second));
  }
}

TEST(MemoryGateTest, UsersTakeTurnsWithTheOversizeTask) {
  MemoryGate gate("testing", 40);
  MemoryGate::Ticket first_ticket = acquire_without_waiting(gate, "first", 1000);
  MemoryGate::Ticket second_ticket;
  std::atomic<bool> is_waiting = false;
  const std::jthread waiter([&] {
    const RequestScope scope("second", [&] {
      is_waiting = true;
      return false;
    });
    second_ticket = gate.acquire_ticket(1000);
  });
  while (!is_waiting) std::this_thread::yield();
  first_ticket.reset();
  EXPECT_THROW(acquire_without_waiting(gate, "first", 1000), RequestError);
}

TEST(MemoryGateTest, OnlyAnotherUserWithoutATaskPreemptsTheOversizeTask) {
  MemoryGate gate("testing", 40, std::chrono::milliseconds(0));
  const auto small_ticket = acquire_without_waiting(gate, "second", 10);
  const RequestScope scope("first", [] { return false; });
  MemoryGate::Ticket oversize_ticket = gate.acquire_ticket(1000);
  for (const char* user : {"first", "second"}) {
    std::jthread([&] {
      // The client goes at the second check, which follows the first chance to preempt.
      const RequestScope waiter_scope(user, [check_count = 0]() mutable { return ++check_count > 1; });
      EXPECT_THROW(gate.acquire_ticket(1000), RequestError);
    }).join();
    EXPECT_FALSE(scope.is_preemption_requested()) << user;
  }
  std::atomic<bool> has_ended = false;
  const std::jthread waiter([&] {
    const RequestScope waiter_scope("third", [] { return false; });
    EXPECT_NO_THROW(gate.acquire_ticket(1000));
    has_ended = true;
  });
  while (!scope.is_preemption_requested() && !has_ended) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  oversize_ticket.reset();
}

TEST(MemoryGateTest, StopsAnActionWhoseClientHasGone) {
  MemoryGate gate("testing", 2 * kMebibyte);
  const RequestScope scope("user", [] { return true; });
  std::string text;
  const auto allocate_endlessly = [&] {
    while (text.size() < 1000) text = std::string(100, 'x');
  };
  uint64_t retained_bytes = 0;
  EXPECT_THROW(gate.run_limited(kMebibyte, kMebibyte, allocate_endlessly, retained_bytes), RequestError);
}

}  // namespace
}  // namespace paulimesh
