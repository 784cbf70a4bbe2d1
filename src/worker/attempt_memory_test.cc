#include "worker/attempt_memory.h"

#include <thread>

#include <gtest/gtest.h>

#include "worker/memory_estimator.h"

namespace paulimesh {
namespace {

AttemptOrder make_order(uint64_t memory_bytes) {
  AttemptOrder order;
  order.memory_bytes = memory_bytes;
  return order;
}

// Two attempts with reservations of 30 and 50 bytes on a worker with 100.
class AttemptMemoryTest : public testing::Test {
 protected:
  // The small attempt frees its memory once it is cancelled.
  std::jthread run_small_attempt(uint64_t byte_count) {
    small_.get_budget().reserve_bytes(byte_count);
    return std::jthread([this, byte_count](const std::stop_token& stop_token) {
      while (!small_state_.get_cancellation_flag() && !stop_token.stop_requested()) std::this_thread::yield();
      small_.get_budget().release_bytes(byte_count);
    });
  }

  MemoryBudget budget_{100};
  MemoryArbiter arbiter_{budget_};
  AttemptState small_state_{make_order(30)};
  AttemptState large_state_{make_order(50)};
  AttemptMemory small_{arbiter_, small_state_};
  AttemptMemory large_{arbiter_, large_state_};
};

TEST_F(AttemptMemoryTest, AReservationExtendsOnlyIntoUnreservedMemory) {
  EXPECT_FALSE(small_.extend_reservation(51));
  EXPECT_TRUE(small_.extend_reservation(45));
  EXPECT_EQ(small_.get_reserved_bytes(), 45);
  EXPECT_FALSE(large_.extend_reservation(56));
  small_.release_reservation();
  EXPECT_TRUE(large_.extend_reservation(100));
}

TEST_F(AttemptMemoryTest, AnAttemptThatIgnoresItsEstimateLimitsTheOthersToTheReserve) {
  AttemptOrder order = make_order(85);
  order.ignore_memory_estimate = true;
  large_state_.set_order(order);
  small_state_.set_order(make_order(2));
  large_.extend_reservation(120);
  EXPECT_TRUE(small_.extend_reservation(5));
  EXPECT_FALSE(small_.extend_reservation(7));
}

TEST_F(AttemptMemoryTest, TheAttemptThatOverranIsStopped) {
  const std::jthread thread = run_small_attempt(90);
  large_.get_budget().reserve_bytes(50);
  EXPECT_TRUE(small_.is_stopped_for_overrun());
}

TEST_F(AttemptMemoryTest, AnOverrunStopsNoOtherAttempt) {
  const std::jthread thread = run_small_attempt(50);
  EXPECT_THROW(large_.get_budget().reserve_bytes(51), LimitExceeded);
  EXPECT_FALSE(small_.is_stopped_for_overrun());
}

TEST_F(AttemptMemoryTest, AnOrderedReservationPrecedesAnExtension) {
  ASSERT_TRUE(small_.extend_reservation(50));
  const std::jthread thread = run_small_attempt(50);
  large_state_.set_order(make_order(70));
  large_.get_budget().reserve_bytes(70);
  EXPECT_TRUE(small_.is_stopped_for_overrun());
}

TEST_F(AttemptMemoryTest, AStepIsExclusiveOnlyIfNoOtherAttemptOverlapsIt) {
  large_.reset_exclusivity();
  small_.release_reservation();
  EXPECT_FALSE(large_.is_exclusive());
  large_.reset_exclusivity();
  EXPECT_TRUE(large_.is_exclusive());
  AttemptMemory(arbiter_, small_state_).release_reservation();
  EXPECT_FALSE(large_.is_exclusive());
}

TEST(MemoryEstimatorTest, TablesDoNotGrowAndAreNotDivided) {
  const RunForecast forecast{.peak_stored_term_count = 1e9, .operator_bytes = 40e9, .table_bytes = 1e9};
  const RemainingCost cost{.next_growth = 10, .peak_stored_term_count = 1e9};
  const MemberMemory early{.required_bytes = 1'000'000'000, .term_count = 100, .share = 0.25, .peak_term_count = 400};
  EXPECT_EQ(estimate_member_memory(early, cost, forecast).peak_bytes, 11e9);
  // The member needs 100 bytes for each term instead of 40.
  const MemberMemory late{
      .required_bytes = 2'000'000'000, .term_count = 10'000'000, .share = 0.25, .peak_term_count = 40'000'000};
  const MemoryEstimate estimate = estimate_member_memory(late, cost, forecast);
  EXPECT_NEAR(estimate.next_step_bytes, 12e9, 10);
  EXPECT_NEAR(estimate.peak_bytes, 28.5e9, 10);
  MemberMemory small = late;
  small.peak_term_count = 10'000'000;
  EXPECT_EQ(estimate_member_memory(small, cost, forecast).peak_bytes, estimate.next_step_bytes);
}

}  // namespace
}  // namespace paulimesh
