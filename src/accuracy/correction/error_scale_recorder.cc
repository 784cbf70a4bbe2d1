#include "accuracy/correction/error_scale_recorder.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "base/cancellation.h"
#include "circuit/states/parametric_preparation.h"
#include "engine/rounds/probes.h"

// The unseen error U. After each growth step, paulimesh lists the branches of rotations and of amplitude damping that
// the cutoff or a weight limit removed from a sample of the terms, which is drawn partly by magnitude and partly
// uniformly. U adds their magnitudes without signs, each times the value that the correction may miss of it:
// - With a correction: the distance between the branch's values in the initial state and in the reference. At a hub
//   (hub_analysis.cc), a bound on the correlations that the reference lacks is added.
// - Without one, or beyond its horizon: its absolute value in the initial state, or 1 at a hub.
//
// A branch moves from the first case to the second as the correction fades. The initial state includes `prepare` and
// the Clifford gates. All states of a point share the largest U.
//
// U has two more parts for the order that rotations create. It follows a sample of the branches of value 0 through up
// to 8,192 remaining rotations of their repetition, and counts the paths that reach a value like branches. It also
// samples the error from the correction evaluating each branch halfway through its round, and adds two standard errors
// of that sample. Away from hubs, U omits correlations that build up over several repetitions. The other terms of the
// bar have to cover those.
//
// A path through a gate on over 2 qubits, such as a double excitation, counts with its whole value, unless the
// reference applies that gate exactly. Past a basis change, and without a correction past the 8,192 rotations, the
// paths continue through the repetition's last 8,192 distinct generators, each applied once. In a state near a
// stabilizer state, paths also start from the branches whose value is small, and continue to the stabilizers.
//
// With amplitude damping, U also counts each step's `truncated_l1`, times the mean change that damping can cause in the
// value of a listed branch. Let G be the largest sum of `gamma` on one qubit over all repetitions, at most 1. A branch
// on a damped qubit counts with G^k if it needs k decays to reach a value, and with 2G for each of its qubits if it has
// one. The mean is at least G times the step's sum of `gamma` over all qubits, which is limited to 1 too. The bars of
// early repetitions therefore grow with `repeat`, and near G = 1 they are the bound from `truncated_l1`. With
// `checkpoint.keep_operator` and several repetitions G is 1 on all qubits, since the job can be extended.
//
// A derivative has no correction, so its U follows the second case. It includes the truncated branches of the terms'
// tangents. Without a weight limit all parameters share one tangent, which counts as far as it exceeds what its
// coefficient explains. Away from hubs, a parameter's share of that falls from 1 to 1/8 as its least angle grows from
// 1/16. It also includes the derivatives that the remaining rotations give a truncated branch: along sampled paths, and
// at a hub the branch's whole magnitude for each parameter. Those paths reach the parameter's gates in all remaining
// repetitions, or a weighted sample of them if they have over 8,192 distinct generators. An angle of the
// preparation counts in the same way, with the paths' values in the shifted states.

namespace paulimesh {
namespace {

// The conserved terms are left out, since they lose no norm.
std::vector<MagnitudeClass> classify_magnitudes(const Program& program) {
  std::map<int, MagnitudeClass> classes_by_exponent;
  for (const CompiledTerm& term : program.observable) {
    if (term.coefficient == 0) continue;
    auto& [mean_magnitude, term_count] = classes_by_exponent[std::ilogb(term.coefficient)];
    mean_magnitude += (std::abs(term.coefficient) - mean_magnitude) / static_cast<double>(++term_count);
  }
  std::vector<MagnitudeClass> classes;
  classes.reserve(classes_by_exponent.size());
  for (const auto& [exponent, magnitude_class] : classes_by_exponent) classes.push_back(magnitude_class);
  return classes;
}

}  // namespace

// A term's phase changes with the sum of the angles of all rounds, and a term that one gate created is proportional to
// that gate's angle. Below kMinSensitiveAngle, its tangent keeps such a term from being truncated.
std::vector<double> compute_parameter_sensitivities(const Program& program, const std::atomic<bool>* cancelled) {
  std::vector<double> sums(program.parameter_count);
  std::vector<double> relative_derivatives(program.parameter_count);
  for (const GrowthStep& step : program.steps) {
    check_cancellation(cancelled);
    for (const Operation& operation : *step.operations) {
      const auto* round = std::get_if<Round>(&operation);
      if (round == nullptr) continue;
      std::map<size_t, double> maxima;
      for (const CompiledGate& gate : round->gates) {
        const double angle = std::max(std::abs(gate.angle), kMinSensitiveAngle);
        for (const ParameterTerm& term : gate.derivatives) {
          maxima[term.parameter] = std::max(maxima[term.parameter], std::abs(term.scale));
          double& derivative = relative_derivatives[term.parameter];
          derivative = std::max(derivative, std::abs(term.scale) / angle);
        }
      }
      for (const auto& [parameter, maximum] : maxima) sums[parameter] += maximum;
    }
  }
  for (size_t parameter = 0; parameter < sums.size(); ++parameter)
    sums[parameter] += relative_derivatives[parameter] / 2;
  return sums;
}

void ErrorScaleRecorder::end_step(const ScheduledStep& step) {
  WideFixedPoint tangent_norm = 0;
  for (Workspace& workspace : terms_.workspaces) tangent_norm += std::exchange(workspace.dropped_tangent_norm, 0);
  if (!program_.computes_corrections || step.is_backward) return;
  if (step.state_index != 0) {
    if (has_forward_mode_gradient(program_)) add_dropped_tangents(step.state_index - 1, tangent_norm);
    return;
  }
  NormBalance& balance = run_.balance;
  ErrorScales& scales = run_.result.error_scales;
  if (run_.step_index == 0) {
    scales.observable_magnitudes = classify_magnitudes(program_);
    scales.cutoff = std::max(program_.truncation.cutoff, program_.truncation.branch_cutoff);
  }
  balance.truncated_l2 += std::sqrt(std::max(balance.get_truncated_norm() - initial_truncated_norm_, 0.0));
  scales.truncated_l2.resize(run_.result.steps.size(), balance.truncated_l2 / operator_scale_);
  if (!program_.gradient) return;
  const uint64_t term_count = std::max<uint64_t>(balance.term_count, program_.observable.size());
  scales.tangent_l2 += std::max(program_.truncation.cutoff, program_.truncation.branch_cutoff) *
                       std::sqrt(static_cast<double>(term_count));
  if (!step.ends_pass) return;
  scales.parameter_sensitivities =
      compute_parameter_sensitivities(program_, terms_.context.pool.get_cancellation_flag());
  if (!program_.shifted_states) return;
  // The derivative by an angle of the preparation is half the difference of two values.
  for (const std::vector<ParameterTerm>& parameter_terms : program_.shifted_states->parameter_terms) {
    for (const ParameterTerm& term : parameter_terms)
      scales.parameter_sensitivities[term.parameter] += std::abs(term.scale);
  }
}

void ErrorScaleRecorder::add_dropped_tangents(size_t parameter, WideFixedPoint local_norm) {
  std::vector<uint64_t> words(kWideWordCount);
  split_into_words(local_norm, words.data());
  terms_.context.workers.sum_words(words);
  if (tangent_scales_.empty()) tangent_scales_ = ProbeSettings(program_).tangent_scales;
  std::vector<double>& norms = run_.result.error_scales.dropped_derivative_l2;
  norms.resize(program_.parameter_count);
  norms[parameter] +=
      std::sqrt(convert_to_double(join_words(words.data()))) / tangent_scales_[parameter] / operator_scale_;
}

}  // namespace paulimesh
