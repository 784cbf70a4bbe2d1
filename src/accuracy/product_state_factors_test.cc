// Runs correlations from their factors in mixed and tilted product states on several workers (bug 1122).

#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

TEST(ProductStateFactorsTest, WorkersAndThreadsChangeNoBit) {
  for (const std::string fields :
       {R"("model": {"type": "hubbard", "size": [2, 3], "interaction": 4, "time_step": 0.1, "steps": 3,
                     "occupations": {"densities": {"up": [0.9, 0.1, 1, 0.3, 0, 0.5], "down": 0.2}}})",
        R"("model": {"type": "ising", "size": [2, 3], "field": 1, "time_step": 0.2, "steps": 3},
           "initial_states": [{"bloch": [[0.6, 0, 0.8], [0, 0, 0.5], [0.1, 0.2, 0.3],
                                         [0, 1, 0], [0, 0, 1], [0, 0, 0]]}])"}) {
    SCOPED_TRACE(fields);
    const std::string text = "{" + fields + R"(, "observable": {"quantity": "spin_dot_product", "sites": [0, 4]},
                                               "truncation": {"cutoff": 1e-4}})";
    const auto program = std::make_shared<const Program>(compile_program(parse_job(text, "test"), {}));
    const RunResult expected = run_program(program);
    ASSERT_EQ(expected.correlator.values.size(), 1);
    EXPECT_EQ(ThreadCluster(program, make_cluster_options(3, 2)).finish_run(), expected);
  }
}

}  // namespace
}  // namespace paulimesh
