#include "job/chain_averaging.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "circuit/model/correlator.h"

namespace paulimesh {
namespace {

using ChainRows = std::vector<std::vector<double>>;

// Student's t distribution with 7 degrees of freedom exceeds this with a probability of 0.3%.
constexpr double kStandardErrorFactor = 4.5;
static_assert(kThermalChainCount == 8);

template <typename Value>
std::vector<Value> average_chain_values(const std::vector<Value>& values) {
  std::vector<Value> means(values.size() / kThermalChainCount);
  for (size_t index = 0; index < values.size(); ++index)
    means.at(index / kThermalChainCount) += values[index] / double{kThermalChainCount};
  return means;
}

// Returns `reduce` of the chains' elements, for each state and for the repetitions that all its chains have.
template <typename Function>
ChainRows reduce_chain_rows(const ChainRows& rows, const Function& reduce) {
  ChainRows output(rows.size() / kThermalChainCount);
  std::vector<double> values(kThermalChainCount);
  for (size_t state = 0; state < output.size(); ++state) {
    const auto chains = std::span(rows).subspan(state * kThermalChainCount, kThermalChainCount);
    const size_t length = std::ranges::min_element(chains, {}, &std::vector<double>::size)->size();
    for (size_t repetition = 0; repetition < length; ++repetition) {
      std::ranges::transform(chains, values.begin(), [&](const std::vector<double>& row) { return row[repetition]; });
      output[state].push_back(reduce(values));
    }
  }
  return output;
}

double compute_chain_mean(const std::vector<double>& values) { return average_chain_values(values)[0]; }

double compute_variance_of_mean(const std::vector<double>& values) {
  const double mean = compute_chain_mean(values);
  double sum = 0;
  for (const double value : values) sum += (value - mean) * (value - mean);
  return sum / (kThermalChainCount * (kThermalChainCount - 1));
}

ChainRows compute_state_errors(const Job& job, const Observable& observable, const RunResult& result) {
  const ChainRows& values = job.accuracy            ? result.refinement.error_estimates.estimates
                            : observable.correlator ? result.correlator.values
                                                    : result.values;
  ChainRows errors = reduce_chain_rows(values, compute_variance_of_mean);
  const ChainRows imaginary_variances = reduce_chain_rows(result.correlator.imaginary_values, compute_variance_of_mean);
  const ObservableSummary& summary = observable.summary;
  const double l1_norm = observable.correlator ? (summary.l1_norm + std::abs(summary.identity_coefficient)) *
                                                     observable.correlator->probe_norm
                                               : summary.l1_norm;
  for (size_t row = 0; row < errors.size(); ++row) {
    const double bias = l1_norm * job.thermal_states[row % job.thermal_states.size()].systematic_error;
    for (size_t repetition = 0; repetition < errors[row].size(); ++repetition) {
      double& error = errors[row][repetition];
      if (row < imaginary_variances.size() && repetition < imaginary_variances[row].size())
        error += imaginary_variances[row][repetition];
      error = kStandardErrorFactor * std::sqrt(error) + bias;
    }
  }
  return errors;
}

std::shared_ptr<const Correlator> average_correlator_chains(Correlator correlator, size_t state_count) {
  for (CorrelatorOutput& output : correlator.outputs) {
    output.initial_values = average_chain_values(output.initial_values);
    output.probe_means = average_chain_values(output.probe_means);
  }
  // A grand-canonical state has no definite charge.
  if (!correlator.sum_rules.empty()) correlator.sum_rules.assign(state_count, std::nullopt);
  return std::make_shared<const Correlator>(std::move(correlator));
}

}  // namespace

ChainAveraging::ChainAveraging(const SiteExpansion& sites) : sites_(sites) {
  const size_t state_count = sites.get_job().thermal_states.size();
  if (state_count == 0) return;
  averaged_job_ = std::make_unique<Job>(sites.get_job());
  averaged_job_->circuit.layers = decltype(Circuit::layers)();
  averaged_job_->initial_states.resize(state_count);
  averaged_job_->prepared_states.clear();
  for (Observable& observable : averaged_job_->observables) {
    if (observable.correlator) observable.correlator = average_correlator_chains(*observable.correlator, state_count);
  }
}

std::shared_ptr<const RunOutcome> ChainAveraging::load_outcome(size_t run_index) const {
  std::shared_ptr<const RunOutcome> chains = sites_.load_outcome(run_index);
  if (!averaged_job_) return chains;
  const Job& job = *averaged_job_;
  const auto run = std::make_shared<RunOutcome>(*chains);
  RunResult& result = run->result;
  run->state_errors = compute_state_errors(job, job.observables[get_run_selection(job, run_index).observable], result);
  ErrorEstimates& estimates = result.refinement.error_estimates;
  for (ChainRows* rows : {&result.values, &result.corrections, &estimates.estimates, &estimates.errors,
                          &result.correlator.values, &result.correlator.imaginary_values})
    *rows = reduce_chain_rows(*rows, compute_chain_mean);
  result.correlator.state_purities = average_chain_values(result.correlator.state_purities);
  result.loss_scales.clear();
  if (!job.accuracy) return run;
  add_state_errors(run->state_errors, estimates);
  if (result.refinement.stop_reason == "tolerance") result.refinement.stop_reason = kSamplesStopReason;
  update_point_stop_reason(job, run_index >= count_points(job), result);
  return run;
}

void add_state_errors(const ChainRows& state_errors, ErrorEstimates& estimates) {
  for (size_t row = 0; row < std::min(state_errors.size(), estimates.errors.size()); ++row) {
    std::vector<double>& errors = estimates.errors[row];
    for (size_t repetition = 0; repetition < std::min(errors.size(), state_errors[row].size()); ++repetition)
      errors[repetition] += state_errors[row][repetition];
  }
}

}  // namespace paulimesh
