#include "compiler/compiler.h"

#include <algorithm>

#include "circuit/model/correlator.h"
#include "circuit/model/run_settings.h"
#include "circuit/sites/site_class.h"
#include "circuit/states/point_circuit.h"
#include "compiler/passes/path_selection.h"
#include "compiler/passes/repetition_compiler.h"
#include "compiler/passes/repetition_plan.h"
#include "compiler/passes/rotation_length.h"
#include "compiler/symmetry/symmetry_finder.h"

// The stages of the compiler. Jobs with a weight limit skip the first three.
//
// 1. Periods. An unrolled circuit that repeats some gates compiles as if it had `repeat`, so equal steps share their
//    caches.
// 2. Resynthesis. Qiskit's optimization levels 2 and 3 add large rotations that cancel only in exact arithmetic. For a
//    circuit without layers or noise, KAK decompositions recover the original rotations, if those are cheaper. Angles
//    within 2e-11 become equal, and a block changes by at most 2e-10 radians.
// 3. Merging. Within a repetition, rotations with equal generators are added if only commuting gates lie between them.
//    In a circuit with layers none merges across a sweep, and a sweep is omitted if more rotations cancel across it
//    than its step applies.
// 4. Clifford gates change what the modes mean, and leave the stored terms alone. If they scramble the qubits, they are
//    removed within each growth step only, and depth follows the qubits that gates share; the alternative takes
//    quadratic time.
// 5. Basis. The compiler takes the modes with the shortest expected keys: each qubit's two most frequent Pauli letters,
//    or Majorana operators in qubit order or in the order that the hopping terms imply. Other fermion encodings work,
//    with longer keys. If Clifford gates make the generators long, a basis change rewrites every key.
// 6. Angles. For orbit rounds, a round whose angles differ widely, as a molecule's do, becomes several rounds of
//    descending angles.
//
// A sweep follows each repetition and about every fifth round, and never splits a given layer. One or two final rounds
// get no sweep of their own, and sweeps avoid the inside of CNOT ladders. A constant angle within 1e-14 of a quarter
// turn counts as one.
//
// Weight limits are measured on the job's qubits, with the Clifford gates up to the next sweep applied. A rotation
// creates no string over a limit, and the sweep removes any others. A gate of several rotations, such as `ccx`, is
// applied in full first. What a limit removes depends on the order of commuting gates, so values with and without
// symmetry orbits differ at any cutoff.

namespace paulimesh {
namespace {

// Each term of an equal-time correlator has one Z on a tag qubit, which is no part of its factor.
void exempt_tag_qubit(WeightLimits& limits) {
  if (limits.max_weight) *limits.max_weight += 1;
  if (limits.max_majorana_length) *limits.max_majorana_length += 2;
}

}  // namespace

Program compile_program(const Job& job, const RunSelection& selection) {
  if (selection.halves_time_step) {
    return compile_program(halve_time_step(job),
                           {selection.observable, selection.truncation, selection.parameter_point});
  }
  if (!job.point_layer_counts.empty()) {
    return compile_program(select_point_circuit(job, selection.parameter_point), selection);
  }
  Program program;
  const SiteClass* site_class = job.observables.at(selection.observable).site_class.get();
  program.initial_states = site_class != nullptr ? site_class->initial_states : job.initial_states;
  program.prepared_states = site_class != nullptr ? site_class->prepared_states : job.prepared_states;
  program.shifted_states = job.shifted_states;
  program.correlator = job.observables.at(selection.observable).correlator;
  const uint32_t tag_count = program.correlator ? program.correlator->get_tag_count() : 0;
  for (std::string& state : program.initial_states) state.append(tag_count, '0');
  // Prepared states lack the tag qubits. Factors are evaluated in Correlator::product_states.
  if (tag_count > 0) program.prepared_states.clear();
  program.truncation = scale_truncation(job, selection.observable, selection.truncation);
  if (tag_count > 0) exempt_tag_qubit(program.truncation.limits);
  program.accuracy = job.accuracy;
  // The other half of the tolerance is left to the errors of sampled states.
  if (program.accuracy && !job.thermal_states.empty()) program.accuracy->tolerance /= 2;
  program.allows_term_budget = job.arithmetic_version >= 8 && !job.gradient && !job.resources.partition_capacity &&
                               !program.truncation.limits.has_limit() && !program.correlator;
  program.use_symmetry = job.use_symmetry;
  program.parameter_count = static_cast<uint32_t>(job.parameter_names.size());
  program.gradient = job.gradient;
  program.computes_corrections = job.computes_corrections && !program.correlator;
  program.is_extendable = job.checkpoint.keep_operator;
  program.arithmetic_version = job.arithmetic_version;

  const std::vector<ObservableTerm>& terms =
      job.observables.at(selection.observable).get_terms(selection.parameter_point);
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
      plan_repetition({job.circuit, job.qubit_count + tag_count, job.parameter_points.at(selection.parameter_point),
                       strings, limits.has_limit(), job.arithmetic_version, limits.max_weight || limits.max_xy_weight});
  if (job.computes_corrections) {
    program.max_unsplit_rotation_length = find_max_unsplit_rotation_length(
        job.circuit, job.parameter_points.at(selection.parameter_point), plan.preferred_encoding);
  }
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
