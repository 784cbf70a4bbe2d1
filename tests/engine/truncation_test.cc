#include <cmath>
#include <set>

#include <gtest/gtest.h>

#include "engine/terms/term_store.h"
#include "reference/expectations.h"
#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

constexpr double kTolerance = 1e-12;

void expect_same_weights(const StepRecord& actual, const StepRecord& expected) {
  EXPECT_EQ(actual.term_count, expected.term_count);
  EXPECT_NEAR(actual.retained_norm_squared, expected.retained_norm_squared, kTolerance);
  EXPECT_NEAR(actual.truncated_norm_squared, expected.truncated_norm_squared, kTolerance);
  EXPECT_GE(actual.truncated_l1, expected.truncated_l1 * (1 - kTolerance));
}

// Returns the reference result, so that a test can check that its jobs reach the case that it is about.
SequentialResult expect_sequential_rule(const Job& job, const ThreadClusterOptions& options = {}) {
  const auto program = compile_without_orbits(job);
  SequentialResult expected = propagate_sequentially(*program);
  ThreadCluster cluster(program, options);
  const RunResult result = cluster.finish_run();
  expect_terms_near(cluster.collect_terms(), expected.terms, kTolerance);
  expect_tables_near(result.values, expected.values, kTolerance);
  EXPECT_EQ(result.steps.size(), expected.steps.size());
  for (size_t index = 0; index < result.steps.size() && !::testing::Test::HasFailure(); ++index) {
    SCOPED_TRACE(::testing::Message() << "repetition " << index);
    expect_same_weights(result.steps[index], expected.steps.at(index));
  }
  // At branch_cutoff 0, whether a cancelled coefficient branches depends on rounding.
  if (program->truncation.branch_cutoff > 0) {
    EXPECT_EQ(cluster.get_worker().get_statistics().branch_count, expected.branch_count);
  }
  return expected;
}

void expect_rule_on_random_jobs(const RandomJobOptions& options, double branch_cutoff, uint64_t seed_count) {
  double truncated_norm_squared = 0;
  for (uint64_t seed = 0; seed < seed_count && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    Job job = make_random_job(options, seed);
    set_cutoffs(job, options.cutoff, branch_cutoff);
    const ThreadClusterOptions cluster_options = make_cluster_options(1 + seed % 3, 1 + seed % 2);
    truncated_norm_squared += expect_sequential_rule(job, cluster_options).steps.back().truncated_norm_squared;
  }
  EXPECT_GT(truncated_norm_squared, 1e-4);
}

RandomJobOptions make_truncated_options() {
  RandomJobOptions options;
  options.qubit_count = 7;
  options.layer_count = 5;
  options.cutoff = 0.01;
  return options;
}

Job make_pair_job(double z_coefficient, double y_coefficient, double angle, double cutoff) {
  Job job = make_empty_job(1, {{{{0, Pauli::kZ}}, z_coefficient}, {{{0, Pauli::kY}}, y_coefficient}});
  job.circuit.layers = {{make_rotation({{0, Pauli::kX}}, angle)}};
  set_cutoffs(job, cutoff, cutoff);
  return job;
}

TEST(TruncationTest, PairIsRotatedInFullIfOneTermPasses) {
  const SequentialResult result = expect_sequential_rule(make_pair_job(1, 0.02, 0.1, 0.01));
  expect_terms_near(result.terms,
                    {{{{0, Pauli::kZ}}, std::cos(0.1) - 0.02 * std::sin(0.1)},
                     {{{0, Pauli::kY}}, 0.02 * std::cos(0.1) + std::sin(0.1)}},
                    kTolerance);
  EXPECT_EQ(result.branch_count, 1U);
  EXPECT_EQ(result.steps.back().truncated_norm_squared, 0);
}

TEST(TruncationTest, BothSineBranchesAreTruncatedIfNeitherTermPasses) {
  const SequentialResult result = expect_sequential_rule(make_pair_job(0.04, 0.03, 0.1, 0.01));
  expect_terms_near(result.terms, {{{{0, Pauli::kZ}}, 0.04 * std::cos(0.1)}, {{{0, Pauli::kY}}, 0.03 * std::cos(0.1)}},
                    kTolerance);
  EXPECT_NEAR(result.steps.back().truncated_norm_squared, std::pow(0.05 * std::sin(0.1), 2), kTolerance);
  EXPECT_NEAR(result.steps.back().truncated_l1, 0.07 * std::sin(0.1), kTolerance);
}

TEST(TruncationTest, DefaultBranchCutoff) { expect_rule_on_random_jobs(make_truncated_options(), 0.01, 12); }

TEST(TruncationTest, ZeroBranchCutoff) { expect_rule_on_random_jobs(make_truncated_options(), 0, 6); }

TEST(TruncationTest, BranchCutoffBelowCutoff) { expect_rule_on_random_jobs(make_truncated_options(), 0.002, 6); }

TEST(TruncationTest, BranchCutoffAboveCutoff) { expect_rule_on_random_jobs(make_truncated_options(), 0.03, 6); }

