#include "forecast/job_forecaster.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "circuit/job_file/job_reader.h"
#include "job/local_runner.h"

namespace paulimesh {
namespace {

using nlohmann::json;
using testing::AllOf;
using testing::Gt;
using testing::Lt;

// A kicked Ising ring without symmetry. The parameter `kick` scales the kicks.
Job make_ring_job(int qubit_count, const json& fields) {
  json kicks;
  json couplings;
  for (int qubit = 0; qubit < qubit_count; ++qubit) {
    kicks.push_back({{"pauli", fmt::format("X{}", qubit)}, {"parameter", "kick"}, {"scale", 1 + 0.02 * qubit}});
    kicks.push_back({{"pauli", fmt::format("Z{}", qubit)}, {"angle", 0.4}});
    couplings.push_back({{"pauli", fmt::format("Z{} Z{}", qubit, (qubit + 1) % qubit_count)}, {"angle", 0.6}});
  }
  json job{{"qubits", qubit_count},
           {"circuit", {{"layers", {kicks, couplings}}, {"repeat", 12}}},
           {"observable", {{{"pauli", "Z1"}, {"coefficient", 1}}}},
           {"initial_states", {std::string(qubit_count, '0')}},
           {"parameters", {{{"kick", 0.7}}}}};
  job.merge_patch(fields);
  return parse_job(job.dump(), "test");
}

// The term limit makes the pilots independent of the machine's speed.
JobForecast forecast_from_pilots(const Job& job, uint64_t pilot_term_count, double max_term_count = HUGE_VAL) {
  MemoryBudget budget;
  PilotSeries series(job, {.limits = {pilot_term_count, HUGE_VAL}, .max_sample_count = 8}, budget);
  series.run_pilots([] { return HUGE_VAL; });
  return make_job_forecast(job, series, max_term_count);
}

double measure_peak_term_count(const Job& job, size_t run_index) {
  return static_cast<double>(LocalRunner(job, {}).run_job().runs[run_index].value().statistics.peak_stored_term_count);
}

TEST(JobForecasterTest, ForecastsEachCutoff) {
  const Job job = make_ring_job(20, {{"truncation", {{"cutoff", {3e-3, 5e-4}}}}});
  const JobForecast forecast = forecast_from_pilots(job, 20'000);
  for (const uint32_t run_index : {0, 1}) {
    const RunForecast& run = forecast.get_truncation(run_index).largest_run;
    EXPECT_THAT(run.peak_stored_term_count / measure_peak_term_count(job, run_index), AllOf(Gt(0.7), Lt(1.4)));
    EXPECT_TRUE(std::ranges::is_sorted(run.time_fractions));
    EXPECT_EQ(run.time_fractions.back(), 1);
  }
}

TEST(JobForecasterTest, TheMemoryIncludesThatOfCorrections) {
  const Job job = make_ring_job(20, {{"truncation", {{"cutoff", {3e-3, 2.5e-4}}}}});
  const auto peak_bytes =
      static_cast<double>(LocalRunner(job, {}).run_job().runs[1].value().statistics.peak_memory_bytes);
  const JobForecast forecast = forecast_from_pilots(job, 100'000);
  const RunForecast& largest_run = forecast.get_truncation(1).largest_run;
  EXPECT_THAT((largest_run.table_bytes + largest_run.operator_bytes) / peak_bytes, AllOf(Gt(0.7), Lt(1.7)));
}

TEST(JobForecasterTest, ThePilotResultIsCharged) {
  constexpr uint64_t kStateCount = 2000;
  constexpr uint64_t kLimitBytes = 8 << 20;
  const json layer = json::array({{{"pauli", "X1"}, {"parameter", "kick"}}});
  const Job job = make_ring_job(2, {{"circuit", {{"layers", json::array({layer})}, {"repeat", 1000}}},
                                    {"initial_states", std::vector<std::string>(kStateCount, "00")},
                                    {"truncation", {{"cutoff", 1e-3}}}});
  uint64_t max_step_index = 0;
  const auto record_step = [&](const Progress& progress) {
    max_step_index = std::max(max_step_index, progress.step_index);
  };
  MemoryBudget budget(kLimitBytes);
  PilotSeries series(job, {.limits = {1000, HUGE_VAL}, .report_progress = record_step}, budget);
  series.run_pilots([] { return HUGE_VAL; });
  EXPECT_GT(max_step_index, 0U);
  EXPECT_LT(max_step_index * kStateCount * sizeof(double), kLimitBytes);
}

TEST(JobForecasterTest, TheRegisterLimitsTheTerms) {
  const JobForecast forecast = forecast_from_pilots(make_ring_job(8, {{"truncation", {{"cutoff", 1e-9}}}}), 3000);
  EXPECT_NEAR(forecast.get_truncation(0).largest_run.peak_stored_term_count, 1 << 16, 1);
}

TEST(JobForecasterTest, ASweepIsForecastFromItsLargestPoint) {
  const json points = {{{"kick", 0}}, {{"kick", 0.7}}, {{"kick", 0.01}}, {{"kick", 0}}};
  const Job job = make_ring_job(20, {{"truncation", {{"cutoff", 1e-3}}}, {"parameters", points}});
  const TruncationForecast forecast = forecast_from_pilots(job, 10'000).get_truncation(0);
  EXPECT_THAT(forecast.largest_run.peak_stored_term_count / measure_peak_term_count(job, 1), AllOf(Gt(0.7), Lt(1.4)));
  EXPECT_NEAR(forecast.mean_thread_seconds / forecast.largest_run.thread_seconds, 0.3, 0.1);
}

TEST(JobForecasterTest, AToleranceStopsAtItsTermLimit) {
  const Job job = make_ring_job(20, {{"accuracy", {{"tolerance", 1e-9}}}});
  const JobForecast forecast = forecast_from_pilots(job, 3000, 50'000);
  EXPECT_TRUE(forecast.has_tolerance);
  EXPECT_NEAR(forecast.get_truncation(0).largest_run.peak_stored_term_count, 50'000, 1);
}

TEST(JobForecasterTest, CancelledPilotsGiveNoForecast) {
  MemoryBudget budget;
  const Job job = make_ring_job(20, {{"truncation", {{"cutoff", 1e-9}}}});
  EXPECT_THAT(forecast_job(job, 1, budget, true).truncations, testing::IsEmpty());
}

// Bug 1147.
TEST(JobForecasterTest, SmallObservablesDoNotGetTheForecastOfALargeOne) {
  json observables = {{{"name", "large"}, {"terms", {{{"pauli", "Z1"}, {"coefficient", 1}}}}}};
  for (int index = 0; index < 50; ++index)
    observables.push_back(
        {{"name", fmt::format("small{}", index)}, {"terms", {{{"pauli", "Z20"}, {"coefficient", 1}}}}});
  const Job job = make_ring_job(20, {{"qubits", 21},
                                     {"initial_states", {std::string(21, '0')}},
                                     {"observable", nullptr},
                                     {"observables", observables},
                                     {"truncation", {{"cutoff", {3e-3, 1e-3}}}}});
  const JobForecast forecast = forecast_from_pilots(job, 10'000);
  for (uint32_t run_index = 0; run_index < count_runs(job); ++run_index) {
    const double ratio = forecast.get_run(run_index).peak_stored_term_count /
                         forecast.get_truncation(run_index).largest_run.peak_stored_term_count;
    EXPECT_NEAR(ratio, run_index < 2 ? 1 : 0, 0.01) << run_index;
  }
}

}  // namespace
}  // namespace paulimesh
