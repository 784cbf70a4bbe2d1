#include "job/metered_compiler.h"

#include <gtest/gtest.h>

#include "base/cancellation.h"
#include "circuit/job_file/job_reader.h"

namespace paulimesh {
namespace {

TEST(MeteredCompilerTest, CancellationEndsTheCompilationEarly) {
  const Job job = parse_job(R"({
    "model": {"type": "hubbard", "size": [24, 24], "interaction": 4, "time_step": 0.1, "steps": 50000},
    "observable": [{"pauli": "Z5", "coefficient": 1}], "truncation": {"cutoff": 0.1}})",
                            "job");
  std::atomic<bool> cancelled = false;
  MemoryBudget completed_budget;
  ASSERT_NE(compile_within_budget(job, {}, completed_budget, &cancelled), nullptr);
  cancelled = true;
  MemoryBudget cancelled_budget;
  EXPECT_THROW(compile_within_budget(job, {}, cancelled_budget, &cancelled), Interrupted);
  EXPECT_EQ(cancelled_budget.get_used_bytes(), 0);
  EXPECT_LT(cancelled_budget.get_peak_bytes(), completed_budget.get_peak_bytes() / 2);
}

}  // namespace
}  // namespace paulimesh
