#include "accuracy/cumulants/spins/spin_reference.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>
#include <numeric>
#include <random>

#include "circuit/job_file/job_reader.h"
#include "compiler/compiler.h"
#include "pauli/mode_products.h"
#include "reference/state_vector.h"

namespace paulimesh::cumulants {
namespace {

struct SpinProblem {
  explicit SpinProblem(const std::string& text, uint32_t thread_count = 1)
      : job(parse_job(text, "job.json")), program(compile_program(job, {})), schedule(program) {
    pool.set_thread_count(thread_count);
    reference = create_spin_reference(program, schedule, 0, pool, budget);
  }

  // Returns the observable's value in the reference.
  [[nodiscard]] Lanes evaluate_observable() const {
    Lanes sum;
    for (const CompiledTerm& term : program.observable) {
      const Lanes lanes = reference->create_evaluator()->evaluate_string(term.modes);
      for (size_t lane = 0; lane < kLaneCount; ++lane)
        sum.values[lane] += static_cast<float>(term.coefficient) * lanes.values[lane];
    }
    return sum;
  }

  Job job;
  Program program;
  matrix::LayerSchedule schedule;
  ThreadPool pool;
  MemoryBudget budget;
  std::unique_ptr<ReferenceState> reference;
};

std::string make_spin_job(std::string_view model, std::string_view state, std::string_view pauli,
                          bool use_symmetry = true) {
  return fmt::format(R"({{"model": {{{}}}, "initial_states": [{}], "observable": [{{"pauli": "{}", "coefficient": 1}}],
                         "truncation": {{"max_terms": 100}}, "symmetry": {}}})",
                     model, state, pauli, use_symmetry);
}

constexpr std::string_view kAnisotropicModel =
    R"("type": "heisenberg", "size": [4, 4], "coupling": [1, 0.6, -0.4], "field": [0.3, 0.2, 0.5], "time_step": 0.05,
       "steps": 3)";

ModeList draw_spin_string(std::mt19937& generator, size_t qubit_count, size_t weight) {
  std::vector<Mode> qubits(qubit_count);
  std::iota(qubits.begin(), qubits.end(), 0);
  std::ranges::shuffle(qubits, generator);
  ModeList modes;
  for (const Mode qubit : std::span(qubits).first(weight)) {
    const auto letter = generator() % 3 + 1;
    if ((letter & 1) != 0) modes.push_back(2 * qubit);
    if ((letter & 2) != 0) modes.push_back(2 * qubit + 1);
  }
  std::ranges::sort(modes);
  return modes;
}

void expect_branches_equal_their_strings(const SpinProblem& problem) {
  ASSERT_NE(problem.reference, nullptr);
  const auto evaluator = problem.reference->create_evaluator();
  std::mt19937 generator(1);
  for (size_t weight = 1; weight <= problem.job.qubit_count; ++weight) {
    for (int trial = 0; trial < 3; ++trial) {
      const ModeList modes = draw_spin_string(generator, problem.job.qubit_count, weight);
      std::array<double, kLaneCount> sums{};
      std::array<double, kLaneCount> magnitudes{};
      ModeList branch;
      for (const matrix::Layer& layer : problem.schedule.get_period().value().layers) {
        for (const auto& gate : layer.structure->gates) {
          const uint32_t exponent = 1 + multiply_mode_lists(Algebra::kPauli, gate.generator, modes, branch);
          if (exponent % 2 != 0) continue;
          const Lanes lanes = evaluator->evaluate_string(branch);
          for (size_t lane = 0; lane < kLaneCount; ++lane) {
            sums[lane] += (exponent == 2 ? -1 : 1) * layer.get_angle(gate) * lanes.values[lane];
            magnitudes[lane] += std::abs(layer.get_angle(gate) * lanes.values[lane]);
          }
        }
      }
      EXPECT_GT(magnitudes[2], 0);
      const Lanes actual = evaluator->evaluate_branches(modes);
      for (size_t lane = 0; lane < kLaneCount; ++lane)
        EXPECT_NEAR(actual.values[lane], sums[lane], 1e-3 * magnitudes[lane]) << "weight " << weight;
    }
  }
}