TEST(TruncationTest, CliffordGatesAndSpecialAngles) {
  RandomJobOptions options = make_truncated_options();
  options.clifford_fraction = 0.25;
  options.special_angle_fraction = 0.3;
  options.repeat = 3;
  expect_rule_on_random_jobs(options, options.cutoff, 9);
}

TEST(TruncationTest, MajoranaProducts) {
  RandomJobOptions options = make_truncated_options();
  options.qubit_count = 10;
  options.use_majorana_factors = true;
  options.max_factor_count = 4;
  options.max_angle = 0.5;
  options.layer_count = 3;
  expect_rule_on_random_jobs(options, options.cutoff, 6);
}

TEST(TruncationTest, RoundsOfDependentAndRepeatedGenerators) {
  for (uint64_t seed = 0; seed < 9 && !HasFailure(); ++seed) {
    SCOPED_TRACE(::testing::Message() << "seed " << seed);
    RandomJobOptions options = make_truncated_options();
    options.qubit_count = 4;
    options.layer_count = 3;
    options.layer_gate_count = 20;
    options.max_angle = 0.2;
    Job job = make_random_job(options, seed);
    for (size_t layer = 0; layer < job.circuit.layers.size(); ++layer) {
      for (Gate& gate : job.circuit.layers[layer]) {
        for (PauliFactor& factor : std::get<UnitaryGate>(gate).rotations.front().generator) {
          factor.pauli = static_cast<Pauli>(1 + layer);
        }
      }
    }
    expect_sequential_rule(job, make_cluster_options(1 + seed % 3));
  }
}

TEST(TruncationTest, HubbardLattice) {
  const Job job = make_hubbard_job({.time_step = 0.1, .step_count = 3}, 2e-3);
  EXPECT_GT(expect_sequential_rule(job, make_cluster_options(3, 2)).terms.size(), 100U);
}

// With small angles a step is one scaling span, so from the third step on the older terms have their factors as codes.
TEST(TruncationTest, RepeatedFoldsWithFewDistinctFactors) {
  const Job job = make_hubbard_job({.time_step = 0.03, .step_count = 8}, 2e-5);
  EXPECT_GT(expect_sequential_rule(job, make_cluster_options(2, 2)).terms.size(), 2 * kBlockSize);
}

TEST(TruncationTest, RepeatedFoldsWithMoreFactorsThanCodes) {
  RandomJobOptions options;
  options.qubit_count = 8;
  options.layer_count = 1;
  options.layer_gate_count = 20;
  options.repeat = 8;
  options.max_angle = 0.06;
  options.cutoff = 1e-6;
  const Job job = make_random_job(options, 1);
  EXPECT_EQ(compile_without_orbits(job)->steps.size(), options.repeat);
  EXPECT_GT(expect_sequential_rule(job).terms.size(), 2 * kBlockSize);
}

TEST(TruncationTest, RepeatedFoldsAfterBasisChanges) {
  RandomJobOptions options;
  options.qubit_count = 48;
  options.layer_count = 1;
  options.layer_gate_count = 6;
  options.repeat = 5;
  options.max_angle = 0.06;
  options.cutoff = 1e-6;
  Job job = make_random_job(options, 1);
  options.layer_gate_count = 600;
  options.clifford_fraction = 1;
  job.circuit.layers.insert(job.circuit.layers.begin(), make_random_job(options, 2).circuit.layers.front());
  const auto program = compile_without_orbits(job);
  EXPECT_EQ(program->steps.at(2).operations, program->steps.at(4).operations);
  EXPECT_TRUE(std::holds_alternative<BasisChange>(program->steps.at(4).operations->front()));
  EXPECT_GT(expect_sequential_rule(job).terms.size(), 100U);
}

TEST(TruncationTest, KeysOfAllLengths) {
  std::set<size_t> weights;
  uint64_t seed = 0;
  for (const uint32_t qubit_count : {32, 64, 65, 128, 129, 300, 600, 2100}) {
    for (const uint32_t max_factor_count : {6, 14, 200}) {
      SCOPED_TRACE(::testing::Message() << "qubit_count " << qubit_count << ", max_factor_count " << max_factor_count);
      RandomJobOptions options;
      options.qubit_count = qubit_count;
      // Short generators must overlap, or they would all commute.
      const uint32_t active_count = std::min(qubit_count, 5 * max_factor_count);
      for (uint32_t index = 0; index < active_count; ++index) {
        options.active_qubits.push_back((index + 1) * qubit_count / active_count - 1);
      }
      options.max_factor_count = max_factor_count;
      options.use_majorana_factors = ++seed % 2 == 0;
      options.layer_count = 2;
      options.max_angle = 0.78;
      options.cutoff = 0.01;
      const Job job = make_random_job(options, seed);
      for (const auto& [pauli, coefficient] : expect_sequential_rule(job, make_cluster_options(2)).terms) {
        weights.insert(pauli.size());
      }
      if (HasFailure()) return;
    }
  }
  for (size_t weight = 2; weight <= 30; ++weight) EXPECT_TRUE(weights.contains(weight)) << "weight " << weight;
  EXPECT_GT(*weights.rbegin(), 256U);
}

}  // namespace
}  // namespace paulimesh
