#include "coordinator/metadata/transaction_history.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// The two values that leaders write.
struct HistoryValues {
  std::string history;
  std::string transaction;

  [[nodiscard]] HistoryValues add_leader(const TransactionId& last_id) const {
    return {extend_history(history, transaction, last_id.leader_nonce), encode_transaction_id(last_id)};
  }
  [[nodiscard]] StoreHistory parse_values() const { return parse_store_history("", history, transaction); }
};

Inclusion check_values(const HistoryValues& values, const HistoryValues& other) {
  return check_inclusion(values.parse_values(), other.parse_values());
}

TEST(TransactionHistoryTest, ReadsTheIdsOfAllVersions) {
  EXPECT_EQ(parse_transaction_id("12.3"), (TransactionId{12, 3}));
  EXPECT_EQ(parse_transaction_id(R"({"id":"12.3"})"), (TransactionId{12, 3}));
  std::string value = encode_transaction_id({12, 3, "a"});
  EXPECT_EQ(parse_transaction_id(value), (TransactionId{12, 3, "a"}));
  value[value.find('3')] ^= 1;
  EXPECT_EQ(parse_transaction_id(value), std::nullopt);
}

TEST(TransactionHistoryTest, LaterLeadersDoNotHideALostWrite) {
  const HistoryValues confirmed = HistoryValues().add_leader({2, 9, "a"});
  const HistoryValues rolled_back = HistoryValues().add_leader({2, 8, "a"});
  const HistoryValues diverged = rolled_back.add_leader({11, 50, "b"}).add_leader({70, 50, "c"});
  EXPECT_EQ(check_values(diverged, rolled_back), Inclusion::kIncluded);
  EXPECT_EQ(check_values(diverged, confirmed), Inclusion::kMissing);
  EXPECT_TRUE(have_diverged(diverged.parse_values(), confirmed.parse_values()));
  EXPECT_FALSE(have_diverged(diverged.parse_values(), rolled_back.parse_values()));
}

TEST(TransactionHistoryTest, LeadersWithTheSameRevisionDiffer) {
  const HistoryValues common = HistoryValues().add_leader({2, 9, "a"});
  EXPECT_EQ(check_values(common.add_leader({12, 50, "b"}), common.add_leader({12, 1, "c"})), Inclusion::kMissing);
}

TEST(TransactionHistoryTest, HistoryIsBoundedAndItsTruncationDoesNotHideALostWrite) {
  const StoreHistory confirmed = HistoryValues().add_leader({1, 2, "a"}).parse_values();
  HistoryValues values = HistoryValues().add_leader({1, 1, "a"});
  for (int64_t revision = 2; revision <= 510; ++revision) {
    values = values.add_leader({revision, 1, "a"});
    if (revision < 495) continue;
    EXPECT_TRUE(have_diverged(values.parse_values(), confirmed)) << revision;
  }
  EXPECT_EQ(values.parse_values().last_transactions.size(), 501);
  EXPECT_EQ(check_values(values, HistoryValues().add_leader({10, 1, "a"})), Inclusion::kIncluded);
}

TEST(TransactionHistoryTest, LeaderThatWroteNoHistoryLeavesNoGap) {
  const HistoryValues second = HistoryValues().add_leader({2, 9, "a"}).add_leader({12, 5, "b"});
  const HistoryValues older_leader{second.history, "20.4"};
  EXPECT_EQ(check_values(older_leader.add_leader({30, 1, "c"}), second), Inclusion::kUnknown);
}

}  // namespace
}  // namespace paulimesh