TEST(SpinReferenceTest, BranchSumEqualsItsStringsAtAllWeights) {
  expect_branches_equal_their_strings(SpinProblem(make_spin_job(kAnisotropicModel, R"("0+1r-l0+1r-l0+1r")", "Z5")));
}

TEST(SpinReferenceTest, BranchSumEqualsItsStringsWithGatesOnThreeQubits) {
  std::string terms;
  for (int qubit = 0; qubit < 6; ++qubit) {
    terms += fmt::format(R"({0}{{"pauli": "Z{1} X{2} Y{3}", "coefficient": 0.4}}, {{"pauli": "X{1}", "coefficient": 1}},
                            {{"pauli": "Z{1}", "coefficient": 0.7}}, {{"pauli": "Z{1} Z{3}", "coefficient": -0.5}})",
                         qubit == 0 ? "" : ",", qubit, (qubit + 1) % 6, (qubit + 2) % 6);
  }
  const std::string model =
      fmt::format(R"("type": "hamiltonian", "qubits": 6, "terms": [{}], "time_step": 0.03, "steps": 3)", terms);
  expect_branches_equal_their_strings(SpinProblem(make_spin_job(model, R"("0+1r-l")", "Z2")));
}

// Two qubits have no further cumulants. The last layer commutes with the observables, so its half does not matter.
// The value of the identity is the weight by which a lane fades.
TEST(SpinReferenceTest, FollowsTheExactEvolutionOfAPair) {
  for (const char* pauli : {"Z0", "Z7", "Z0 Z7"}) {
    const SpinProblem problem(make_spin_job(
        R"("type": "heisenberg", "sites": 8, "bonds": [[0, 7], [1, 6], [2, 5], [3, 4]], "coupling": [1, 0.6, -0.4],
           "field": [0.9, 0.2, 0.5], "time_step": 0.05, "steps": 150)",
        R"("0000000r")", pauli));
    ASSERT_NE(problem.reference, nullptr);
    const std::vector<double> exact = compute_exact_values(problem.job)[0];
    const std::vector<uint32_t>& lags = problem.reference->get_lags();
    ASSERT_EQ(lags.size(), kLaneCount);
    const Lanes values = problem.evaluate_observable();
    const Lanes weights = problem.reference->create_evaluator()->evaluate_string({});
    EXPECT_GT(weights.values.back(), 0.2);
    for (size_t lane = 1; lane < kLaneCount; ++lane)
      EXPECT_NEAR(values.values[lane] / weights.values[lane], exact.at(lags[lane] - 1), 3e-3) << pauli << " " << lane;
  }
}

TEST(SpinReferenceTest, LanesOmitHalfALayerUnlessThePeriodIsPalindromic) {
  const auto make_job = [](std::string_view layers) {
    return fmt::format(R"({{"qubits": 6, "circuit": {{"layers": [{}], "repeat": 2}}, "initial_states": ["00000r"],
        "observable": [{{"pauli": "Y5", "coefficient": 1}}], "truncation": {{"max_terms": 9}}, "symmetry": false}})",
                       layers);
  };
  constexpr std::string_view kX = R"([{"pauli": "X5", "angle": 0.1}])";
  constexpr std::string_view kY = R"([{"pauli": "Y5", "angle": 0.1}])";
  constexpr std::string_view kZ = R"([{"pauli": "Z5", "angle": 0.2}])";
  constexpr std::string_view kHalfZ = R"([{"pauli": "Z5", "angle": 0.1}])";
  const std::string palindrome = fmt::format("{0}, {1}, {2}, {1}, {0}", kZ, kX, kY);
  for (const auto& [layers, expected_layers] :
       {std::pair{fmt::format("{}, {}, {}", kY, kX, kZ), fmt::format("{}, {}, {}", kY, kX, kHalfZ)},
        {palindrome, palindrome}}) {
    const SpinProblem problem(make_job(layers));
    ASSERT_NE(problem.reference, nullptr);
    ASSERT_EQ(problem.reference->get_lags().at(1), 1);
    EXPECT_NEAR(problem.evaluate_observable().values[1],
                compute_exact_values(parse_job(make_job(expected_layers), "job.json"))[0][0], 2e-3);
  }
}

