#include "partition/planner.h"

#include <algorithm>
#include <numeric>
#include <random>

#include <gtest/gtest.h>

namespace paulimesh {
namespace {

// Fermions that hop on a 14x14 grid whose modes are numbered at random. Each term has eight of them near the centre.
class PlannerTest : public ::testing::Test {
 protected:
  static constexpr uint32_t kSize = 14;
  static constexpr uint32_t kModeCount = kSize * kSize;

  PlannerTest() : mode_of_site_(kModeCount) {
    std::iota(mode_of_site_.begin(), mode_of_site_.end(), 0);
    std::ranges::shuffle(mode_of_site_, random_);
    for (uint32_t site = 0; site < kModeCount; ++site) {
      if (site % kSize + 1 < kSize) add_gate(site, site + 1);
      if (site + kSize < kModeCount) add_gate(site, site + kSize);
    }
    program_.initial_basis = std::make_shared<Basis>(Basis{Algebra::kMajorana, std::vector<PauliString>(kModeCount)});
    program_.steps.emplace_back().operations = std::make_shared<std::vector<Operation>>(1, round_);
    terms_ = draw_terms(20000);
  }

  void add_gate(uint32_t first_site, uint32_t second_site) {
    const auto [low, high] = std::minmax(mode_of_site_[first_site], mode_of_site_[second_site]);
    round_.gates.push_back({{low, high}, 0.01, {}});
  }

  std::vector<CompiledTerm> draw_terms(size_t count) {
    const auto draw_coordinate = [&] { return random_() % 7 + random_() % 8; };
    std::vector<CompiledTerm> terms(count, {{}, 1000});
    for (CompiledTerm& term : terms) {
      while (term.modes.size() < 8) {
        const uint64_t row = draw_coordinate();
        const Mode mode = mode_of_site_[row * kSize + draw_coordinate()];
        if (std::ranges::count(term.modes, mode) == 0) term.modes.push_back(mode);
      }
      std::ranges::sort(term.modes);
    }
    return terms;
  }

  static PartitionMap make_initial_map(size_t worker_count, uint32_t partition_count = kDefaultPartitionCount) {
    return make_random_map(kModeCount, partition_count, std::vector<double>(worker_count, 1));
  }

  [[nodiscard]] PartitionMap plan_map(const PartitionMap& current, const std::vector<double>& shares) const {
    OperatorSample sample{.step_count = 8, .weighted_step_count = 30, .term_count = 5e4};
    for (const CompiledTerm& term : terms_)
      sample.append_term({.magnitude = static_cast<float>(term.coefficient)}, term.modes);
    PartitionMap map = current;
    plan_partition_map(map, program_, {{&sample, 1}, shares, busy_times_}, [](size_t count, const auto& run_task) {
      for (size_t index = 0; index < count; ++index) run_task(index);
    });
    return map;
  }

  // The measurements use terms that the planner has not seen.
  double measure_crossing_fraction(const PartitionMap& map) {
    double branch_count = 0;
    double crossing_count = 0;
    for (const CompiledTerm& term : draw_terms(300)) {
      const Label label = map.get_label(term.modes);
      for (const CompiledGate& gate : round_.gates) {
        if (std::ranges::binary_search(term.modes, gate.generator[0]) ==
            std::ranges::binary_search(term.modes, gate.generator[1])) {
          continue;
        }
        ++branch_count;
        if (map.get_owner(label) != map.get_owner(label ^ map.get_label(gate.generator))) ++crossing_count;
      }
    }
    return crossing_count / branch_count;
  }

  void expect_shares(const PartitionMap& map, const std::vector<double>& shares) {
    constexpr size_t kTermCount = 30000;
    std::vector<double> counts(shares.size());
    for (const CompiledTerm& term : draw_terms(kTermCount)) ++counts.at(map.get_owner(map.get_label(term.modes)));
    const double share_sum = std::accumulate(shares.begin(), shares.end(), 0.0);
    for (size_t rank = 0; rank < shares.size(); ++rank) {
      EXPECT_LE(counts[rank], 1.2 * kTermCount * shares[rank] / share_sum) << "rank " << rank;
    }
    for (const uint16_t owner : map.owner_of_partition) ASSERT_GT(shares.at(owner), 0);
  }

  double measure_moved_fraction(const PartitionMap& before, const PartitionMap& after) {
    const auto is_moved = [&](const CompiledTerm& term) {
      return before.get_owner(before.get_label(term.modes)) != after.get_owner(after.get_label(term.modes));
    };
    return static_cast<double>(std::ranges::count_if(draw_terms(2000), is_moved)) / 2000;
  }

