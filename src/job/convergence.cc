#include "job/convergence.h"

#include <algorithm>
#include <map>

#include "job/job_result.h"

namespace paulimesh {
namespace {

using Json = nlohmann::ordered_json;

// `point_indices` selects the runs that differ only in their cutoff.
Json build_table(const Job& job, std::span<const RunResult* const> results, const std::vector<size_t>& point_indices,
                 size_t state) {
  const double tolerance = job.convergence_tolerance.value_or(kDefaultConvergenceTolerance);
  size_t repetition_count = SIZE_MAX;
  for (const size_t point : point_indices) repetition_count = std::min(repetition_count, results[point]->steps.size());

  Json steps = Json::array();
  size_t last_agreeing_step = 0;
  for (size_t repetition = 0; repetition < repetition_count; ++repetition) {
    std::vector<double> values;
    std::vector<double> retained_fractions;
    for (const size_t point : point_indices) {
      values.push_back(results[point]->values.at(state).at(repetition));
      retained_fractions.push_back(compute_retained_fraction(results[point]->steps[repetition]));
    }
    const double spread = std::ranges::max(values) - std::ranges::min(values);
    if (last_agreeing_step == repetition && spread <= tolerance) ++last_agreeing_step;
    steps.push_back({{"values", values}, {"spread", spread}, {"retained_fractions", retained_fractions}});
  }
  std::vector<double> cutoffs(job.truncations.size());
  std::ranges::transform(job.truncations, cutoffs.begin(), &Truncation::cutoff);
  return {{"points", point_indices},
          {"initial_state", state},
          {"cutoffs", cutoffs},
          {"tolerance", tolerance},
          {"last_agreeing_step", last_agreeing_step},
          {"note", "Agreement between cutoffs is evidence of convergence, not proof."},
          {"steps", std::move(steps)}};
}

}  // namespace

Json build_convergence_tables(const Job& job, std::span<const RunResult* const> results) {
  const std::vector<RunSelection> selections = list_runs(job);
  std::map<std::pair<size_t, size_t>, std::vector<size_t>> groups;
  for (size_t index = 0; index < selections.size(); ++index) {
    groups[{selections[index].observable, selections[index].parameter_point}].push_back(index);
  }
  Json tables = Json::array();
  for (const auto& [key, point_indices] : groups) {
    for (size_t state = 0; state < job.initial_states.size(); ++state) {
      tables.push_back(build_table(job, results, point_indices, state));
    }
  }
  return tables;
}

}  // namespace paulimesh