TEST(SpinReferenceTest, FollowsALatticeAtShortLagsForAnyTimeStep) {
  for (const double time_step : {0.02, 0.001}) {
    const SpinProblem problem(
        make_spin_job(fmt::format(R"("type": "ising", "size": [3, 3], "field": 3, "time_step": {}, "steps": {})",
                                  time_step, std::lround(0.3 / time_step)),
                      R"("000000000")", "Z1 Z4"));
    ASSERT_NE(problem.reference, nullptr);
    const std::vector<double> exact = compute_exact_values(problem.job)[0];
    const std::vector<uint32_t>& lags = problem.reference->get_lags();
    const Lanes values = problem.evaluate_observable();
    EXPECT_EQ(values.values[0], 1);
    size_t lane = 1;
    for (; lags.at(lane) <= exact.size(); ++lane) EXPECT_NEAR(values.values[lane], exact[lags[lane] - 1], 0.03);
    EXPECT_LT(values.values[lane - 1], 0.5);
  }
}

TEST(SpinReferenceTest, FadesAndEndsAsCorrelationsBecomeStrong) {
  const std::string_view model = R"("type": "heisenberg", "size": [5, 5], "time_step": 0.05, "steps": 3)";
  const SpinProblem neel(make_spin_job(model, R"("neel")", "Z12", false));
  const SpinProblem eigenstate(make_spin_job(model, fmt::format("\"{:0>25}\"", ""), "Z12"));
  EXPECT_LT(3 * neel.reference->get_lags().back(), eigenstate.reference->get_lags().back());
  const size_t last_lane = neel.reference->get_lags().size() - 1;
  EXPECT_EQ(neel.reference->get_lags().back(), last_lane);
  const Lanes weights = neel.reference->create_evaluator()->evaluate_string({});
  EXPECT_EQ(weights.values.front(), 1);
  EXPECT_TRUE(std::ranges::is_sorted(weights.values, std::greater()));
  EXPECT_NEAR(weights.values[last_lane], 0.25, 0.25);
  EXPECT_TRUE(std::ranges::equal(neel.reference->list_lane_weights(), std::span(weights.values).first(last_lane + 1)));
  EXPECT_NEAR(eigenstate.evaluate_observable().values.back(), 1, 1e-4);
}

// The midpoint rule lengthens the spin by 0.3% in half a turn.
TEST(SpinReferenceTest, StoredMeansAreClampedToTheirRange) {
  const SpinProblem problem(R"({"qubits": 6, "circuit": {"repeat": 2, "layers": [[{"pauli": "X5", "angle": 0.196}],
      [{"pauli": "Y5", "angle": 1e-4}], [{"pauli": "Z5", "angle": 1e-4}]]}, "initial_states": ["000000"],
      "observable": [{"pauli": "Z5", "coefficient": 1}], "truncation": {"max_terms": 9}, "symmetry": false})");
  ASSERT_NE(problem.reference, nullptr);
  EXPECT_EQ(std::ranges::min(problem.evaluate_observable().values), -1);
}

TEST(SpinReferenceTest, InitialLaneIsExactForSinglets) {
  const std::string_view singlets = R"({"singlets": [[0, 1], [4, 5], [2, 6]]})";
  for (const auto& [pauli, expected] :
       {std::pair{"Y0 Y1", -1}, {"X0 X1 Y4 Y5", 1}, {"Y0 Y1 Y2 Z3 Y4 Y5 Y6", -1}, {"X0 Y1", 0}, {"Z1 Z2", 0}}) {
    const SpinProblem problem(make_spin_job(kAnisotropicModel, singlets, pauli));
    ASSERT_NE(problem.reference, nullptr);
    EXPECT_NEAR(problem.evaluate_observable().values[0], expected, 1e-6) << pauli;
  }
}

