#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "engine/cutoff_propagation.h"
#include "reference/expectations.h"
#include "reference/sample_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// Keeps the term count after each step across checkpoints.
class TermCountObserver final : public StepObserver {
 public:
  TermCountObserver(const RunState& run, std::vector<uint64_t>& counts) : run_(run), counts_(counts) { counts.clear(); }

  void end_step(const ScheduledStep& /*step*/) override { counts_.push_back(run_.balance.term_count); }
  void save_state(nlohmann::json& fields) const override { fields["term_counts"] = counts_; }
  void restore_state(const nlohmann::json& fields) override { fields.at("term_counts").get_to(counts_); }

 private:
  const RunState& run_;
  std::vector<uint64_t>& counts_;
};

StepCutoffs multiply_cutoffs(const Program& program, double factor) {
  return {program.truncation.cutoff * factor, program.truncation.branch_cutoff * factor};
}

StepCutoffs select_alternating_cutoffs(const Program& program, const RunState& run) {
  return multiply_cutoffs(program, run.step_index % 2 == 0 ? 4 : 1);
}

class StepExtensionsTest : public ::testing::TestWithParam<SampleJob> {
 protected:
  RunResult run_to_end(const StepExtensions& extensions, const EngineOptions& options = {}) {
    CutoffPropagation propagation(program_, options, budget_, extensions);
    propagation.load_observable();
    while (!propagation.is_finished()) propagation.advance_step();
    return propagation.get_result();
  }

  RunResult run_with_restores(const StepExtensions& extensions) {
    auto propagation = std::make_unique<CutoffPropagation>(program_, EngineOptions(), budget_, extensions);
    propagation->load_observable();
    while (!propagation->is_finished()) {
      propagation->advance_step();
      SavedOperator saved{propagation->save_state(), {}};
      propagation->export_terms([&](std::string_view chunk) { saved.chunks.emplace_back(chunk); });
      propagation = std::make_unique<CutoffPropagation>(program_, EngineOptions(), budget_, extensions);
      propagation->restore_state(saved.state);
      size_t chunk_index = 0;
      propagation->import_terms([&] {
        return chunk_index < saved.chunks.size() ? std::optional(saved.chunks[chunk_index++]) : std::nullopt;
      });
      propagation->join_workers(nullptr, std::span<const double>());
    }
    return propagation->get_result();
  }

  std::shared_ptr<const Program> program_ = compile_for_path(GetParam().job, GetParam().path);
  MemoryBudget budget_;
};

TEST_P(StepExtensionsTest, PolicyReplacesTheCutoffsOfTheProgram) {
  const RunResult result =
      run_to_end({[](const Program& program, const RunState& /*run*/) { return multiply_cutoffs(program, 3); }});
  EXPECT_LT(result.steps.back().term_count, run_to_end({}).steps.back().term_count);
  Program coarse_program = *program_;
  coarse_program.truncation.cutoff *= 3;
  coarse_program.truncation.branch_cutoff *= 3;
  program_ = std::make_shared<const Program>(coarse_program);
  expect_identical_results(result, run_to_end({}));
}

TEST_P(StepExtensionsTest, VaryingCutoffsGiveTheSameBitsWithAnyOptionsAndAfterRestores) {
  const StepExtensions extensions{select_alternating_cutoffs};
  const RunResult expected = run_to_end(extensions);
  EXPECT_NE(expected.operator_digest, run_to_end({}).operator_digest);
  for (const bool is_enabled : {false, true}) {
    EngineOptions options;
    options.thread_count = 2;
    options.streams_rounds = is_enabled;
    options.caches_pairs = is_enabled;
    expect_identical_results(run_to_end(extensions, options), expected);
  }
  expect_identical_results(run_with_restores(extensions), expected);
}

TEST_P(StepExtensionsTest, ObserverKeepsItsStateAcrossRestores) {
  std::vector<uint64_t> counts;
  StepExtensions extensions;
  extensions.observer_factories.emplace_back(
      [&](const StepContext& context) { return std::make_unique<TermCountObserver>(context.run, counts); });
  run_to_end(extensions);
  const std::vector<uint64_t> expected_counts = counts;
  ASSERT_EQ(expected_counts.size(), count_passes(*program_) * program_->steps.size());
  run_with_restores(extensions);
  EXPECT_EQ(counts, expected_counts);
}

INSTANTIATE_TEST_SUITE_P(SampleJobs, StepExtensionsTest, ::testing::ValuesIn(list_sample_jobs()),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace paulimesh
