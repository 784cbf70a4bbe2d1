#include "accuracy/cumulants/fermions/fermion_reference.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>
#include <string>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "accuracy/propagation_factory.h"
#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"
#include "compiler/symmetry/symmetry_finder.h"
#include "engine/kernels/evaluator.h"
#include "pauli/mode_products.h"
#include "reference/hubbard_quench.h"
#include "reference/state_vector.h"

namespace paulimesh::cumulants {
namespace {

constexpr std::string_view kSiteSpin = R"({"quantity": "spin", "site": 1})";
constexpr std::string_view kSiteDoubleOccupancy = R"({"quantity": "double_occupancy", "site": 1})";
constexpr std::string_view kNeelQuench = R"("type": "hubbard", "size": [3, 3], "interaction": 4, "time_step": 0.025)";
constexpr std::string_view kCenterSpin = R"({"quantity": "spin", "site": 4})";
// Spinless fermions with a density interaction, pair hopping and correlated hopping.
constexpr std::string_view kGeneralModel = R"("type": "hamiltonian", "qubits": 8, "time_step": 0.02, "terms": [
    {"fermion": "0^ 1", "coefficient": -1}, {"fermion": "1^ 0", "coefficient": -1},
    {"fermion": "1^ 2", "coefficient": [-1, 0.4]}, {"fermion": "2^ 1", "coefficient": [-1, -0.4]},
    {"fermion": "2^ 3", "coefficient": -1}, {"fermion": "3^ 2", "coefficient": -1},
    {"fermion": "3^ 4", "coefficient": -0.8}, {"fermion": "4^ 3", "coefficient": -0.8},
    {"fermion": "4^ 5", "coefficient": -1}, {"fermion": "5^ 4", "coefficient": -1},
    {"fermion": "5^ 6", "coefficient": -1}, {"fermion": "6^ 5", "coefficient": -1},
    {"fermion": "6^ 7", "coefficient": -1}, {"fermion": "7^ 6", "coefficient": -1},
    {"fermion": "0^ 4", "coefficient": -0.7}, {"fermion": "4^ 0", "coefficient": -0.7},
    {"fermion": "1^ 1 2^ 2", "coefficient": 1.5}, {"fermion": "3^ 3 4^ 4", "coefficient": 1},
    {"fermion": "5^ 5 6^ 6", "coefficient": 1},
    {"fermion": "0^ 2^ 3 1", "coefficient": 0.6}, {"fermion": "1^ 3^ 2 0", "coefficient": 0.6},
    {"fermion": "4^ 5^ 5 7", "coefficient": 0.5}, {"fermion": "7^ 5^ 5 4", "coefficient": 0.5}])";

struct FermionProblem {
  std::string name;
  std::string model;
  std::string_view observable = kSiteSpin;
  std::string fields{};
  // Up to a sixth of the horizon, where cumulants of 6 modes are still small.
  double tolerance = 0;

  [[nodiscard]] Job make_job(uint32_t step_count) const {
    return parse_job(
        fmt::format(R"({{"model": {{{}, "steps": {}}}, "observable": {}, {} "truncation": {{"cutoff": 0}}}})", model,
                    step_count, observable, fields),
        name);
  }
  [[nodiscard]] Program make_program(uint32_t step_count = 4, uint64_t max_term_count = 20'000) const {
    Program program = compile_program(make_job(step_count), {});
    find_symmetries(program);
    program.truncation.max_term_count = max_term_count;
    return program;
  }
};

std::ostream& operator<<(std::ostream& stream, const FermionProblem& problem) { return stream << problem.name; }

std::string make_hubbard_model(std::string_view size, std::string_view fields) {
  return fmt::format(R"("type": "hubbard", "size": {}, {})", size, fields);
}

auto get_lane_bits(const Lanes& lanes) { return std::bit_cast<std::array<uint32_t, kLaneCount>>(lanes.values); }

