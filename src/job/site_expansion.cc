#include "job/site_expansion.h"

#include <algorithm>
#include <span>

#include "accuracy/refinement/error_estimate.h"

namespace paulimesh {
namespace {

// A field that is indexed by state is empty if the run does not have it.
template <typename Row>
std::vector<Row> select_state_rows(const std::vector<Row>& rows, std::span<const uint32_t> state_indices) {
  if (rows.empty()) return {};
  std::vector<Row> selected(state_indices.size());
  std::ranges::transform(state_indices, selected.begin(), [&](uint32_t index) { return rows.at(index); });
  return selected;
}

RunResult select_states(const RunResult& result, std::span<const uint32_t> state_indices) {
  const auto select_rows = [&](const auto& rows) { return select_state_rows(rows, state_indices); };
  // The bindings do not compile unless they name every field.
  const auto& [values, gradients, steps, operator_digest, corrections, refinement, error_scales, norm_scale,
               budget_steps, correlator, loss_scales, rule_norm_changes, sampled_values] = result;
  const auto& [cutoff, error_estimates, stop_reason, max_term_count] = refinement;
  const auto& [estimates, errors, gradient_errors] = error_estimates;
  return {select_rows(values),
          select_rows(gradients),
          steps,
          operator_digest,
          select_rows(corrections),
          {cutoff,
           {select_rows(estimates), select_rows(errors), select_rows(gradient_errors)},
           stop_reason,
           max_term_count},
          error_scales,
          norm_scale,
          budget_steps,
          correlator,
          select_rows(loss_scales),
          rule_norm_changes,
          select_rows(sampled_values)};
}

}  // namespace

SiteExpansion::SiteExpansion(const Job& job, RunLoader load_run) : job_(job), load_run_(std::move(load_run)) {
  const size_t observable_count = count_unmerged_observables(job);
  if (observable_count == job.observables.size()) return;
  expanded_job_ = std::make_unique<Job>(job);
  expanded_job_->circuit.layers = decltype(job.circuit.layers)();
  std::vector<Observable>& observables = expanded_job_->observables;
  observables.assign(observable_count, {});
  origins_.resize(observable_count);
  // The observables keep their order, and a class has the position of its first member.
  size_t position = 0;
  for (size_t index = 0; index < job.observables.size(); ++index, ++position) {
    while (origins_[position].member != nullptr) ++position;
    const Observable& observable = job.observables[index];
    origins_[position].observable = index;
    observables[position] = {observable.name, {}, observable.cutoff_scale, observable.summary, observable.correlator};
    if (!observable.site_class) continue;
    for (const SiteClass::Member& member : observable.site_class->members) {
      origins_[member.observable_index] = {index, &member};
      observables[member.observable_index] = {member.name, {}, observable.cutoff_scale, member.summary};
    }
  }
}

size_t SiteExpansion::find_original_run(size_t run_index) const {
  if (!expanded_job_) return run_index;
  RunSelection selection = get_run_selection(*expanded_job_, run_index);
  selection.observable = origins_[selection.observable].observable;
  return get_point_index(job_, selection) + (selection.halves_time_step ? count_points(job_) : 0);
}

std::shared_ptr<const RunOutcome> SiteExpansion::load_outcome(size_t run_index) const {
  const size_t original_index = find_original_run(run_index);
  const auto cached = cached_runs_.find(original_index);
  std::shared_ptr<const RunOutcome> run = cached != cached_runs_.end() ? cached->second : load_run_(original_index);
  if (!run) return std::make_shared<const RunOutcome>();
  const RunSelection selection = get_run_selection(get_job(), run_index);
  const Origin origin = expanded_job_ ? origins_[selection.observable] : Origin();
  if (origin.member == nullptr) return run;
  // The cutoffs of a point are read together, and a point with its half-step run.
  if (cached_runs_.size() > job_.truncations.size() + 1) cached_runs_.clear();
  cached_runs_.try_emplace(original_index, run);
  const bool is_first = origin.member == job_.observables[origin.observable].site_class->members.data();
  const auto view = std::make_shared<RunOutcome>(RunOutcome{select_states(run->result, origin.member->state_indices),
                                                            is_first ? run->statistics : RunStatistics(), run->error});
  update_point_stop_reason(job_, selection.halves_time_step, view->result);
  return view;
}

void update_point_stop_reason(const Job& job, bool halves_time_step, RunResult& result) {
  Refinement& refinement = result.refinement;
  if (!job.accuracy || refinement.stop_reason.empty()) return;
  const double tolerance = job.accuracy->tolerance;
  const auto meets_tolerance = [&](const std::vector<double>& errors) {
    return std::ranges::all_of(errors, [&](double error) { return error <= tolerance; });
  };
  if (count_trusted_repetitions(refinement.error_estimates, tolerance) ==
          job.circuit.repeat * (halves_time_step ? 2 : 1) &&
      std::ranges::all_of(refinement.error_estimates.gradient_errors, meets_tolerance))
    refinement.stop_reason = "tolerance";
}

}  // namespace paulimesh
