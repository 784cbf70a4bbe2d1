#include "job/job_result.h"

#include <algorithm>

#include "job/convergence.h"

namespace paulimesh {
namespace {

using Json = nlohmann::ordered_json;

// Appends to the underlying vector, since ordered_json's keyed insertion is linear in the parameter count.
Json build_parameter_object(const std::vector<std::string>& names, const std::vector<double>& values) {
  Json::object_t object;
  object.reserve(names.size());
  for (size_t index = 0; index < names.size(); ++index) object.emplace_back(names[index], values.at(index));
  return object;
}

Json build_point(const Job& job, const RunSelection& selection, const RunOutcome& run) {
  const RunResult& result = run.result;
  Json point = Json::object();
  point["observable"] = job.observables[selection.observable].name;
  point["cutoff"] = job.truncations[selection.truncation].cutoff;
  point["parameters"] = build_parameter_object(job.parameter_names, job.parameter_points[selection.parameter_point]);
  point["finished"] = !run.error && !result.operator_digest.empty();
  point["values"] = result.values.empty() ? std::vector<std::vector<double>>(job.initial_states.size()) : result.values;
  if (job.gradient) {
    Json& gradients = point["gradients"] = Json::array();
    for (const auto& gradient : result.gradients) {
      gradients.push_back(build_parameter_object(job.parameter_names, gradient));
    }
  }
  Json& steps = point["steps"] = Json::array();
  for (const StepRecord& step : result.steps) {
    steps.push_back({{"layer", step.layer},
                     {"term_count", step.term_count},
                     {"retained_fraction", compute_retained_fraction(step)},
                     {"retained_norm_squared", step.retained_norm_squared},
                     {"truncated_norm_squared", step.truncated_norm_squared},
                     {"truncated_l1", step.truncated_l1},
                     {"damped_norm_squared", step.damped_norm_squared}});
  }
  point["operator_digest"] = result.operator_digest.empty() ? Json() : Json(result.operator_digest);
  return point;
}

Json build_error(const CapacityError& error, size_t point_index) {
  return {{"code", "capacity_exceeded"},    {"kind", nlohmann::json(error.kind).get<std::string>()},
          {"message", error.message},       {"point", point_index},
          {"layer", error.layer},           {"partition", error.partition},
          {"term_count", error.term_count}, {"required_count", error.required_count},
          {"capacity", error.capacity}};
}

void add_statistics(RunStatistics& total, const RunStatistics& run) {
  if (run.peak_term_count > total.peak_term_count) {
    total.peak_term_count = run.peak_term_count;
    total.max_worker_imbalance = run.max_worker_imbalance;
    total.derivative_term_count = run.derivative_term_count;
    total.symmetry_group_order = run.symmetry_group_order;
  }
  // Results that were stored before symmetries were used lack the stored count.
  total.peak_stored_term_count = std::max(
      total.peak_stored_term_count, run.peak_stored_term_count > 0 ? run.peak_stored_term_count : run.peak_term_count);
  total.peak_memory_bytes = std::max(total.peak_memory_bytes, run.peak_memory_bytes);
  total.branch_count += run.branch_count;
  total.remote_branch_count += run.remote_branch_count;
  total.wire_bytes += run.wire_bytes;
  total.exchange_count += run.exchange_count;
  total.rebalanced_term_count += run.rebalanced_term_count;
  total.swept_term_count += run.swept_term_count;
}

}  // namespace

std::vector<RunSelection> list_runs(const Job& job) {
  std::vector<RunSelection> runs;
  for (size_t observable = 0; observable < job.observables.size(); ++observable) {
    for (size_t truncation = 0; truncation < job.truncations.size(); ++truncation) {
      for (size_t point = 0; point < job.parameter_points.size(); ++point) {
        runs.push_back({observable, truncation, point});
      }
    }
  }
  return runs;
}

double compute_retained_fraction(const StepRecord& step) {
  const double initial_norm = step.retained_norm_squared + step.truncated_norm_squared + step.damped_norm_squared;
  return initial_norm > 0 ? 1 - step.truncated_norm_squared / initial_norm : 1;
}

Json build_result_document(const Job& job, const JobOutcome& outcome) {
  const std::vector<RunSelection> selections = list_runs(job);
  const RunOutcome unstarted_run;
  std::vector<const RunResult*> results;
  Json points = Json::array();
  Json error;
  RunStatistics total;
  for (size_t index = 0; index < selections.size(); ++index) {
    const RunOutcome& run = index < outcome.runs.size() && outcome.runs[index] ? *outcome.runs[index] : unstarted_run;
    points.push_back(build_point(job, selections[index], run));
    results.push_back(&run.result);
    add_statistics(total, run.statistics);
    if (run.error && error.is_null()) error = build_error(*run.error, index);
  }
  Json statistics = {{"seconds", outcome.seconds}, {"recovery_count", outcome.recovery_count}};
  statistics.update(Json(nlohmann::json(total)));

  Json::object_t document;
  document.reserve(8);  // Growing an ordered object copies its values.
  document["format_version"] = kResultFormatVersion;
  document["name"] = job.name;
  document["state"] = outcome.state;
  if (job.time_step) document["time_step"] = *job.time_step;
  if (!error.is_null()) document["error"] = std::move(error);
  document["points"] = std::move(points);
  if (job.truncations.size() > 1) document["convergence"] = build_convergence_tables(job, results);
  document["statistics"] = std::move(statistics);
  return document;
}

}  // namespace paulimesh