// A reference with everything that must outlive it.
struct ReferenceRun {
  explicit ReferenceRun(Program source, uint32_t thread_count = 1,
                        InstructionSet instruction_set = detect_instruction_set())
      : program(std::move(source)), schedule(program) {
    pool.set_thread_count(thread_count);
    reference = create_fermion_reference(program, schedule, 0, pool, budget, instruction_set);
    if (reference) evaluator = reference->create_evaluator();
  }

  [[nodiscard]] double evaluate_observable(size_t lane) const {
    double value = program.identity_coefficient;
    for (const CompiledTerm& term : program.observable)
      value += term.coefficient * evaluator->evaluate_string(term.modes).values[lane];
    return value;
  }

  // Calls `visit(branch, angle)` with each signed branch of `modes` in a period.
  template <typename Visitor>
  void visit_branches(const ModeList& modes, const Visitor& visit) const {
    for (const matrix::Layer& layer : schedule.get_period().value().layers) {
      for (const auto& gate : layer.structure->gates) {
        ModeList branch;
        const uint32_t exponent = multiply_mode_lists(Algebra::kMajorana, gate.generator, modes, branch);
        if (exponent % 2 != 0) visit(branch, exponent == 3 ? layer.get_angle(gate) : -layer.get_angle(gate));
      }
    }
  }

  // Returns the strings of a random walk along branches from the observable, whose length rises and falls.
  [[nodiscard]] std::vector<ModeList> list_strings(size_t count, size_t max_length) const {
    std::mt19937 generator(count);
    std::vector<ModeList> strings{program.observable.front().modes};
    while (strings.size() < count) {
      const size_t length_limit = std::max<size_t>(4, max_length - strings.size() / 4 % (max_length / 2) * 2);
      std::vector<ModeList> branches;
      visit_branches(strings.back(), [&](const ModeList& branch, double /*angle*/) {
        const size_t length = strings.back().size();
        if (branch.size() > std::max(length, length_limit)) return;
        const bool approaches_limit = length < length_limit ? branch.size() > length : branch.size() < length;
        branches.insert(branches.end(), approaches_limit ? 20 : 1, branch);
      });
      strings.push_back(branches[generator() % branches.size()]);
    }
    return strings;
  }

  Program program;
  matrix::LayerSchedule schedule;
  MemoryBudget budget;
  ThreadPool pool;
  std::unique_ptr<ReferenceState> reference;
  std::unique_ptr<StringEvaluator> evaluator;
};

// State vectors where they apply, and otherwise a propagation without a cutoff.
std::vector<double> compute_expected_values(const Job& job) {
  if (job.prepared_states.empty()) return compute_exact_values(job).front();
  MemoryBudget budget;
  const auto propagation = create_propagation(std::make_shared<Program>(compile_program(job, {})), {}, budget);
  for (propagation->load_observable(); !propagation->is_finished();) propagation->advance_step();
  return propagation->get_result().values.front();
}

class FermionReferenceTest : public testing::TestWithParam<FermionProblem> {};

TEST_P(FermionReferenceTest, FollowsExactValuesAtShortLags) {
  const ReferenceRun run(GetParam().make_program());
  ASSERT_NE(run.reference, nullptr);
  ASSERT_TRUE(run.program.conserved_terms.empty());
  const std::vector<uint32_t>& lags = run.reference->get_lags();
  const std::vector<double> expected = compute_expected_values(GetParam().make_job(lags.back() / 6));
  for (size_t lane = 1; lags[lane] <= expected.size(); ++lane)
    EXPECT_NEAR(run.evaluate_observable(lane), expected[lags[lane] - 1], GetParam().tolerance) << "lag " << lags[lane];
  EXPECT_GT(std::abs(expected.back() - run.evaluate_observable(0)), 10 * GetParam().tolerance);
}

