#include "engine/layers/rebuild_policy.h"

#include <gtest/gtest.h>

#include <array>

namespace paulimesh::layers {
namespace {

void record_term_count(RebuildPolicy& policy, uint64_t term_count) {
  const WorkerLoad load{.term_count = term_count / 2, .slot_count = term_count / 2, .work = term_count};
  policy.record_period(std::array{load, load});
}

TEST(RebuildPolicyTest, LabelsAreReplacedOnlyDuringFastGrowth) {
  RebuildPolicy policy(std::array{1.0, 1.0});
  record_term_count(policy, 1000);
  record_term_count(policy, 15'000);
  EXPECT_FALSE(policy.has_outgrown_labels(50));
  record_term_count(policy, 30'000);
  EXPECT_TRUE(policy.has_outgrown_labels(50));
  EXPECT_FALSE(policy.has_outgrown_labels(5));
  record_term_count(policy, 31'000);
  EXPECT_FALSE(policy.has_outgrown_labels(50));

  policy.start_relabeling();
  record_term_count(policy, 60'000);
  record_term_count(policy, 120'000);
  EXPECT_FALSE(policy.has_outgrown_labels(50));
}

}  // namespace
}  // namespace paulimesh::layers
