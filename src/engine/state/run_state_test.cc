#include "engine/state/run_state.h"

#include <gtest/gtest.h>

#include "engine/state/rounding_policy.h"
#include "engine/state/run_errors.h"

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

// Returns the skipped norm after a scaling span of orbit rounds, with 2^21 terms, that gains `gained_norm`.
double add_gained_norm(double skipped_norm, double gained_norm) {
  Program program;
  program.round_path = RoundPath::kOrbitRounds;
  NormBalance balance{.term_count = 1 << 21,
                      .retained_norm = convert_to_wide_fixed_point(0.5),
                      .skipped_norm = convert_to_wide_fixed_point(skipped_norm),
                      .span_skipped_norm = skipped_norm};
  const StepTotals totals{.retained_norm = convert_to_fixed_point(0.5) + convert_to_fixed_point(gained_norm),
                          .skipped_norm = -convert_to_fixed_point(gained_norm),
                          .retained_count = balance.term_count,
                          .branch_count = 1 << 22};
  balance.add_totals(totals, 100, {.cutoff = 1e-8, .branch_cutoff = 1e-8, .limits = {}}, program);
  return balance.get_truncated_norm();
}

TEST_F(NormBalanceTest, AcceptsOnlyTheGainThatRoundedAddendsCanCause) {
  EXPECT_NO_THROW(add_gained_norm(0x1p-26, 1e-7));
  EXPECT_THROW(add_gained_norm(0x1p-26, 1e-5), AccountingError);
  // With this skipped norm, no addend is rounded.
  EXPECT_THROW(add_gained_norm(0x1p-33, 1e-7), AccountingError);
}

TEST_F(NormBalanceTest, GainKeepsTheSkippedNorm) {
  EXPECT_EQ(add_gained_norm(0x1p-26, 1e-7), 0x1p-26);
  EXPECT_EQ(add_gained_norm(0x1p-45, 1e-13), 0x1p-45);
}

TEST_F(NormBalanceTest, RoundingFollowsTheLastScalingSpanThroughACheckpoint) {
  constexpr double kCutoff = 1e-8;
  Program program;
  program.round_path = RoundPath::kOrbitRounds;
  RunState state;
  state.balance = {.term_count = 1 << 21, .retained_norm = convert_to_wide_fixed_point(0.5)};
  for (const double skipped_norm : {0x1p-20, 0x1p-40, 0x1p-20, -0x1p-40}) {
    const FixedPoint lost_norm = convert_to_fixed_point(skipped_norm);
    const StepTotals totals{.retained_norm = static_cast<FixedPoint>(state.balance.retained_norm) - lost_norm,
                            .skipped_norm = lost_norm,
                            .retained_count = state.balance.term_count};
    state.balance.add_totals(totals, 100, {.cutoff = kCutoff, .branch_cutoff = kCutoff, .limits = {}}, program);
    state = decode_run_state(encode_run_state(state, kArithmeticVersion), kArithmeticVersion);
    const StepTotals verified_totals{.retained_norm = totals.retained_norm, .retained_count = totals.retained_count};
    state.balance.add_totals(verified_totals, 0, {.cutoff = kCutoff, .branch_cutoff = kCutoff, .limits = {}}, program);
    EXPECT_EQ(is_rounding_due(state.balance, kCutoff, program), skipped_norm == 0x1p-20) << skipped_norm;
  }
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