TEST(SpinReferenceTest, ValueIsTheSignedMeanOverTheImagesInAnAsymmetricState) {
  const std::string_view model =
      R"("type": "heisenberg", "size": [5, 5], "coupling": [1, 1, 0.5], "time_step": 0.1, "steps": 3, "order": 2)";
  for (const char* state : {R"("0+1r0l0-10+1r0l0-10+1r0l0")", R"("neel")"}) {
    const SpinProblem symmetric(make_spin_job(model, state, "Z12"));
    ASSERT_NE(symmetric.reference, nullptr);
    ASSERT_GT(symmetric.program.symmetry.get_order(), 1);
    SpinProblem plain(make_spin_job(model, state, "Z12"));
    plain.program.symmetry = {};
    plain.reference = create_spin_reference(plain.program, plain.schedule, 0, plain.pool, plain.budget);
    std::mt19937 generator(2);
    double largest_value = 0;
    for (int trial = 0; trial < 200; ++trial) {
      const ModeList modes = draw_spin_string(generator, 25, 1 + trial % 4);
      double expected = 0;
      for (const ModePermutation& element : symmetric.program.symmetry.elements) {
        ModeList image = modes;
        uint32_t sign =
            replace_by_images(Algebra::kPauli, element.images, image) + (element.negates_observable ? 1 : 0);
        for (const Mode mode : modes) sign += element.is_negated[mode];
        expected +=
            (sign % 2 != 0 ? -1.0 : 1.0) * plain.reference->create_evaluator()->evaluate_string(image).values[3];
      }
      expected /= symmetric.program.symmetry.get_order();
      largest_value = std::max(largest_value, std::abs(expected));
      EXPECT_NEAR(symmetric.reference->create_evaluator()->evaluate_string(modes).values[3], expected, 1e-4);
    }
    EXPECT_GT(largest_value, 0.05);
  }
}

TEST(SpinReferenceTest, BitsDependOnNeitherThreadsNorRepetitionsNorEarlierCalls) {
  const auto make_job = [](int step_count) {
    return make_spin_job(
        fmt::format(R"("type": "ising", "size": [4, 4], "field": 2, "time_step": 0.05, "steps": {})", step_count),
        R"("0+1r-l0+1r-l0+1r")", "Z5");
  };
  const SpinProblem first(make_job(2), 1);
  const SpinProblem second(make_job(90), 3);
  EXPECT_EQ(first.reference->get_lags(), second.reference->get_lags());
  const auto reused_evaluator = second.reference->create_evaluator();
  std::mt19937 generator(3);
  for (size_t weight = 16; weight > 0; --weight) {
    const ModeList modes = draw_spin_string(generator, 16, weight);
    using Bits = std::array<uint32_t, kLaneCount>;
    EXPECT_EQ(std::bit_cast<Bits>(first.reference->create_evaluator()->evaluate_branches(modes)),
              std::bit_cast<Bits>(reused_evaluator->evaluate_branches(modes)));
  }
}

TEST(SpinReferenceTest, IsNullForFermionsLargeAnglesAndCollectiveCorrelations) {
  EXPECT_EQ(
      SpinProblem(R"({"model": {"type": "hubbard", "size": [3, 3], "interaction": 4, "time_step": 0.02, "steps": 2},
                            "observable": {"quantity": "spin", "site": 4}, "truncation": {"max_terms": 100}})")
          .reference,
      nullptr);
  const std::string_view kicked_model = R"("type": "ising", "size": [3, 3], "field": 1, "time_step": 0.15, "steps": 2)";
  EXPECT_EQ(SpinProblem(make_spin_job(kicked_model, R"("000000000")", "Z4")).reference, nullptr);
  std::string ghz_job = make_spin_job(kAnisotropicModel, R"("0000000000000000")", "Z4");
  ghz_job.insert(1, R"("prepare": {"qasm_source": "qubit[16] q; h q[0]; for int i in [1:15] { cx q[0], q[i]; }"},)");
  EXPECT_EQ(SpinProblem(ghz_job).reference, nullptr);
}

TEST(SpinReferenceTest, ChargesItsMemoryAndRespectsTheLimit) {
  SpinProblem problem(make_spin_job(kAnisotropicModel, R"("neel")", "Z5"));
  EXPECT_GT(problem.budget.get_used_bytes(), sizeof(Lanes) * 9 * 24);
  MemoryBudget small_budget(problem.budget.get_peak_bytes() - 1);
  EXPECT_THROW(create_spin_reference(problem.program, problem.schedule, 0, problem.pool, small_budget), LimitExceeded);
  EXPECT_EQ(small_budget.get_used_bytes(), 0);
}

}  // namespace
}  // namespace paulimesh::cumulants
