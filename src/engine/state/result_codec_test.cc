#include "engine/state/result_codec.h"

#include <gtest/gtest.h>

#include "engine/state/run_state.h"

namespace paulimesh {
namespace {

RunResult make_result(size_t repetition_count) {
  RunResult result;
  result.steps.assign(repetition_count, {3, 0.5, 0.25, 0.125, 1e-300, 7});
  result.values = {std::vector(repetition_count, 0.1), std::vector(repetition_count, -0.2)};
  result.corrections = {std::vector(repetition_count, 0.3), {}};
  result.gradients = {{1, 2}, {3, 4}};
  result.error_scales.missing_correlation = 0.5;
  result.operator_digest = "digest";
  result.refinement = {1e-3, {{{5}}, {{6}}, {{7}}}, "tolerance"};
  return result;
}

TEST(ResultCodecTest, RestoresEveryField) {
  EXPECT_EQ(decode_run_result(encode_run_result(make_result(3))), make_result(3));
  EXPECT_EQ(decode_run_result(encode_run_result({})), RunResult());
}

TEST(ResultCodecTest, RejectsATruncatedResultAndAnotherVersion) {
  std::string bytes = encode_run_result(make_result(3));
  EXPECT_THROW(decode_run_result(bytes.substr(0, bytes.size() - 1)), std::runtime_error);
  ++bytes[0];
  EXPECT_THROW(decode_run_result(bytes), std::runtime_error);
}

TEST(ResultCodecTest, RunStateHoldsALongResultCompactly) {
  RunState state;
  state.step_index = 50'000;
  state.result = make_result(state.step_index);
  const std::string text = encode_run_state(state, kArithmeticVersion);
  EXPECT_LT(text.size(), 1.4 * count_result_bytes(state.result));
  const RunState restored = decode_run_state(text, kArithmeticVersion);
  EXPECT_EQ(restored.step_index, state.step_index);
  EXPECT_TRUE(restored.result == state.result);
}

}  // namespace
}  // namespace paulimesh
