#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <utility>
#include <vector>

#include <nlohmann/json.hpp>

namespace paulimesh {

// The predicted cost of one run.
struct RunForecast {
  double thread_seconds = 0;  // On one thread of a machine with speed 1 (machine_speed.h).
  double peak_stored_term_count = 0;
  double operator_bytes = 0;  // The required memory at the peak that workers divide among them.
  double table_bytes = 0;     // The required memory that each worker holds whole: the program and its tables.
  uint64_t step_count = 0;
  uint64_t layer_count = 0;
  // For the cost of spreading the run.
  bool has_orbits = false;
  bool has_gradient = false;
  // After 0 steps, `step_count` steps and evenly spaced counts between them: the elapsed fraction of `thread_seconds`,
  // and the peak of the stored terms so far over `peak_stored_term_count`.
  std::vector<double> time_fractions{};
  std::vector<double> term_fractions{};
  double seconds_per_work = 1;  // Converts the work of work.h to the unit of `thread_seconds`.
  bool has_term_budget = false;
  double replicated_thread_seconds = 0;  // The part of `thread_seconds` that each worker computes whole.
  bool has_layer_rule = false;           // The run may switch to it.

  bool operator==(const RunForecast&) const = default;
};

// Sums over consecutive steps.
struct StepTimes {
  uint64_t step_count = 0;
  double thread_seconds = 0;  // As predicted, in the unit of RunForecast::thread_seconds.
  double wall_seconds = 0;
  double busy_seconds = 0;  // The mean of the members.
};

// What a member predicts of a run under term budgets. Times are in the unit of RunForecast::thread_seconds.
struct BudgetProgress {
  double term_count = 0;       // Of the next step, with the selected terms whose value is still 0.
  double peak_term_count = 0;  // The same for the last level that is expected.
  double completed_thread_seconds = 0;
  double next_step_thread_seconds = 0;
  double replicated_thread_seconds = 0;  // Of the remaining steps; as in RunForecast.
  // The latest steps with the present members and threads, up to one cycle. Single steps say little about the speed.
  StepTimes recent_steps{};
};

// `fractions` are evenly spaced over the positions from 0 to 1.
inline double interpolate_fraction(const std::vector<double>& fractions, double position) {
  const double scaled_position = std::min(position, 1.0) * static_cast<double>(fractions.size() - 1);
  const size_t index = std::min(static_cast<size_t>(scaled_position), fractions.size() - 2);
  return std::lerp(fractions[index], fractions[index + 1], scaled_position - static_cast<double>(index));
}

// The runs of a job with one of its truncations.
struct TruncationForecast {
  RunForecast largest_run;         // Of the sampled observables and parameter points.
  double mean_thread_seconds = 0;  // Over them.
  RunForecast small_run{};         // The largest of JobForecast::small_ranges.
};

struct JobForecast {
  std::vector<TruncationForecast> truncations{};  // As in Job::truncations. Empty if the pilots permit no forecast.
  uint32_t point_count = 1;
  // The job chooses its cutoff as it runs, and the forecast is that of the term limit or of a predicted cutoff.
  bool has_tolerance = false;
  uint32_t observable_count = 1;
  // The runs that are far smaller than the largest, as half-open ranges of observable x `point_count` + point.
  std::vector<std::pair<uint32_t, uint32_t>> small_ranges{};

  // `run_index` is an index into list_runs. Requires a forecast.
  [[nodiscard]] const TruncationForecast& get_truncation(uint32_t run_index) const {
    return truncations[run_index / point_count % truncations.size()];
  }
  [[nodiscard]] const RunForecast& get_run(uint32_t run_index) const {
    const size_t observable_index = run_index / point_count / truncations.size() % observable_count;
    const size_t index = observable_index * point_count + run_index % point_count;
    const auto contains_run = [&](const auto& range) { return range.first <= index && index < range.second; };
    const TruncationForecast& truncation = get_truncation(run_index);
    return std::ranges::any_of(small_ranges, contains_run) ? truncation.small_run : truncation.largest_run;
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunForecast, thread_seconds, peak_stored_term_count, operator_bytes,
                                                table_bytes, step_count, layer_count, has_orbits, has_gradient,
                                                time_fractions, term_fractions, seconds_per_work, has_term_budget,
                                                replicated_thread_seconds, has_layer_rule)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StepTimes, step_count, thread_seconds, wall_seconds, busy_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(BudgetProgress, term_count, peak_term_count, completed_thread_seconds,
                                                next_step_thread_seconds, replicated_thread_seconds, recent_steps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TruncationForecast, largest_run, mean_thread_seconds, small_run)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(JobForecast, truncations, point_count, has_tolerance, observable_count,
                                                small_ranges)

}  // namespace paulimesh
