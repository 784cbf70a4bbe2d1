#include "engine/correction/error_scale_recorder.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "engine/rounds/probes.h"
#include "engine/support/cancellation.h"

namespace paulimesh {
namespace {

constexpr double kMinSensitiveAngle = 1.0 / 16;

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

}  // namespace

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
  balance.truncated_l2 += std::sqrt(std::max(balance.get_truncated_norm() - initial_truncated_norm_, 0.0));
  scales.truncated_l2.resize(run_.result.steps.size(), balance.truncated_l2 / operator_scale_);
  if (!program_.gradient) return;
  const uint64_t term_count = std::max<uint64_t>(balance.term_count, program_.observable.size());
  scales.tangent_l2 += std::max(program_.truncation.cutoff, program_.truncation.branch_cutoff) *
                       std::sqrt(static_cast<double>(term_count));
  if (step.ends_pass)
    scales.parameter_sensitivities = compute_parameter_sensitivities(program_, terms_.pool.get_cancellation_flag());
}

void ErrorScaleRecorder::add_dropped_tangents(size_t parameter, WideFixedPoint local_norm) {
  std::vector<uint64_t> words(kWideWordCount);
  split_into_words(local_norm, words.data());
  terms_.workers.sum_words(words);
  if (tangent_scales_.empty()) tangent_scales_ = ProbeSettings(program_).tangent_scales;
  std::vector<double>& norms = run_.result.error_scales.dropped_derivative_l2;
  norms.resize(program_.parameter_count);
  norms[parameter] +=
      std::sqrt(convert_to_double(join_words(words.data()))) / tangent_scales_[parameter] / operator_scale_;
}

}  // namespace paulimesh
