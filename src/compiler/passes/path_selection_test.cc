#include <fmt/format.h>
#include <gtest/gtest.h>

#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"

namespace paulimesh {
namespace {

// Returns the path and the group order of a model on the 11x11 lattice, with Z on the central site as the observable.
std::pair<RoundPath, uint32_t> choose_path(std::string_view model_fields, bool use_symmetry = true) {
  const std::string text = fmt::format(
      R"({{"model": {{"size": [11, 11], "steps": 4, {}}}, "symmetry": {}, {}
           "observable": [{{"pauli": "Z60", "coefficient": 1}}], "truncation": {{"cutoff": 1e-5}}}})",
      model_fields, use_symmetry,
      model_fields.find("ising") != std::string_view::npos ? R"("initial_states": ["neel"],)" : "");
  const Program program = compile_program(parse_job(text, "job.json"), {});
  return {program.round_path, program.symmetry.get_order()};
}

TEST(PathSelectionTest, FermionsUseOrbitRoundsAtSmallAndLargeAngles) {
  for (const double time_step : {0.025, 0.3}) {
    EXPECT_EQ(choose_path(fmt::format(R"("type": "hubbard", "interaction": 4, "time_step": {})", time_step)),
              std::pair(RoundPath::kOrbitRounds, 8U));
  }
}

TEST(PathSelectionTest, WithoutSymmetryOnlySmallFermionicAnglesUseTheCache) {
  EXPECT_EQ(choose_path(R"("type": "hubbard", "interaction": 4, "time_step": 0.025)", false).first,
            RoundPath::kOrbitRounds);
  EXPECT_EQ(choose_path(R"("type": "hubbard", "interaction": 4, "time_step": 0.3)", false).first,
            RoundPath::kSingleRounds);
  EXPECT_EQ(choose_path(R"("type": "ising", "field": 1, "time_step": 0.01)", false).first, RoundPath::kSingleRounds);
}

TEST(PathSelectionTest, SpinsStreamTheirOrbitsAtLargeAngles) {
  EXPECT_EQ(choose_path(R"("type": "ising", "field": 1, "time_step": 0.3)"), std::pair(RoundPath::kSingleRounds, 8U));
  EXPECT_EQ(choose_path(R"("type": "ising", "field": 1, "time_step": 0.01)"), std::pair(RoundPath::kOrbitRounds, 8U));
}

TEST(PathSelectionTest, TermBudgetGetsAllSymmetriesForAnyStepCount) {
  const auto compile_budget_job = [](int step_count, bool use_symmetry) {
    const std::string text = fmt::format(
        R"({{"model": {{"type": "hubbard", "size": [5, 5], "interaction": 4, "time_step": 0.025, "steps": {}}},
             "observable": [{{"pauli": "Z12", "coefficient": 1}}], "truncation": {{"max_terms": 1000}},
             "symmetry": {}}})",
        step_count, use_symmetry);
    return compile_program(parse_job(text, "job.json"), {});
  };
  for (const int step_count : {1, 2, 9}) {
    const Program program = compile_budget_job(step_count, true);
    EXPECT_EQ(program.symmetry.get_order(), 8);
    EXPECT_EQ(std::ranges::count_if(program.steps, &GrowthStep::ends_repetition), step_count);
    EXPECT_EQ(program.truncation.max_term_count, 1000);
  }
  EXPECT_EQ(compile_budget_job(2, false).symmetry.get_order(), 1);
}

TEST(PathSelectionTest, TermBudgetJoinsLayersOfOver2048Gates) {
  const std::string text =
      R"({"model": {"type": "hubbard", "size": [24, 24], "interaction": 4, "time_step": 0.04, "steps": 2},
      "observable": {"quantity": "spin", "site": [12, 12]}, "truncation": {"max_terms": 1000}})";
  EXPECT_EQ(compile_program(parse_job(text, "job.json"), {}).symmetry.get_order(), 16);
}

}  // namespace
}  // namespace paulimesh
