#include "engine/state/run_state.h"

#include <gtest/gtest.h>

#include "engine/propagation.h"

namespace paulimesh {
namespace {

class NormBalanceTest : public testing::Test {
 protected:
  void add_totals() {
    balance_.add_totals(totals_, 10, {.cutoff = 1e-3, .branch_cutoff = 1e-3, .limits = {}}, Program{});
  }

  NormBalance balance_{.term_count = 5, .retained_norm = convert_to_fixed_point(0.5)};
  StepTotals totals_{.retained_norm = convert_to_fixed_point(0.25),
                     .skipped_norm = convert_to_fixed_point(0.125),
                     .dropped_norm = convert_to_fixed_point(0.125),
                     .created_count = 3,
                     .erased_count = 1,
                     .retained_count = 7,
                     .sent_count = 4,
                     .served_count = 4};
};

TEST_F(NormBalanceTest, RecordsBalancedTotals) {
  add_totals();
  const StepRecord record = balance_.make_record(1, 0.5);
  EXPECT_EQ(record.term_count, 7);
  EXPECT_EQ(record.retained_norm_squared, 1.0);
  EXPECT_EQ(record.truncated_norm_squared, 1.0);
}

TEST_F(NormBalanceTest, RejectsMissingNorm) {
  totals_.retained_norm -= convert_to_fixed_point(1e-12);
  EXPECT_THROW(add_totals(), AccountingError);
}

TEST_F(NormBalanceTest, RejectsAGainThatTheSkippedNormBalances) {
  totals_.retained_norm += convert_to_fixed_point(0.125 + 0x1p-30);
  totals_.skipped_norm = convert_to_fixed_point(-0x1p-30);
  EXPECT_THROW(add_totals(), AccountingError);
}

TEST_F(NormBalanceTest, RejectsAMissingTerm) {
  --totals_.retained_count;
  EXPECT_THROW(add_totals(), AccountingError);
}

TEST_F(NormBalanceTest, RejectsAMissingBranch) {
  --totals_.served_count;
  EXPECT_THROW(add_totals(), AccountingError);
}

TEST(RunStateTest, RejectsAnotherArithmeticVersion) {
  EXPECT_NO_THROW(decode_run_state(encode_run_state({}, 1), 1));
  EXPECT_NO_THROW(decode_run_state(encode_run_state({}, 2), 2));
  EXPECT_THROW(decode_run_state(encode_run_state({}, 1), 2), std::runtime_error);
  EXPECT_THROW(decode_run_state(encode_run_state({}, 2), 1), std::runtime_error);
}

}  // namespace
}  // namespace paulimesh