  std::mt19937_64 random_{1};
  std::vector<Mode> mode_of_site_;
  Round round_;
  Program program_;
  std::vector<CompiledTerm> terms_;
  std::vector<double> busy_times_;
};

TEST_F(PlannerTest, FewBranchesCrossForAnyWorkerCount) {
  // A straight cut through the centre is crossed by 6% of the branches.
  for (const auto& [worker_count, max_fraction] : {std::pair{2, 0.08}, {4, 0.16}, {5, 0.2}, {16, 0.32}}) {
    SCOPED_TRACE(::testing::Message() << "worker_count " << worker_count);
    const std::vector<double> shares(worker_count, 1);
    const PartitionMap initial = make_initial_map(worker_count);
    const PartitionMap map = plan_map(initial, shares);
    EXPECT_GT(measure_crossing_fraction(initial), 0.45);
    EXPECT_LT(measure_crossing_fraction(map), max_fraction);
    expect_shares(map, shares);
  }
}

TEST_F(PlannerTest, UnequalSharesAndVanishedRanks) {
  const std::vector<double> shares = {5, 0, 1, 2.5};
  const PartitionMap map = plan_map(make_initial_map(7), shares);
  expect_shares(map, shares);
  EXPECT_LT(measure_crossing_fraction(map), 0.16);
}

TEST_F(PlannerTest, PlanningAgainMovesFewTerms) {
  std::vector<double> shares(8, 1);
  const PartitionMap first = plan_map(make_initial_map(8), shares);
  terms_ = draw_terms(20000);
  EXPECT_LT(measure_moved_fraction(first, plan_map(first, shares)), 0.1);

  shares[2] = 0.2;
  const PartitionMap slowed = plan_map(first, shares);
  expect_shares(slowed, shares);
  EXPECT_LT(measure_moved_fraction(first, slowed), 0.4);
}

TEST_F(PlannerTest, SlowWorkerGivesTermsToTheOthers) {
  for (const RoundPath round_path : {RoundPath::kOrbitRounds, RoundPath::kSingleRounds}) {
    SCOPED_TRACE(::testing::Message() << "round_path " << static_cast<int>(round_path));
    program_.round_path = round_path;
    busy_times_.clear();
    const std::vector<double> shares(4, 1);
    const PartitionMap first = plan_map(make_initial_map(4), shares);
    busy_times_ = {1, 1, 1.8, 1};
    const PartitionMap adapted = plan_map(first, shares);
    expect_shares(adapted, {1, 1, 1 / 1.8, 1});
    expect_shares(adapted, shares);
    EXPECT_LT(measure_moved_fraction(first, adapted), 0.4);
  }
}

TEST_F(PlannerTest, ImagesOfAStringHaveOneLabel) {
  ModePermutation reflection;
  reflection.images.resize(kModeCount);
  for (uint32_t site = 0; site < kModeCount; ++site)
    reflection.images[mode_of_site_[site]] = mode_of_site_[site % kSize * kSize + site / kSize];
  program_.symmetry.elements = {{}, reflection};
  const std::vector<double> shares(6, 1);
  const PartitionMap map = plan_map(make_initial_map(6), shares);
  for (uint32_t mode = 0; mode < kModeCount; ++mode)
    ASSERT_EQ(map.mode_labels[mode], map.mode_labels[reflection.images[mode]]);
  expect_shares(map, shares);
}

TEST_F(PlannerTest, PartitionCountIsKept) {
  for (const uint32_t partition_count : {1U, 5U, 7U, kLabelCount}) {
    SCOPED_TRACE(::testing::Message() << "partition_count " << partition_count);
    const std::vector<double> shares(5, 1);
    const PartitionMap map = plan_map(make_initial_map(5, partition_count), shares);
    ASSERT_EQ(map.owner_of_partition.size(), partition_count);
    EXPECT_LT(std::ranges::max(map.partition_of_label), partition_count);
    if (partition_count >= shares.size()) expect_shares(map, shares);
  }
}

TEST_F(PlannerTest, SmallSampleKeepsTheRandomMapAndMostOwners) {
  terms_.resize(100);
  const PartitionMap initial = make_initial_map(4);
  const std::vector<double> shares(5, 1);
  const PartitionMap map = plan_map(initial, shares);
  expect_shares(map, shares);
  EXPECT_LT(measure_moved_fraction(initial, map), 0.25);
}

TEST_F(PlannerTest, MapIsBalancedWithoutBranchesOrGates) {
  const std::vector<double> shares(3, 1);
  for (CompiledTerm& term : terms_) term.coefficient = 1;
  expect_shares(plan_map(make_initial_map(1), shares), shares);
  program_.steps.front().operations = std::make_shared<std::vector<Operation>>();
  expect_shares(plan_map(make_initial_map(1), shares), shares);
}

TEST_F(PlannerTest, ConservedParityThatSplitsTheTermsGivesNoTraffic) {
  for (size_t index = 0; index < terms_.size(); index += 2) terms_[index].modes.pop_back();
  const PartitionMap map = plan_map(make_initial_map(2), {1, 1});
  for (const CompiledGate& gate : round_.gates) {
    const Label label = map.get_label(terms_.front().modes);
    ASSERT_EQ(map.get_owner(label), map.get_owner(label ^ map.get_label(gate.generator)));
  }
  EXPECT_NE(map.get_owner(map.get_label(terms_[0].modes)), map.get_owner(map.get_label(terms_[1].modes)));
}

}  // namespace
}  // namespace paulimesh
