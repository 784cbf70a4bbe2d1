#include <gtest/gtest.h>

#include "base/buffer.h"
#include "reference/expectations.h"
#include "reference/sample_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

class ChunkExportTest : public ::testing::TestWithParam<SampleJob> {
 protected:
  ChunkExportTest() {
    propagation_->load_observable();
    while (propagation_->get_progress().step_index < 3) propagation_->advance_step();
  }

  static EngineOptions make_options() {
    EngineOptions options;
    options.thread_count = 3;
    return options;
  }

  std::shared_ptr<const Program> program_ = compile_for_path(GetParam().job, GetParam().path);
  MemoryBudget budget_{uint64_t{1} << 30};
  std::unique_ptr<Propagation> propagation_ = create_propagation(program_, make_options(), budget_);
};

TEST_P(ChunkExportTest, NeedsNoFreeMemory) {
  Reservation reservation(budget_);
  reservation.set_bytes(budget_.get_limit_bytes() - budget_.get_used_bytes());
  SavedOperator saved{propagation_->save_state(), {}};
  std::mutex mutex;
  propagation_->export_terms([&](std::string_view chunk) {
    const std::scoped_lock lock(mutex);
    saved.chunks.emplace_back(chunk);
  });
  EXPECT_EQ(budget_.get_free_bytes(), 0);
  EXPECT_EQ(ThreadCluster(program_, make_cluster_options(1, 3), &saved).compute_digest(),
            propagation_->compute_digest());
}

TEST_P(ChunkExportTest, TheRunContinuesAfterAFailedWrite) {
  EXPECT_THROW(propagation_->export_terms([](std::string_view) { throw std::bad_alloc(); }), std::bad_alloc);
  while (!propagation_->is_finished()) propagation_->advance_step();
  expect_identical_results(propagation_->get_result(), run_program(program_));
}

INSTANTIATE_TEST_SUITE_P(SampleJobs, ChunkExportTest, ::testing::ValuesIn(list_sample_jobs()),
                         ::testing::PrintToStringParamName());

}  // namespace
}  // namespace paulimesh