TEST_P(FermionReferenceTest, SumsTheValuesOfAllBranches) {
  const ReferenceRun run(GetParam().make_program());
  const double rotation = run.schedule.get_period().value().rotation;
  for (const ModeList& modes : run.list_strings(48, 12)) {
    std::array<double, kLaneCount> expected{};
    double scale = 0;
    run.visit_branches(modes, [&](const ModeList& branch, double angle) {
      const Lanes lanes = run.evaluator->evaluate_string(branch);
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        expected[lane] += angle * lanes.values[lane];
        scale = std::max(scale, std::abs(angle * lanes.values[lane]));
      }
    });
    const Lanes value = run.evaluator->evaluate_string(modes);
    const Lanes actual = run.evaluator->evaluate_branches(modes);
    ASSERT_EQ(get_lane_bits(run.evaluator->evaluate_string(modes)), get_lane_bits(value));
    // The hop sums of quartets have 11 significant bits, and may cancel each other.
    const double tolerance = modes.size() <= 4 ? 1e-7 + 1e-5 * scale : 7e-5 * rotation + 3e-3 * scale;
    for (size_t lane = 0; lane < kLaneCount; ++lane)
      ASSERT_NEAR(actual.values[lane], expected[lane], tolerance) << testing::PrintToString(modes) << " lane " << lane;
  }
}

