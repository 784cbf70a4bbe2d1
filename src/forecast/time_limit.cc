#include "forecast/time_limit.h"

#include <algorithm>
#include <cmath>

#include "circuit/sites/site_class.h"
#include "forecast/budget_cost.h"
#include "job/job_result.h"

namespace paulimesh {
namespace {

// For each term of the limit, over all levels of a series of budgets, which costs more than one of cutoffs.
constexpr double kSeriesTermLayerSeconds = 2.2e-7;
constexpr double kSeriesTermBytes = 300;
constexpr double kMinRepetitionLayerCount = 5;
constexpr double kMinSeriesTermCount = 100;
constexpr double kMaxSeriesStateCount = 4;
constexpr double kTermLimitReduction = 0.98;

// Returns the mean over the runs.
double get_mean_state_count(const Job& job) {
  double state_count = 0;
  for (const Observable& observable : job.observables)
    state_count += static_cast<double>(count_evaluated_states(job, observable));
  return state_count / static_cast<double>(job.observables.size());
}

uint64_t clamp_term_limit(double term_count, const Job& job, double thread_count, double memory_bytes,
                          double worker_count) {
  const double concurrent_run_count = std::min(static_cast<double>(count_runs(job)), thread_count);
  const double reference_count = std::min(get_mean_state_count(job), kMaxSeriesStateCount);
  const auto fits_memory = [&](double count) {
    const double table_bytes = predict_budget_table_bytes(reference_count, static_cast<uint64_t>(count));
    return concurrent_run_count * count * kSeriesTermBytes + worker_count * table_bytes <= memory_bytes;
  };
  auto max_count = static_cast<double>(job.accuracy.value().max_term_count);
  while (max_count > kMinSeriesTermCount && !fits_memory(max_count)) max_count *= kTermLimitReduction;
  return static_cast<uint64_t>(std::min(std::max(term_count, kMinSeriesTermCount), max_count));
}

}  // namespace

uint64_t convert_time_limit(const Job& job, const CircuitProfile& circuit, double thread_count, double memory_bytes,
                            double worker_count) {
  const AccuracyTarget& target = job.accuracy.value();
  // A half-step run has twice the layers. A gradient has a backward pass for each state, or with noise a forward pass
  // for each parameter.
  const double state_count = get_mean_state_count(job);
  const double derivative_pass_count =
      circuit.has_noise ? static_cast<double>(job.parameter_names.size()) : state_count;
  const double pass_count =
      static_cast<double>(count_points(job)) * (target.estimates_trotter_error ? 3 : 1) *
      (job.gradient ? 1 + derivative_pass_count : (1 + std::min(state_count, kMaxSeriesStateCount)) / 2);
  const double layer_count = static_cast<double>(job.circuit.repeat) *
                             std::max(static_cast<double>(circuit.layer_count), kMinRepetitionLayerCount);
  // A run on several workers is about the root of their number times as fast as on one.
  const double spread_factor = std::sqrt(std::max(worker_count / static_cast<double>(count_runs(job)), 1.0));
  const double term_count =
      target.max_seconds.value() * thread_count / (spread_factor * pass_count * layer_count * kSeriesTermLayerSeconds);
  return clamp_term_limit(term_count, job, thread_count, memory_bytes, worker_count);
}

}  // namespace paulimesh
