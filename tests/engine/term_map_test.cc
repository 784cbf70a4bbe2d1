// Plans maps for the terms of real selections.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "base/arithmetic.h"
#include "engine/matrix/matrix_operator.h"
#include "engine/matrix/placement/graph_bisection.h"
#include "engine/matrix/placement/label_classes.h"
#include "engine/matrix/placement/placement_sample.h"
#include "engine/matrix/placement/term_map_planner.h"
#include "reference/budget_jobs.h"
#include "reference/hubbard_quench.h"
#include "reference/memory_network.h"
#include "reference/thread_cluster.h"

namespace paulimesh::matrix {
namespace {

// The first selection of a job.
class FirstSelection {
 public:
  explicit FirstSelection(const Job& job, uint64_t max_term_count = 6000)
      : program_(compile_with_budget(job, max_term_count)),
        orbits_(program_->symmetry, program_->initial_basis->algebra, program_->initial_basis->modes.size()),
        hasher_(orbits_),
        operator_(*program_, context_, make_selection_rule(*program_)),
        window_(LayerSchedule(*program_).take_next_window()),
        branches_(context_, window_.totals) {
    operator_.load_observable();
    operator_.begin_window(window_);
  }

  [[nodiscard]] const OrbitHasher& get_hasher() const { return hasher_; }
  [[nodiscard]] const BranchTable& get_branches() const { return branches_; }
  [[nodiscard]] const TermList& get_terms() const { return operator_.get_terms(); }

  std::optional<TermMap> plan_map(const TermMap* current, std::span<const double> shares) {
    return plan_term_map(context_, workers_, branches_, get_terms(), {}, current, shares, 1);
  }

  [[nodiscard]] double measure_crossing(const TermMap& map) const {
    std::vector<std::span<const Mode>> sources(get_terms().source_count);
    for (size_t index = 0; index < sources.size(); ++index) sources[index] = get_terms().get_modes(index);
    return measure_crossing_share(context_, branches_, map, sources);
  }

  [[nodiscard]] std::vector<uint32_t> list_owners(const TermMap& map) const {
    std::vector<uint32_t> owners(get_terms().size());
    for (size_t index = 0; index < owners.size(); ++index)
      owners[index] = find_term_owner(map, hasher_, get_terms().get_modes(index));
    return owners;
  }

  void expect_balance(const TermMap& map, std::span<const double> shares) const {
    std::vector<double> loads(shares.size());
    const std::vector<uint32_t> owners = list_owners(map);
    for (size_t index = 0; index < owners.size(); ++index)
      loads.at(owners[index]) += estimate_term_work(get_terms(), {}, index);
    const double scale = std::reduce(shares.begin(), shares.end()) / std::reduce(loads.begin(), loads.end());
    for (size_t rank = 0; rank < shares.size(); ++rank)
      EXPECT_NEAR(scale * loads[rank], shares[rank], 0.08 * shares[rank]) << rank;
  }

