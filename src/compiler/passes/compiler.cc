#include "compiler/compiler.h"

#include <algorithm>

#include "circuit/model/point_circuit.h"
#include "circuit/model/run_settings.h"
#include "compiler/passes/path_selection.h"
#include "compiler/passes/repetition_compiler.h"
#include "compiler/passes/repetition_plan.h"
#include "compiler/symmetry/symmetry_finder.h"

namespace paulimesh {

Program compile_program(const Job& job, const RunSelection& selection) {
  if (selection.halves_time_step) {
    return compile_program(halve_time_step(job),
                           {selection.observable, selection.truncation, selection.parameter_point});
  }
  if (!job.point_layer_counts.empty()) {
    return compile_program(select_point_circuit(job, selection.parameter_point), selection);
  }
  Program program;
  program.initial_states = job.initial_states;
  program.prepared_states = job.prepared_states;
  program.truncation = scale_truncation(job, selection.observable, selection.truncation);
  program.accuracy = job.accuracy;
  program.parameter_count = static_cast<uint32_t>(job.parameter_names.size());
  program.gradient = job.gradient;
  program.computes_corrections = job.computes_corrections;
  program.is_extendable = job.checkpoint.keep_operator;
  program.arithmetic_version = job.arithmetic_version;

  const std::vector<ObservableTerm>& terms = job.observables.at(selection.observable).terms;
  std::vector<BlockString> strings;
  strings.reserve(terms.size());
  std::vector<double> coefficients;
  for (const ObservableTerm& term : terms) {
    if (term.pauli.empty()) {
      program.identity_coefficient = term.coefficient;
    } else if (term.coefficient != 0) {
      strings.emplace_back(term.pauli);
      coefficients.push_back(term.coefficient);
    }
  }

  const WeightLimits& limits = program.truncation.limits;
  const RepetitionPlan plan =
      plan_repetition({job.circuit, job.qubit_count, job.parameter_points.at(selection.parameter_point), strings,
                       limits.has_limit(), job.arithmetic_version});
  program.observable.reserve(strings.size());
  for (size_t index = 0; index < strings.size(); ++index) {
    SignedModeList encoded = plan.preferred_encoding.encode_pauli(strings[index]);
    program.observable.push_back({std::move(encoded.modes), encoded.sign * coefficients[index]});
  }

  const bool observable_exceeds_limit =
      limits.has_limit() &&
      std::ranges::any_of(strings, [&](const BlockString& pauli) { return exceeds_weight_limit(pauli, limits); });
  RepetitionCompiler compiler(plan, {job.gradient, limits.has_limit(), observable_exceeds_limit});
  program.initial_basis = compiler.get_initial_basis();
  const uint64_t period_count = plan.period ? plan.period->repeat : 1;
  const auto append_repetition = [&] {
    for (uint64_t period = 1; period <= period_count; ++period) {
      const uint64_t first_layer = program.steps.empty() ? 0 : program.steps.back().end_layer;
      for (const GrowthStep& step : compiler.compile_next_repetition()) {
        program.steps.emplace_back(step).end_layer += first_layer;
      }
      program.steps.back().ends_repetition = period == period_count;
    }
  };
  for (uint64_t repetition = 0; repetition < job.circuit.repeat; ++repetition) append_repetition();
  const size_t step_count = program.steps.size();
  while (job.use_symmetry && needs_further_repetition(program)) append_repetition();
  choose_round_path(program, job.use_symmetry, step_count);
  return program;
}

}  // namespace paulimesh
