#include "accuracy/cumulants/spins/pair_selection.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"

namespace paulimesh::cumulants::spins {
namespace {

std::optional<std::vector<QubitPair>> select_model_pairs(std::string_view model, std::string_view pauli,
                                                         uint64_t max_term_count, size_t qubit_count,
                                                         size_t state_count = 1) {
  const std::vector<std::string> states(state_count, fmt::format("\"{}\"", std::string(qubit_count, '0')));
  const Job job = parse_job(fmt::format(R"({{"model": {{{}, "steps": 2}}, "initial_states": [{}],
      "observable": [{{"pauli": "{}", "coefficient": 1}}], "truncation": {{"max_terms": {}}}}})",
                                        model, fmt::join(states, ","), pauli, max_term_count),
                            "job.json");
  const Program program = compile_program(job, {});
  EXPECT_EQ(program.initial_basis->algebra, Algebra::kPauli);
  const matrix::LayerSchedule layer_schedule(program);
  const matrix::Period& period = layer_schedule.get_period().value();
  MemoryBudget budget;
  const SpinGates gates(job.qubit_count, period.layers, budget);
  return select_pairs(program, gates, EvolutionSchedule(period, gates, budget), budget);
}

constexpr std::string_view kLongChainModel =
    R"("type": "heisenberg", "size": [1, 601], "boundary": "open", "coupling": [1, 0.6, -0.4],
       "field": [0.3, 0.2, 0.5], "time_step": 0.02)";
constexpr std::string_view kSmallLatticeModel = R"("type": "ising", "size": [4, 4], "field": 2, "time_step": 0.05)";

TEST(PairSelectionTest, SmallBudgetSelectsSymmetricPairsNearTheObservable) {
  const std::vector<QubitPair> pairs = select_model_pairs(kLongChainModel, "Z300", 10, 601).value();
  EXPECT_LT(pairs.size(), 1000);
  EXPECT_EQ(std::ranges::count(pairs, QubitPair{300, 304}), 1);
  EXPECT_EQ(std::ranges::count(pairs, QubitPair{0, 1}), 0);
  for (const auto [low, high] : pairs) EXPECT_EQ(std::ranges::count(pairs, QubitPair{600 - high, 600 - low}), 1);
  EXPECT_GT(select_model_pairs(kLongChainModel, "Z300", 1000000, 601).value().size(), 5 * pairs.size());
}

TEST(PairSelectionTest, ExtensiveObservableKeepsItsAdjacentPairs) {
  std::string pauli;
  for (int qubit = 0; qubit < 601; ++qubit) pauli += fmt::format("Z{} ", qubit);
  EXPECT_EQ(select_model_pairs(kLongChainModel, pauli, 10, 601).value().size(), 600);
}

TEST(PairSelectionTest, ManyStatesShareTheLimit) {
  const auto select_for_states = [](size_t state_count) {
    return select_model_pairs(kSmallLatticeModel, "Z5", 10, 16, state_count).value();
  };
  EXPECT_EQ(select_for_states(1).size(), 16 * 15 / 2);
  EXPECT_EQ(select_for_states(4), select_for_states(1));
  EXPECT_LT(select_for_states(200).size(), 60);
}

TEST(PairSelectionTest, CountsTheGatesOfAHubForEachOfItsPairs) {
  std::vector<std::string> bonds;
  for (int qubit = 1; qubit < 300; ++qubit) bonds.push_back(fmt::format("[0, {}]", qubit));
  const std::string model =
      fmt::format(R"("type": "heisenberg", "sites": 300, "bonds": [{}], "coupling": [0, 0, 1], "field": [0.3, 0.2, 0.5],
                     "time_step": 0.005)",
                  fmt::join(bonds, ","));
  EXPECT_EQ(select_model_pairs(model, "X0", 10, 300), std::nullopt);
  EXPECT_EQ(select_model_pairs(model, "X0", 10000000, 300).value().size(), 299);
}

}  // namespace
}  // namespace paulimesh::cumulants::spins
