#include "accuracy/budget/term_evaluator.h"

#include <cmath>

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "accuracy/budget/reference_factory.h"
#include "reference/budget_jobs.h"
#include "reference/hubbard_quench.h"

namespace paulimesh {
namespace {

TEST(PackedLanesTest, RoundsEachLaneToTwelveBits) {
  cumulants::Lanes lanes;
  for (size_t lane = 0; lane < cumulants::kLaneCount; ++lane) lanes.values[lane] = std::cos(static_cast<float>(lane));
  const PackedLanes packed(lanes);
  EXPECT_TRUE(packed.is_set());
  EXPECT_THAT(packed.unpack_lanes().values, testing::Pointwise(testing::FloatNear(0.51F / 2047), lanes.values));
}

class TermEvaluatorTest : public testing::Test {
 protected:
  // One more than stores its values.
  static constexpr size_t kStateCount = TermEvaluator::kMaxStoredStateCount + 1;

  TermEvaluator create_evaluator(size_t term_count) {
    TermEvaluator::References references;
    while (references.size() < kStateCount)
      references.push_back(create_reference(*program_, schedule_, 0, pool_, budget_));
    TermEvaluator evaluator({hasher_, pool_, budget_, workers_}, std::move(references));
    for (ReferenceValues& reference : evaluator.get_references())
      reference.reorder_terms(std::vector(term_count, matrix::kNewTerm));
    evaluator.reset_sums();
    return evaluator;
  }

  std::shared_ptr<const Program> program_ =
      compile_with_budget(make_hubbard_job({.size = 2, .time_step = 0.05, .step_count = 2}, 0), 100);
  matrix::LayerSchedule schedule_{*program_};
  MemoryBudget budget_;
  ThreadPool pool_;
  WorkerGroup workers_;
  OrbitMap orbits_{program_->symmetry, Algebra::kMajorana,
                   static_cast<uint32_t>(program_->initial_basis->modes.size())};
  matrix::OrbitHasher hasher_{orbits_};
};

TEST_F(TermEvaluatorTest, RequestHasTheLossesAndTheRecordsOfLocalTerms) {
  const std::vector<ModeList> strings{{0, 1}, {0, 1, 8, 9}, {0, 2, 3, 4, 8, 10}};
  TermEvaluator local = create_evaluator(strings.size());
  TermEvaluator sender = create_evaluator(strings.size());
  TermEvaluator receiver = create_evaluator(0);
  std::string request;
  for (size_t term = 0; term < strings.size(); ++term) {
    // The terms have only values, also residuals, and also an exact snapshot.
    const TermRates rates{.coefficients = {1e5, -2e6, 3e7},
                          .kept_rates = {4e3, 5e4, -6e5},
                          .absorption_rate = 0.01F,
                          .nonzero_snapshots = 7,
                          .residual_snapshots = static_cast<uint8_t>(term > 0 ? 6 : 0),
                          .exact_snapshots = static_cast<uint8_t>(term > 1 ? 4 : 0)};
    local.add_term(term, strings[term], rates, 0);
    TermEvaluator::append_request(term, strings[term], rates, request);
  }
  const std::string reply = receiver.run_request(request, 0);
  sender.import_reply(reply);

  const std::vector<uint64_t> expected_losses = local.sum_losses(kSnapshotCount);
  EXPECT_THAT(expected_losses, testing::Contains(testing::Ne(0)));
  EXPECT_EQ(receiver.sum_losses(kSnapshotCount), expected_losses);
  for (size_t state = 0; state < TermEvaluator::kMaxStoredStateCount; ++state) {
    for (size_t term = 0; term < strings.size(); ++term) {
      const ReferenceValues::Record& record = *sender.get_references()[state].find_record(term);
      const ReferenceValues::Record& expected = *local.get_references()[state].find_record(term);
      EXPECT_EQ(record.has_lanes(true), term > 0);
      EXPECT_EQ(record.value.unpack_lanes().values, expected.value.unpack_lanes().values);
      EXPECT_EQ(record.residual.unpack_lanes().values, expected.residual.unpack_lanes().values);
    }
  }
  EXPECT_THROW(receiver.import_reply(reply), std::runtime_error);
  request.pop_back();
  EXPECT_THROW(receiver.run_request(request, 0), std::runtime_error);
}

}  // namespace
}  // namespace paulimesh