TEST_P(FermionReferenceTest, StartsWithTheMeanOverAllImagesInTheInitialState) {
  const ReferenceRun run(GetParam().make_program());
  const Basis& basis = *run.program.initial_basis;
  const OrbitMap orbits(run.program.symmetry, basis.algebra, basis.modes.size());
  const Evaluator state(basis, run.program, &orbits);
  PauliString product;
  // Singlets have cumulants of 6 modes.
  const bool is_gaussian = GetParam().name != "singlets";
  for (const ModeList& modes : run.list_strings(400, is_gaussian ? 8 : 4)) {
    if (!is_gaussian && modes.size() > 4) continue;
    std::array<double, 1> sum{};
    state.add_image_expectations(modes, product, sum);
    ASSERT_NEAR(run.evaluator->evaluate_string(modes).values[0], sum[0] / orbits.get_order(), 1e-5)
        << testing::PrintToString(modes);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Models, FermionReferenceTest,
    testing::Values(
        FermionProblem{"neel", make_hubbard_model("[2, 3]", R"("interaction": 4, "time_step": 0.025)"), kSiteSpin, "",
                       1e-3},
        FermionProblem{"long_steps", make_hubbard_model("[2, 3]", R"("interaction": 4, "time_step": 0.1)"), kSiteSpin,
                       "", 3e-4},
        FermionProblem{"second_order",
                       make_hubbard_model("[2, 3]", R"("interaction": -3, "time_step": 0.04, "order": 2)"),
                       kSiteDoubleOccupancy, "", 1e-3},
        FermionProblem{"long_second_order",
                       make_hubbard_model("[2, 3]", R"("interaction": 2, "time_step": 0.1, "order": 2)"),
                       kSiteDoubleOccupancy, "", 3e-4},
        FermionProblem{"asymmetric_state", make_hubbard_model("[2, 3]", R"("interaction": 4, "time_step": 0.025,
                                                       "occupations": {"up": [1, 2, 3], "down": [4]})"),
                       kSiteSpin, "", 1e-3},
        FermionProblem{
            "flux_and_potentials",
            make_hubbard_model("[2, 3]", R"("interaction": 3, "time_step": 0.02, "flux": 0.2, "next_hopping": 0.3,
                                                       "potentials": [0.5, -1, 0.2, 0.9, 0, -0.4])"),
            kSiteSpin, "", 1e-3},
        FermionProblem{"fermi_sea", make_hubbard_model("[1, 4]", R"("interaction": 3, "time_step": 0.025,
                                                       "occupations": {"fermi_sea": {"up": 2, "down": 2}})"),
                       kSiteDoubleOccupancy, "", 1e-3},
        FermionProblem{"singlets", make_hubbard_model("[1, 4]", R"("interaction": 1, "time_step": 0.025,
                                                       "occupations": {"singlets": "columnar"})"),
                       kSiteDoubleOccupancy, "", 5e-3},
        FermionProblem{"general_gates", std::string(kGeneralModel), R"({"quantity": "spin", "site": 2})",
                       R"("initial_states": ["10110010"],)", 3e-4}),
    testing::PrintToStringParamName());

// Wick's theorem is exact here, so this covers the partitions into pairs of long strings at all lags.
TEST(FermionReferenceLimitTest, MatchesLongStringsOfFreeFermions) {
  const FermionProblem problem{
      "free", make_hubbard_model("[2, 3]", R"("interaction": 0, "time_step": 0.125,
                                                                     "potentials": [0.3, 0, -0.2, 0.1, 0.4, -0.5])"),
      R"([{"pauli": "Z0 Z1 Z2 Z4 Z7 Z8 Z9", "coefficient": 1}, {"pauli": "Z0 Z2 Z3", "coefficient": 1}])"};
  const ReferenceRun run(problem.make_program());
  ASSERT_NE(run.reference, nullptr);
  const std::vector<uint32_t>& lags = run.reference->get_lags();
  const std::vector<double> expected = compute_expected_values(problem.make_job(lags.back()));
  for (size_t lane = 1; lane < lags.size(); ++lane)
    EXPECT_NEAR(run.evaluate_observable(lane), expected[lags[lane] - 1], 1e-4) << "lag " << lags[lane];
}

TEST(FermionReferenceLimitTest, FollowsALargeFreeModelWithTheSmallestBudget) {
  // The half layer that the lanes lack is then negligible.
  HubbardQuench quench{.interaction = 1e-6, .step_count = 4};
  Program program = compile_program(make_hubbard_job(quench, 0), {});
  program.truncation.max_term_count = 1;
  const ReferenceRun run(std::move(program));
  const std::vector<uint32_t>& lags = run.reference->get_lags();
  quench.step_count = lags.back();
  const std::vector<double> expected = compute_free_fermion_values(quench);
  for (size_t lane = 1; lane < lags.size(); ++lane)
    EXPECT_NEAR(run.evaluate_observable(lane), expected[lags[lane] - 1], 1e-3) << "lag " << lags[lane];
}

// Singlets start without pairs, so only their quartets can create the kinetic energy.
TEST(FermionReferenceLimitTest, SelectsPairsThatGrowFromQuartets) {
  const FermionProblem problem{
      "singlets",
      make_hubbard_model("[1, 4]", R"("interaction": 3, "time_step": 0.025, "occupations": {"singlets": "columnar"})"),
      R"([{"fermion": "0u^ 1u", "coefficient": 1}, {"fermion": "1u^ 0u", "coefficient": 1}])"};
  const ReferenceRun run(problem.make_program());
  const std::vector<double> values = compute_expected_values(problem.make_job(run.reference->get_lags()[3]));
  // The lane is in the middle of the interaction, which makes nearly all of the last step's change.
  const double expected = (values.back() + values[values.size() - 2]) / 2;
  EXPECT_NEAR(run.evaluate_observable(3), expected, 0.05 * expected);
}

// Expands a moment by the block of its first mode, with the cumulants that follow from strings of 2 and 4 modes.
double sum_partitions(StringEvaluator& evaluator, const ModeList& modes, size_t lane) {
  const auto get_moment = [&](const ModeList& block) {
    return (block.size() == 4 ? -1.0 : 1.0) * evaluator.evaluate_string(block).values[lane];
  };
  if (modes.size() <= 2) return get_moment(modes);
  double sum = 0;
  for (uint32_t mask = 1; mask < 1U << modes.size(); mask += 2) {
    if (std::popcount(mask) != 2 && std::popcount(mask) != 4) continue;
    ModeList block;
    ModeList rest;
    size_t exchange_count = 0;
    for (size_t position = 0; position < modes.size(); ++position) {
      if ((mask >> position & 1) != 0) exchange_count += rest.size();
      ((mask >> position & 1) != 0 ? block : rest).push_back(modes[position]);
    }
    double cumulant = get_moment(block);
    if (block.size() == 4) {
      cumulant -= get_moment({block[0], block[1]}) * get_moment({block[2], block[3]}) -
                  get_moment({block[0], block[2]}) * get_moment({block[1], block[3]}) +
                  get_moment({block[0], block[3]}) * get_moment({block[1], block[2]});
    }
    if (cumulant != 0) sum += (exchange_count % 2 == 0 ? cumulant : -cumulant) * sum_partitions(evaluator, rest, lane);
  }
  return sum;
}

TEST(FermionReferenceLimitTest, SumsAllPartitionsIntoPairsAndQuartets) {
  const ReferenceRun run(FermionProblem{"neel", std::string(kNeelQuench), kCenterSpin}.make_program());
  constexpr size_t kLane = 8;
  size_t large_count = 0;
  for (const ModeList& modes : run.list_strings(40, 8)) {
    const double expected = ((modes.size() & 4) != 0 ? -1 : 1) * sum_partitions(*run.evaluator, modes, kLane);
    EXPECT_NEAR(run.evaluator->evaluate_string(modes).values[kLane], expected, 1e-6) << testing::PrintToString(modes);
    large_count += modes.size() > 4 && std::abs(expected) > 1e-4 ? 1 : 0;
  }
  EXPECT_GT(large_count, 5);
}

TEST(FermionReferenceLimitTest, GivesEqualBitsForAllThreadCountsInstructionSetsAndStepCounts) {
  // The budget holds only a part of the quartets, and selections have several shards.
  const FermionProblem problem{"neel", make_hubbard_model("[5, 5]", R"("interaction": 4, "time_step": 0.2)")};
  const ReferenceRun expected(problem.make_program(4, 16'000), 1, InstructionSet::kBaseline);
  const std::vector<ModeList> strings = expected.list_strings(40, 12);
  for (const InstructionSet instruction_set : {InstructionSet::kAvx2, InstructionSet::kAvx512}) {
    const ReferenceRun run(problem.make_program(70, 16'000), 3, std::min(instruction_set, detect_instruction_set()));
    for (const ModeList& modes : strings) {
      EXPECT_EQ(get_lane_bits(run.evaluator->evaluate_branches(modes)),
                get_lane_bits(expected.evaluator->evaluate_branches(modes)));
      EXPECT_EQ(get_lane_bits(run.evaluator->evaluate_string(modes)),
                get_lane_bits(expected.evaluator->evaluate_string(modes)));
    }
  }
}

TEST(FermionReferenceLimitTest, ChargesMemoryInProportionToTheTermBudget) {
  const FermionProblem problem{"neel", make_hubbard_model("[8, 8]", R"("interaction": 4, "time_step": 0.025)")};
  const ReferenceRun small(problem.make_program(4, 1000));
  ReferenceRun large(problem.make_program(4, 40'000));
  EXPECT_GT(large.budget.get_used_bytes(), 3 * small.budget.get_used_bytes());
  EXPECT_LT(large.budget.get_peak_bytes(), 40'000 * 400);

  MemoryBudget insufficient(large.budget.get_peak_bytes() / 2);
  EXPECT_THROW(create_fermion_reference(large.program, large.schedule, 0, large.pool, insufficient), LimitExceeded);
  EXPECT_EQ(insufficient.get_used_bytes(), 0);
  large.evaluator.reset();
  large.reference.reset();
  EXPECT_EQ(large.budget.get_used_bytes(), 0);
}

TEST(FermionReferenceLimitTest, ThrowsIfCancelled) {
  ReferenceRun run(FermionProblem{"neel", std::string(kNeelQuench)}.make_program(4, 1000));
  const std::atomic<bool> cancelled = true;
  run.pool.set_cancellation_flag(&cancelled);
  EXPECT_THROW(create_fermion_reference(run.program, run.schedule, 0, run.pool, run.budget), Interrupted);
}

TEST(FermionReferenceLimitTest, ReturnsNullForLargeAnglesAndForSpins) {
  const FermionProblem large_angles{"large", make_hubbard_model("[2, 3]", R"("interaction": 2, "time_step": 0.6)")};
  EXPECT_EQ(ReferenceRun(large_angles.make_program()).reference, nullptr);
  const FermionProblem spins{"spins", R"("type": "heisenberg", "size": [3, 3], "time_step": 0.05)", kSiteSpin,
                             R"("initial_states": ["neel"],)"};
  EXPECT_EQ(ReferenceRun(spins.make_program()).reference, nullptr);
}

}  // namespace
}  // namespace paulimesh::cumulants
