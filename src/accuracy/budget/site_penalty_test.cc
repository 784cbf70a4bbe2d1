#include "engine/matrix/priority_rule.h"

#include <gtest/gtest.h>

#include <bit>

#include "engine/matrix/matrix_operator.h"
#include "reference/budget_jobs.h"

namespace paulimesh::matrix {
namespace {

SelectionRule make_model_rule(const std::string& model_fields) {
  const Job job =
      parse_model_job(R"({"type": "hubbard", "size": [1, 3], "time_step": 0.025, "steps": 2, )" + model_fields + "}",
                      R"({"quantity": "spin", "site": 1})");
  return make_selection_rule(*compile_with_budget(job, 100));
}

ModeList list_mask_modes(uint32_t mask) {
  ModeList modes;
  for (; mask != 0; mask &= mask - 1) modes.push_back(static_cast<Mode>(std::countr_zero(mask)));
  return modes;
}

// Modes 2 s and 2 s + 1 belong to spin up on site s, and modes 6 + 2 s and 7 + 2 s to spin down.
TEST(PriorityRuleTest, PenalizesEachInteractingSiteOnce) {
  const SelectionRule rule = make_model_rule(R"("interaction": 4)");
  PenaltyMeter meter(rule);
  const int site_penalty = meter.compute_penalty(ModeList{0});
  EXPECT_GT(site_penalty, 0);
  EXPECT_EQ(meter.compute_penalty(ModeList{0, 1, 6, 7}), site_penalty);
  EXPECT_EQ(meter.compute_penalty(ModeList{0, 2, 6, 10}), 3 * site_penalty);
}

TEST(PriorityRuleTest, PenalizesEachModeWithoutInteractions) {
  const SelectionRule rule = make_model_rule(R"("interaction": 0)");
  PenaltyMeter meter(rule);
  EXPECT_GT(meter.compute_penalty(ModeList{0}), 0);
  EXPECT_EQ(meter.compute_penalty(ModeList{0, 1, 6, 7}), 4 * meter.compute_penalty(ModeList{0}));
}

TEST(PriorityRuleTest, BoundIsTheLargestPenaltyDecreaseOfAnyBranch) {
  for (const char* fields : {R"("interaction": 4)", R"("interaction": 0)"}) {
    const SelectionRule rule = make_model_rule(fields);
    PenaltyMeter meter(rule);
    PenaltyMeter branch_meter(rule);
    for (const uint32_t generator_mask : {0b11U, 0b101U, 0b11000011U}) {
      const ModeList generator = list_mask_modes(generator_mask);
      int max_decrease = 0;
      for (uint32_t mask = 1; mask < 1U << 8; ++mask) {
        if (std::popcount(mask & generator_mask) % 2 == 0) continue;
        const ModeList source = list_mask_modes(mask);
        meter.set_source(source);
        const int penalty = meter.compute_branch_penalty(list_site_changes(rule, generator));
        ASSERT_EQ(penalty, branch_meter.compute_penalty(list_mask_modes(mask ^ generator_mask)));
        max_decrease = std::max(max_decrease, meter.get_source_penalty() - penalty);
        meter.clear_source();
      }
      EXPECT_EQ(bound_penalty_decrease(rule, Algebra::kMajorana, generator), max_decrease) << generator_mask;
    }
  }
}

}  // namespace
}  // namespace paulimesh::matrix
