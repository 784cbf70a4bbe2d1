#include "job/point_expansion.h"

#include <algorithm>
#include <limits>

#include "circuit/model/correlator.h"

namespace paulimesh {
namespace {

using OutputRows = std::vector<std::vector<double>>;

// Returns the rows of one output, which are empty if `rows` is.
OutputRows select_output_rows(const OutputRows& rows, size_t output, size_t state_count) {
  if (rows.size() < (output + 1) * state_count) return OutputRows(state_count);
  const auto begin = rows.begin() + static_cast<ptrdiff_t>(output * state_count);
  return {begin, begin + static_cast<ptrdiff_t>(state_count)};
}

RunResult select_output(const Job& job, const RunResult& result, size_t output) {
  const auto select_rows = [&](const OutputRows& rows) {
    return select_output_rows(rows, output, job.initial_states.size());
  };
  const CorrelatorValues& correlator = result.correlator;
  RunResult view;
  view.values = select_rows(correlator.values);
  view.steps = result.steps;
  view.steps.resize(view.values[0].size());
  view.operator_digest = result.operator_digest;
  view.error_scales = result.error_scales;
  view.norm_scale = result.norm_scale;
  view.correlator = {view.values,
                     correlator.imaginary_values.empty() ? OutputRows() : select_rows(correlator.imaginary_values),
                     correlator.source_norm, correlator.probe_norm, correlator.state_purities};
  if (!job.accuracy) return view;
  Refinement& refinement = view.refinement;
  refinement.cutoff = result.refinement.cutoff;
  refinement.error_estimates.estimates = select_rows(result.refinement.error_estimates.estimates);
  refinement.error_estimates.errors = select_rows(result.refinement.error_estimates.errors);
  refinement.stop_reason = result.refinement.stop_reason;
  return view;
}

std::vector<double> list_initial_parts(const CorrelatorOutput& output, bool is_imaginary) {
  std::vector<double> parts(output.initial_values.size());
  std::ranges::transform(output.initial_values, parts.begin(), [&](std::complex<double> value) {
    return (is_imaginary ? value.imag() : value.real()) + 0.0;
  });
  return parts;
}

}  // namespace

PointExpansion::PointExpansion(const Job& original_job, RunLoader load_run)
    : sites_(original_job, std::move(load_run)), chains_(sites_), job_(chains_.get_job()) {
  const Job& job = job_;
  if (std::ranges::count(job.observables, nullptr, &Observable::correlator) == std::ssize(job.observables)) return;
  expanded_job_ = std::make_unique<Job>(job);
  expanded_job_->circuit.layers = decltype(job.circuit.layers)();
  expanded_job_->observables.clear();
  for (size_t index = 0; index < job.observables.size(); ++index) {
    const Observable& observable = job.observables[index];
    for (size_t output = 0; output < count_outputs(observable); ++output) {
      origins_.push_back({index, output});
      expanded_job_->observables.push_back(
          {format_output_name(observable, output), {}, observable.cutoff_scale, observable.summary});
      std::vector<double>& initial_values = expanded_job_->observables.back().summary.initial_values;
      if (observable.correlator && !initial_values.empty())
        initial_values = list_initial_parts(observable.correlator->outputs[output], false);
    }
  }
}

PointExpansion::Origin PointExpansion::get_origin(size_t run_index) const {
  const size_t observable = get_run_selection(get_job(), run_index).observable;
  return expanded_job_ ? origins_[observable] : Origin{observable};
}

size_t PointExpansion::find_original_run(size_t run_index) const {
  RunSelection selection = get_run_selection(get_job(), run_index);
  selection.observable = get_origin(run_index).observable;
  return get_point_index(job_, selection) + (selection.halves_time_step ? count_points(job_) : 0);
}

std::shared_ptr<const RunOutcome> PointExpansion::load_original_run(size_t run_index) const {
  const size_t original_index = find_original_run(run_index);
  const size_t observable = get_origin(run_index).observable;
  if (std::exchange(cached_observable_, observable) != observable) cached_runs_.clear();
  if (const auto entry = cached_runs_.find(original_index); entry != cached_runs_.end()) return entry->second;
  std::shared_ptr<const RunOutcome> run = chains_.load_outcome(original_index);
  if (count_outputs(job_.observables[observable]) > 1) cached_runs_[original_index] = run;
  return run;
}

std::shared_ptr<const RunOutcome> PointExpansion::load_outcome(size_t run_index) const {
  std::shared_ptr<const RunOutcome> run = load_original_run(run_index);
  const auto [observable, output] = get_origin(run_index);
  if (!job_.observables[observable].correlator) return run;
  const auto view = std::make_shared<RunOutcome>(RunOutcome{
      select_output(job_, run->result, output), output == 0 ? run->statistics : RunStatistics(), run->error});
  if (!run->state_errors.empty())
    view->state_errors = select_output_rows(run->state_errors, output, job_.initial_states.size());
  update_point_stop_reason(job_, run_index >= count_points(get_job()), view->result);
  return view;
}

void PointExpansion::write_sum_rule(size_t point_index, JsonWriter& writer, const SeriesWriter& write_series) const {
  const auto [observable, output] = get_origin(point_index);
  const Correlator& correlator = *job_.observables[observable].correlator;
  const std::shared_ptr<const RunOutcome> run = load_original_run(point_index);
  const OutputRows& values = run->result.correlator.values;
  const size_t state_count = job_.initial_states.size();
  OutputRows sums(state_count);
  OutputRows expected_sums(state_count);
  const size_t first_output = output - output % correlator.probe_count;
  for (size_t state = 0; state < std::min(state_count, values.size()); ++state) {
    const std::optional<SumRule>& rule = correlator.sum_rules[state];
    for (size_t repetition = 0; repetition < values[state].size(); ++repetition) {
      double& sum = sums[state].emplace_back();
      for (size_t index = first_output; index < first_output + correlator.probe_count; ++index)
        sum += values[index * state_count + state][repetition];
      expected_sums[state].push_back(rule ? rule->constant + rule->source_factor * run->result.values[state][repetition]
                                          : std::numeric_limits<double>::quiet_NaN());
    }
  }
  writer.open_container("sum_rule", '{');
  write_series("values", sums);
  write_series("expected_values", expected_sums);
  writer.close_container('}');
}

void PointExpansion::write_correlator_fields(size_t point_index, JsonWriter& writer,
                                             const SeriesWriter& write_series) const {
  const auto [observable, output_index] = get_origin(point_index);
  const Correlator* correlator = job_.observables[observable].correlator.get();
  if (correlator == nullptr) return;
  const CorrelatorOutput& output = correlator->outputs[output_index];
  writer.write_value("correlator", {{"quantity", correlator->quantity},
                                    {"source", output.source_sites},
                                    {"probe", output.probe_sites},
                                    {"connected", correlator->is_connected}});
  writer.write_value("initial_values", list_initial_parts(output, false));
  if (correlator->kind == CorrelatorKind::kEqualTime) {
    writer.write_value("evaluation", "factors");
  } else {
    const std::shared_ptr<const RunOutcome> run = load_outcome(point_index);
    OutputRows imaginary_values = run->result.correlator.imaginary_values;
    // The values of an OTOC are real in the states that it supports.
    for (size_t state = imaginary_values.size(); state < job_.initial_states.size(); ++state)
      imaginary_values.emplace_back(run->result.values[state].size());
    write_series("imaginary_values", imaginary_values);
    writer.write_value("imaginary_initial_values", list_initial_parts(output, true));
  }
  if (!correlator->sum_rules.empty()) write_sum_rule(point_index, writer, write_series);
}

}  // namespace paulimesh
