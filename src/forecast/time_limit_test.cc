#include "forecast/time_limit.h"

#include <gtest/gtest.h>

#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"
#include "forecast/budget_cost.h"

namespace paulimesh {
namespace {

// Bug 781: the limit left no memory for the reference, which each worker holds whole.
TEST(TimeLimitTest, TermLimitFitsSmallWorkersAndUsesMostOfTheirMemory) {
  const Job job = parse_job(R"({"observable": {"quantity": "spin", "site": 5}, "accuracy": {"max_seconds": 1e5},
      "model": {"type": "hubbard", "size": [4, 4], "interaction": 4, "time_step": 0.05, "steps": 10}})",
                            "test");
  const BudgetCostModel model(compile_program(job, {}));
  for (const double worker_count : {1, 4, 16}) {
    for (const double worker_bytes : {3e7, 1.5e8}) {
      const uint64_t limit = convert_time_limit(job, worker_count, worker_count * worker_bytes, worker_count);
      const double predicted_bytes =
          model.predict_operator_bytes(static_cast<double>(limit)) / worker_count + model.predict_table_bytes(limit);
      EXPECT_LE(predicted_bytes, worker_bytes) << worker_count;
      EXPECT_GT(predicted_bytes, 0.75 * worker_bytes) << worker_count;
    }
  }
}

}  // namespace
}  // namespace paulimesh
