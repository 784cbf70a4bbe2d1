#include "job/outcome_store.h"

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

RunOutcome make_outcome(size_t index) {
  RunOutcome outcome;
  outcome.result.values = {{0.1 * static_cast<double>(index), -0.0, 1e-300}};
  outcome.statistics.branch_count = index;
  if (index % 7 == 0) outcome.error.emplace().required_count = index;
  return outcome;
}

TEST(OutcomeStoreTest, ReturnsOutcomesFromTheFileAndFromMemory) {
  OutcomeStore store(/*max_memory_bytes=*/2000);
  for (size_t index = 100; index > 0; --index) {
    store.store_outcome(index, make_outcome(index));
    ASSERT_EQ(store.load_outcome(100)->statistics.branch_count, 100);
  }
  for (size_t index = 1; index <= 100; ++index) {
    const auto outcome = store.load_outcome(index);
    EXPECT_EQ(nlohmann::json(outcome->result).dump(), nlohmann::json(make_outcome(index).result).dump());
    EXPECT_EQ(outcome->error.has_value(), index % 7 == 0);
  }
  EXPECT_EQ(store.load_outcome(0), nullptr);
  EXPECT_EQ(store.load_outcome(101), nullptr);
}

}  // namespace
}  // namespace paulimesh
