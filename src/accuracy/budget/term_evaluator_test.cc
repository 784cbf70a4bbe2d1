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

TEST_F(TermEvaluatorTest, RepliedTermsHaveTheLossesAndTheRecordsOfLocalTerms) {
  const std::vector<ModeList> strings{{0, 1}, {0, 1, 8, 9}, {0, 2, 3, 4, 8, 10}};
  TermEvaluator local = create_evaluator(strings.size());
  TermEvaluator sender = create_evaluator(strings.size());
  TermEvaluator receiver = create_evaluator(0);
  const auto make_rates = [](bool has_residual) {
    return TermRates{.coefficients = {1e5, -2e6, 3e7},
                     .kept_rates = {4e3, 5e4, -6e5},
                     .absorption_rate = 0.01F,
                     .nonzero_snapshots = 7,
                     .residual_snapshots = static_cast<uint8_t>(has_residual ? 6 : 0)};
  };
  std::string request;
  std::string reply;
  // Term 0 never has a residual, term 1 gains one, and term 2 keeps its own. So the second reply has one residual for
  // each state, and otherwise only the unstored state.
  for (const size_t first_residual_term : {2, 1}) {
    request.clear();
    for (size_t term = 0; term < strings.size(); ++term) {
      local.add_term(term, strings[term], make_rates(term >= first_residual_term), 0);
      sender.append_request(term, strings[term], make_rates(term >= first_residual_term), request);
    }
    reply = receiver.run_request(request, 0);
    EXPECT_EQ(reply.size(), sizeof(PackedLanes) * (first_residual_term == 2 ? 4 * kStateCount : 2 * kStateCount + 3));
    ByteReader reader(reply);
    for (size_t term = 0; term < strings.size(); ++term)
      sender.add_replied_term(term, strings[term], make_rates(term >= first_residual_term), reader, 0);
    EXPECT_TRUE(reader.is_at_end());
  }

  const std::vector<uint64_t> expected_losses = local.sum_losses(kSnapshotCount);
  EXPECT_THAT(expected_losses, testing::Contains(testing::Ne(0)));
  EXPECT_EQ(sender.sum_losses(kSnapshotCount), expected_losses);
  EXPECT_EQ(sender.take_evaluation_work(), local.take_evaluation_work());
  for (size_t state = 0; state < TermEvaluator::kMaxStoredStateCount; ++state) {
    for (size_t term = 0; term < strings.size(); ++term) {
      const ReferenceValues::Record& record = *sender.get_references()[state].find_record(term);
      const ReferenceValues::Record& expected = *local.get_references()[state].find_record(term);
      EXPECT_EQ(record.has_lanes(true), term > 0);
      EXPECT_EQ(record.value.unpack_lanes().values, expected.value.unpack_lanes().values);
      EXPECT_EQ(record.residual.unpack_lanes().values, expected.residual.unpack_lanes().values);
    }
  }
  ByteReader truncated_reader(std::string_view(reply).substr(0, sizeof(PackedLanes) - 1));
  EXPECT_THROW(sender.add_replied_term(0, strings[0], make_rates(false), truncated_reader, 0), std::runtime_error);
  request.pop_back();
  EXPECT_THROW(receiver.run_request(request, 0), std::runtime_error);
}

}  // namespace
}  // namespace paulimesh
