#include "job/job_result.h"

#include <algorithm>

#include "job/result_writer.h"

namespace paulimesh {

size_t count_points(const Job& job) {
  return job.observables.size() * job.truncations.size() * job.parameter_points.size();
}

size_t count_runs(const Job& job) {
  return count_points(job) * (job.accuracy && job.accuracy->estimates_trotter_error ? 2 : 1);
}

RunSelection get_run_selection(const Job& job, size_t run_index) {
  const size_t point_index = run_index % count_points(job);
  const size_t parameter_point_count = job.parameter_points.size();
  return {.observable = point_index / parameter_point_count / job.truncations.size(),
          .truncation = point_index / parameter_point_count % job.truncations.size(),
          .parameter_point = point_index % parameter_point_count,
          .halves_time_step = run_index != point_index};
}

size_t get_point_index(const Job& job, const RunSelection& selection) {
  return (selection.observable * job.truncations.size() + selection.truncation) * job.parameter_points.size() +
         selection.parameter_point;
}

std::vector<RunSelection> list_runs(const Job& job) {
  std::vector<RunSelection> runs(count_runs(job));
  for (size_t index = 0; index < runs.size(); ++index) runs[index] = get_run_selection(job, index);
  return runs;
}

double get_effective_cutoff(const Truncation& truncation) {
  return std::max(truncation.cutoff, truncation.branch_cutoff);
}

double compute_retained_fraction(const StepRecord& step) {
  const double initial_norm = step.retained_norm_squared + step.truncated_norm_squared + step.damped_norm_squared;
  return initial_norm > 0 ? 1 - step.truncated_norm_squared / initial_norm : 1;
}

nlohmann::ordered_json build_result_document(const Job& job, const JobOutcome& outcome) {
  const auto load_run = [&](size_t index) -> std::shared_ptr<const RunOutcome> {
    if (index >= outcome.runs.size() || !outcome.runs[index]) return nullptr;
    return {std::shared_ptr<void>(), &*outcome.runs[index]};
  };
  std::string text;
  write_result_document(job, {outcome.state, outcome.seconds, outcome.recovery_count}, load_run,
                        [&](std::string_view piece) { text += piece; });
  return nlohmann::ordered_json::parse(text);
}

}  // namespace paulimesh
