#include <cmath>

#include <gtest/gtest.h>

#include "accuracy/sampling/sample_series.h"
#include "reference/density_matrix.h"
#include "reference/hubbard_quench.h"
#include "reference/random_jobs.h"
#include "reference/state_vector.h"
#include "reference/thread_cluster.h"

namespace paulimesh {
namespace {

// Returns the number of values that the series has, and raises `max_margin` to their margins.
size_t expect_exact_values_within_margins(const Job& job, const std::vector<std::vector<double>>& exact_values,
                                          uint64_t sample_size, double& max_margin) {
  const auto program = compile_job_as_default(job);
  MemoryBudget budget(UINT64_MAX);
  sampling::SampleSeries series(*program, sample_size, budget, nullptr);
  size_t value_count = 0;
  for (size_t repetition = 0; repetition < job.circuit.repeat; ++repetition) {
    const std::span<const SampledValue> values = series.compute_values(repetition);
    for (size_t state = 0; state < values.size(); ++state, ++value_count) {
      EXPECT_NEAR(values[state].value, exact_values[state][repetition], values[state].margin);
      max_margin = std::max(max_margin, values[state].margin);
    }
  }
  return value_count;
}

TEST(SampledValuesTest, AreExactWhileTheOperatorFitsTheSample) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    Job job =
        make_random_job({.qubit_count = 4, .use_majorana_factors = seed % 2 == 0, .clifford_fraction = 0.3}, seed);
    if (seed % 3 == 0) {
      std::vector<Gate>& layer = job.circuit.layers.emplace_back();
      for (uint32_t index = 0; index < 6; ++index) {
        layer.emplace_back(AmplitudeDamping{index % 4, 0.2});
        layer.emplace_back(PauliChannel{{{{{index % 4, Pauli::kX}}, 0.1}, {{{index % 4, Pauli::kY}}, 0.05}}});
      }
    }
    double max_margin = 0;
    EXPECT_EQ(expect_exact_values_within_margins(job, compute_noisy_values(job), 1 << 16, max_margin), 4);
    EXPECT_LT(max_margin, 1e-9);
  }
}

TEST(SampledValuesTest, AreWithinTheirMarginsOfTheExactValues) {
  size_t value_count = 0;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    const Job job = make_random_job({.qubit_count = 10,
                                     .layer_gate_count = 10,
                                     .repeat = 4,
                                     .use_majorana_factors = seed % 2 == 0,
                                     .max_angle = 0.1},
                                    seed);
    double max_margin = 0;
    value_count += expect_exact_values_within_margins(job, compute_exact_values(job), 1 << 10, max_margin);
    EXPECT_GT(max_margin, 1e-6);
  }
  EXPECT_EQ(value_count, 12 * 4 * 2);
}

TEST(SampledValuesTest, StartAgainAfterAnInterruption) {
  const auto program = compile_job_as_default(make_hubbard_job({.size = 3, .step_count = 3}, 1e-3));
  MemoryBudget budget(UINT64_MAX);
  std::atomic<bool> cancelled = false;
  sampling::SampleSeries interrupted_series(*program, 1 << 10, budget, &cancelled);
  interrupted_series.compute_values(0);
  cancelled = true;
  EXPECT_THROW(interrupted_series.compute_values(2), Interrupted);
  cancelled = false;
  sampling::SampleSeries series(*program, 1 << 10, budget, nullptr);
  ASSERT_EQ(series.compute_values(2).size(), 1);
  EXPECT_TRUE(std::ranges::equal(interrupted_series.compute_values(2), series.compute_values(2)));
}

TEST(SampledValuesTest, DoNotDependOnWorkersThreadsOrRestores) {
  Job job = make_hubbard_job({.size = 3, .step_count = 4}, 1e-3);
  job.computes_corrections = true;
  const auto program = compile_job_as_default(job);
  const RunResult expected = run_program(program);
  ASSERT_EQ(expected.sampled_values.at(0).size(), 4);
  ASSERT_GT(expected.sampled_values[0].back().margin, 1e-6);
  ThreadCluster first_cluster(program, make_cluster_options(2, 2));
  first_cluster.advance_steps(2);
  const SavedOperator saved = first_cluster.save_operator();
  EXPECT_EQ(ThreadCluster(program, make_cluster_options(3), &saved).finish_run().sampled_values,
            expected.sampled_values);
}

}  // namespace
}  // namespace paulimesh
