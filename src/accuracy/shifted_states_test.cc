// Runs the gradient of a preparation with parameters on several workers, and through saves and restores.

#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"
#include "engine/state/schedule.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

std::shared_ptr<const Program> compile_preparation_gradient(const std::string& truncation) {
  const std::string text = R"({
      "model": {"type": "ising", "size": [1, 6], "boundary": "periodic", "field": {"parameter": "a"},
                "time_step": 0.2, "steps": 2},
      "prepare": {"gates": [{"pauli": "Y0", "parameter": "a"}, {"pauli": "Y1 X2", "parameter": "b", "scale": -2}]},
      "initial_states": ["000000", "01+r10"], "observable": {"quantity": "spin"},
      "parameters": [{"a": 0.7, "b": 0.3}], "gradient": true, "truncation": )";
  return std::make_shared<const Program>(compile_program(parse_job(text + truncation + "}", "test"), {}));
}

TEST(ShiftedStatesTest, RestoreAfterEachStepOnOtherWorkersChangesNoBit) {
  // The weight limit selects the forward mode.
  for (const std::string truncation : {R"({"cutoff": 1e-4})", R"({"cutoff": 1e-4, "max_weight": 3})"}) {
    SCOPED_TRACE(truncation);
    const auto program = compile_preparation_gradient(truncation);
    ASSERT_NE(program->shifted_states, nullptr);
    const RunResult expected = run_program(program);
    // Only the preparation has the parameter b.
    EXPECT_NE(expected.gradients.at(0).at(1), 0);
    SavedOperator saved = ThreadCluster(program, make_cluster_options(2)).save_operator();
    for (uint32_t step = 0; step < count_passes(*program) * program->steps.size(); ++step) {
      ThreadCluster cluster(program, make_cluster_options(1 + step % 3, 2), &saved);
      cluster.advance_steps(1);
      saved = cluster.save_operator();
    }
    EXPECT_EQ(ThreadCluster(program, {}, &saved).finish_run(), expected);
  }
}

}  // namespace
}  // namespace paulimesh
