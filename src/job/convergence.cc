#include "job/convergence.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace paulimesh {

double get_tolerance(const Job& job) {
  if (job.accuracy && job.accuracy->tolerance > 0) return job.accuracy->tolerance;
  return job.convergence_tolerance.value_or(kDefaultConvergenceTolerance);
}

ErrorModel make_error_model(const Job& job, size_t observable, size_t parameter_point) {
  const ObservableSummary& common = job.observables[observable].summary;
  const ObservableSummary& summary = common.points.empty() ? common : common.points[parameter_point];
  return {.identity_coefficient = summary.identity_coefficient,
          .l1_norm = summary.l1_norm,
          .has_weight_limit = job.truncations[0].limits.has_limit(),
          .arithmetic_version = job.arithmetic_version};
}

CutoffGroup::CutoffGroup(const Job& job, size_t observable, std::vector<size_t> point_indices,
                         std::vector<std::shared_ptr<const RunOutcome>> runs)
    : job_(&job),
      point_indices_(std::move(point_indices)),
      runs_(std::move(runs)),
      sorted_truncations_(runs_.size()),
      model_(make_error_model(job, observable, get_run_selection(job, point_indices_[0]).parameter_point)) {
  std::iota(sorted_truncations_.begin(), sorted_truncations_.end(), 0);
  std::ranges::sort(sorted_truncations_, {}, [&](size_t index) {
    return std::pair(get_effective_cutoff(job.truncations[index]), job.truncations[index].cutoff);
  });
  for (const size_t index : sorted_truncations_) {
    sorted_runs_.push_back({get_effective_cutoff(job.truncations[index]), &runs_[index]->result});
  }
}

ErrorEstimates CutoffGroup::estimate_errors(size_t truncation) const {
  return estimate_run_errors(sorted_runs_,
                             std::ranges::find(sorted_truncations_, truncation) - sorted_truncations_.begin(), model_);
}

void CutoffGroup::write_convergence_tables(JsonWriter& writer) const {
  const double tolerance = get_tolerance(*job_);
  size_t repetition_count = SIZE_MAX;
  for (const auto& run : runs_) repetition_count = std::min(repetition_count, run->result.steps.size());
  std::vector<double> cutoffs(runs_.size());
  std::ranges::transform(job_->truncations, cutoffs.begin(), &Truncation::cutoff);
  const ErrorEstimates finest = paulimesh::estimate_errors(sorted_runs_, model_);

  std::vector<double> values(runs_.size());
  std::vector<double> retained_fractions(runs_.size());
  for (size_t state = 0; state < job_->initial_states.size(); ++state) {
    const auto load_spread = [&](size_t repetition) {
      for (size_t index = 0; index < runs_.size(); ++index) {
        values[index] = runs_[index]->result.values.at(state).at(repetition);
        retained_fractions[index] = compute_retained_fraction(runs_[index]->result.steps[repetition]);
      }
      return std::ranges::max(values) - std::ranges::min(values);
    };
    // Equal values alone are no agreement: all cutoffs may have kept the same terms, or lost them to a weight limit.
    const auto is_accurate = [&](size_t repetition) {
      const RunResult& result = *sorted_runs_[0].result;
      const double distance = std::abs(result.values[state][repetition] - finest.estimates[state][repetition]);
      return distance + finest.errors[state][repetition] <= tolerance || result.steps[repetition].truncated_l1 == 0;
    };
    size_t agreeing_count = 0;
    while (agreeing_count < repetition_count && load_spread(agreeing_count) <= tolerance &&
           is_accurate(agreeing_count)) {
      ++agreeing_count;
    }
    writer.open_container({}, '{');
    writer.write_value("points", point_indices_);
    writer.write_value("initial_state", state);
    writer.write_value("cutoffs", cutoffs);
    writer.write_value("tolerance", tolerance);
    writer.write_value("last_agreeing_step", agreeing_count);
    writer.write_value("note", "Agreement between cutoffs is evidence of convergence, not proof.");
    writer.open_container("steps", '[');
    for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
      const double spread = load_spread(repetition);
      writer.write_value({}, {{"values", values}, {"spread", spread}, {"retained_fractions", retained_fractions}});
    }
    writer.close_container(']');
    writer.close_container('}');
  }
}

}  // namespace paulimesh
