#include "job/local_runner.h"

#include <gtest/gtest.h>

#include "circuit/job_file/job_reader.h"

namespace paulimesh {
namespace {

constexpr size_t kPointCount = 6;

Job make_sweep_job() {
  Job job = parse_job(R"({
    "model": {"type": "hubbard", "size": [4, 4], "interaction": {"parameter": "U"}, "time_step": 0.1, "steps": 6},
    "observable": [{"pauli": "Z5", "coefficient": 1}], "truncation": {"cutoff": 2e-4}, "parameters": [{"U": 4}]})",
                      "sweep");
  while (job.parameter_points.size() < kPointCount)
    job.parameter_points.push_back({job.parameter_points.back()[0] + 0.1});
  return job;
}

JobOutcome run_job(const Job& job, uint32_t thread_count, uint64_t memory_bytes) {
  return LocalRunner(job, {thread_count, memory_bytes, nullptr}).run_job();
}

TEST(LocalRunnerTest, RunsThatFitOnlyAloneSucceed) {
  const Job job = make_sweep_job();
  Job largest_job = job;
  largest_job.parameter_points = {job.parameter_points.back()};
  const uint64_t memory_bytes = run_job(largest_job, 4, UINT64_MAX).runs[0]->statistics.peak_memory_bytes * 3 / 2;

  const JobOutcome expected = run_job(job, 1, UINT64_MAX);
  const JobOutcome outcome = run_job(job, 4, memory_bytes);
  EXPECT_EQ(outcome.state, "succeeded");
  for (size_t index = 0; index < kPointCount; ++index)
    EXPECT_EQ(outcome.runs[index]->result, expected.runs[index]->result);
}

TEST(LocalRunnerTest, SeriesStatesSaveStepsAndChangeNoResult) {
  Job job = parse_job(R"({
    "model": {"type": "hubbard", "size": [2, 3], "interaction": {"parameter": "U"}, "time_step": 0.1, "steps": 6},
    "observable": {"quantity": "spin", "site": 1}, "accuracy": {"max_terms": 100}, "parameters": [{"U": 4}, {"U": 2}]})",
                      "sweep");
  size_t report_count = 0;
  const auto run_with_states = [&](std::vector<std::string>* states) {
    report_count = 0;
    const LocalOptions options{.report_progress = [&](const JobProgress&) { ++report_count; }, .series_states = states};
    return LocalRunner(job, options).run_job();
  };
  std::vector<std::string> states(2);
  run_with_states(&states);
  set_term_limit(*job.accuracy, 1000);
  const JobOutcome expected = run_with_states(nullptr);
  // The second run has the limit of its states, and no step to compute.
  for (const size_t max_report_count : {report_count - 1, states.size()}) {
    const JobOutcome outcome = run_with_states(&states);
    EXPECT_LE(report_count, max_report_count);
    for (size_t index = 0; index < states.size(); ++index)
      EXPECT_EQ(outcome.runs[index]->result, expected.runs[index]->result);
  }
}

TEST(LocalRunnerTest, RunsThatDoNotFitAloneAreRefusedWithADigest) {
  const Job job = make_sweep_job();
  const uint64_t memory_bytes = run_job(job, 1, UINT64_MAX).runs[0]->statistics.peak_memory_bytes / 2;
  const JobOutcome outcome = run_job(job, 3, memory_bytes);
  EXPECT_EQ(outcome.state, "refused");
  for (const std::optional<RunOutcome>& run : outcome.runs) {
    ASSERT_TRUE(run->error);
    EXPECT_EQ(run->result.steps.size() * 5, run->error->layer);
    EXPECT_FALSE(run->result.operator_digest.empty());
  }
}

TEST(LocalRunnerTest, ProgressEndsAtTheTotalOfAllRuns) {
  const Job job = make_sweep_job();
  JobProgress last_progress;
  LocalRunner(job, {2, UINT64_MAX,
                    [&](const JobProgress& progress) {
                      EXPECT_GE(progress.layer, last_progress.layer);
                      last_progress = progress;
                    }})
      .run_job();
  EXPECT_EQ(last_progress.layer, 30 * kPointCount);
  EXPECT_EQ(last_progress.layer_count, 30 * kPointCount);
  EXPECT_EQ(last_progress.finished_run_count, kPointCount);
}

TEST(LocalRunnerTest, FailureOfOneRunIsTheFailureOfTheJob) {
  const Job job = make_sweep_job();
  int update_count = 0;
  LocalRunner runner(job, {3, UINT64_MAX, [&](const JobProgress&) {
                             if (++update_count == 5) throw AccountingError("injected failure");
                           }});
  EXPECT_THROW(runner.run_job(), AccountingError);
}

}  // namespace
}  // namespace paulimesh