 private:
  std::shared_ptr<const Program> program_;
  OrbitMap orbits_;
  OrbitHasher hasher_;
  ThreadPool pool_;
  MemoryBudget budget_;
  WorkerGroup workers_;
  MatrixContext context_{hasher_, pool_, budget_, workers_};
  MatrixOperator operator_;
  Window window_;
  BranchTable branches_;
};

Job make_placement_job(const std::string& model_fields,
                       const std::string& observable = R"({"quantity": "spin", "site": 12})",
                       const std::string& initial_state = "") {
  return parse_model_job(R"({"time_step": 0.05, "steps": 4, )" + model_fields + "}", observable, initial_state);
}

Job make_open_hubbard_job() { return make_placement_job(R"("type": "hubbard", "size": [5, 5], "interaction": 4)"); }

// Any string counts, also one that the gates cannot reach, because later windows may have other gates.
void expect_constant_owners_on_orbits(const OrbitHasher& hasher, const TermMap& map) {
  std::mt19937_64 random(1);
  StringMapper mapper(hasher.get_orbits());
  for (size_t attempt = 0; attempt < 40; ++attempt) {
    ModeList modes;
    for (uint32_t mode = 0; mode < hasher.get_orbits().get_mode_count(); ++mode) {
      if (random() % 8 == 0) modes.push_back(static_cast<Mode>(mode));
    }
    const Fingerprint fingerprint{random(), random()};
    for (uint32_t element = 0; element < hasher.get_order(); ++element) {
      ASSERT_EQ(map.get_owner(map.get_label(mapper.map_string(element, modes).modes), fingerprint),
                map.get_owner(map.get_label(modes), fingerprint));
    }
  }
}

TEST(TermMapTest, HashedMapFollowsTheShares) {
  const TermMap map(4, std::vector<double>{0, 3, 0, 1, 0});
  std::vector<int> counts(5);
  for (uint64_t index = 0; index < 4000; ++index) ++counts.at(map.get_owner(0, {0, mix_bits(index)}));
  EXPECT_THAT(counts, testing::ElementsAre(0, testing::AllOf(testing::Gt(2900), testing::Lt(3100)), 0, testing::_, 0));
}

TEST(TermMapTest, PlannedMapsAreBalancedConstantOnOrbitsAndBetterThanTheHash) {
  const std::vector<std::pair<Job, double>> cases = {
      {make_open_hubbard_job(), 0.6},
      {make_placement_job(R"("type": "hubbard", "size": [1, 20], "interaction": 4)"), 0.6},
      {make_placement_job(R"("type": "ising", "size": [5, 5], "field": 2)", R"({"quantity": "spin", "site": 12})",
                          std::string(25, '0')),
       0.4},
      {make_placement_job(R"("type": "heisenberg", "size": [4, 5])", R"({"quantity": "spin", "site": 6})",
                          std::string(20, '0')),
       0.6},
      // Translations leave few labels.
      {make_placement_job(R"("type": "hubbard", "size": [1, 18], "boundary": "periodic", "interaction": 4)",
                          R"({"quantity": "double_occupancy"})"),
       1.02}};
  const std::vector<double> shares = {2, 0, 1, 1, 1.5, 1};
  for (const auto& [job, max_crossing_ratio] : cases) {
    SCOPED_TRACE(job.model_text);
    FirstSelection selection(job);
    const TermMap map = selection.plan_map(nullptr, shares).value();
    selection.expect_balance(map, shares);
    expect_constant_owners_on_orbits(selection.get_hasher(), map);
    const TermMap hashed_map(map.get_mode_labels().size(), shares);
    EXPECT_LT(selection.measure_crossing(map), max_crossing_ratio * selection.measure_crossing(hashed_map));
    EXPECT_FALSE(selection.plan_map(&map, shares).has_value());
  }
}

TEST(TermMapTest, SmallAndRandomCircuitsGetValidMaps) {
  std::vector<Job> jobs = list_small_model_jobs();
  for (uint32_t seed = 0; seed < 8; ++seed)
    jobs.push_back(make_random_job(
        {.qubit_count = 2 + seed, .use_majorana_factors = seed % 2 == 0, .clifford_fraction = 0}, seed));
  std::mt19937_64 random(1);
  for (const Job& job : jobs) {
    FirstSelection selection(job, 1 + random() % 300);
    std::vector<double> shares(2 + random() % 12);
    std::optional<TermMap> map;
    for (int attempt = 0; attempt < 3; ++attempt) {
      for (double& share : shares) share = static_cast<double>(random() % 4);
      shares[random() % shares.size()] = 1e-3;
      if (std::optional<TermMap> new_map = selection.plan_map(map ? &*map : nullptr, shares)) map = std::move(new_map);
      expect_constant_owners_on_orbits(selection.get_hasher(), map.value());
      for (Label label = 0; label < map.value().get_label_ranges().size(); ++label)
        ASSERT_GT(shares.at(map.value().get_owner(label, {0, random()})), 0);
    }
  }
}

TEST(TermMapTest, NewSharesMoveFewTerms) {
  FirstSelection selection(make_open_hubbard_job());
  const TermMap map = selection.plan_map(nullptr, std::vector<double>{1, 1, 1, 1}).value();
  const std::vector<double> shares = {1, 1.4, 1, 1};
  const TermMap new_map = selection.plan_map(&map, shares).value();
  selection.expect_balance(new_map, shares);
  const std::vector<uint32_t> owners = selection.list_owners(map);
  const std::vector<uint32_t> new_owners = selection.list_owners(new_map);
  EXPECT_LT(std::transform_reduce(owners.begin(), owners.end(), new_owners.begin(), size_t{0}, std::plus(),
                                  std::not_equal_to()),
            owners.size() / 5);
}

TEST(TermMapTest, WorkerWithoutAShareLosesAllLabels) {
  FirstSelection selection(make_open_hubbard_job());
  const TermMap map = selection.plan_map(nullptr, std::vector<double>{1, 0.01, 1, 1}).value();
  const TermMap new_map = selection.plan_map(&map, std::vector<double>{1, 0, 1, 1}).value();
  for (size_t label = 0; label < new_map.get_label_ranges().size(); ++label) {
    for (uint64_t index = 0; index < 64; ++index) ASSERT_NE(new_map.get_owner(label, {0, mix_bits(index)}), 1);
  }
}

TEST(TermMapTest, FewTermsGetTheHashedMap) {
  FirstSelection selection(make_open_hubbard_job(), 2);
  const std::vector<double> shares = {1, 2, 1};
  const TermMap map = selection.plan_map(nullptr, shares).value();
  EXPECT_EQ(map, TermMap(map.get_mode_labels().size(), shares));
  EXPECT_FALSE(selection.plan_map(&map, shares).has_value());
}

TEST(TermMapTest, RejectsLabelsThatTheGroupDoesNotPreserve) {
  const SymmetryGroup group{{{{0, 1, 2, 3}, {0, 0, 0, 0}}, {{2, 3, 0, 1}, {0, 0, 0, 0}}}};
  const OrbitMap orbits(group, Algebra::kPauli, 4);
  EXPECT_FALSE(is_closed_under_group(orbits, std::vector<Label>{1, 0, 0, 0}));
  EXPECT_TRUE(is_closed_under_group(orbits, std::vector<Label>{1, 4, 2, 4}));
  EXPECT_THAT(LabelClasses(orbits, {1, 4, 2, 4}).class_of_label, testing::ElementsAre(0, 1, 1, 2, 3, 4, 4, 5));
}

TEST(TermMapTest, BisectionCutsTheLightestDimensionOfACube) {
  constexpr uint32_t kBitCount = 7;
  constexpr uint32_t kLightestBit = 2;
  TrafficGraph graph;
  for (uint32_t vertex = 0; vertex < 1 << kBitCount; ++vertex) {
    for (uint32_t bit = 0; bit < kBitCount; ++bit)
      graph.edges.push_back({vertex ^ 1U << bit, bit == kLightestBit ? 0.001F : 0.002F});
    graph.end_vertex(1.0 / (1 << kBitCount), 0);
  }
  const std::vector<double> weights = bisect_graph(graph, 0.5);
  for (uint32_t vertex = 0; vertex < weights.size(); ++vertex)
    EXPECT_EQ(weights[vertex] == weights[0], (vertex >> kLightestBit) % 2 == 0) << vertex;
}

// Rank 0 has no terms. Each worker passes the map of its first call to the second.
TEST(TermMapTest, AllWorkersGetTheSameBalancedMap) {
  const FirstSelection selection(make_open_hubbard_job());
  const std::vector<double> shares = {1, 1, 2, 1};
  std::vector<std::optional<TermMap>> maps(shares.size());
  MemoryNetwork network(shares.size(), nullptr, {});
  const auto errors = network.run_workers([&](uint32_t rank) {
    WorkerGroup workers(&network.get_communicator(rank));
    ThreadPool pool;
    pool.set_thread_count(2);
    MemoryBudget budget;
    const MatrixContext context{selection.get_hasher(), pool, budget, workers};
    const TermList& all_terms = selection.get_terms();
    const size_t begin = all_terms.size() * (std::max(rank, 1U) - 1) / 3;
    const size_t end = all_terms.size() * rank / 3;
    TermList terms(budget, end - begin, all_terms.key_modes.size());
    std::ranges::copy(all_terms.key_modes, terms.key_modes.begin());
    std::copy_n(&all_terms.key_offsets[begin], end - begin + 1, terms.key_offsets.begin());
    terms.source_count = std::clamp(all_terms.source_count, begin, end) - begin;
    maps[rank] = plan_term_map(context, workers, selection.get_branches(), terms, {}, nullptr, shares, 1);
    EXPECT_FALSE(plan_term_map(context, workers, selection.get_branches(), terms, {}, &maps[rank].value(), shares, 1)
                     .has_value());
  });
  ASSERT_THAT(errors, testing::Each(testing::IsFalse()));
  EXPECT_THAT(maps, testing::Each(maps.front()));
  selection.expect_balance(maps.front().value(), shares);
  EXPECT_LT(selection.measure_crossing(maps.front().value()), 0.4);
}

TEST(TermMapTest, PlannedLabelsChangeNoBitOfARun) {
  const auto program = compile_with_budget(make_hubbard_job({.size = 4, .time_step = 0.1, .step_count = 6}, 0),
                                           4 * kMinLabeledTermCount);
  ThreadCluster cluster(program, make_cluster_options(3));
  EXPECT_EQ(cluster.finish_run(), run_program(program, make_cluster_options(1)));
  const RunStatistics& statistics = cluster.get_worker().get_statistics();
  // The hashed map has two thirds.
  EXPECT_THAT(statistics.remote_branch_count, testing::AllOf(testing::Gt(0), testing::Lt(statistics.branch_count / 3)));
}

}  // namespace
}  // namespace paulimesh::matrix
