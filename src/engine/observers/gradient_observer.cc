#include "engine/observers/gradient_observer.h"

#include <utility>

#include <nlohmann/json.hpp>

#include "engine/rounds/probes.h"

// The tangent is the derivative along a pseudorandom direction, and each initial state takes its own two passes. A
// gate's part of that direction is at least 1/64, so a derivative is resolved to about 64 times the cutoff. A tangent
// keeps a quarter of its partial sums, so one that cancels by chance loses no derivative. The backward pass cannot undo
// that, and skips the gates outside the observable's light cone, where the remainders would spread. Below a cutoff of
// about 1e-7 of the observable's norm, a job without symmetry orbits uses an invertible raise, which leaves none. Below
// 2e-10 of the observable's largest coefficient, a gradient uses no orbits.
//
// A weight limit removes large terms, which no backward pass restores, and the inverse of noise would amplify
// truncation errors. Such a job takes one forward pass for the values, and one for each parameter, with its exact
// derivative as the tangent. That is resolved to about 8 times the cutoff, multiplied by the value closest to 1 in the
// range of the parameter's scales.

namespace paulimesh {

void GradientObserver::configure_pass(const ScalingPass& pass, ScalingContext& scaling) {
  if (pass.evaluator != nullptr && pass.step.ends_pass && has_backward_passes(program_))
    scaling.adjoint_state = pass.step.state_index;
  if (has_forward_mode_gradient(program_) && pass.step.state_index > 0) scaling.evaluated_column = kTangentColumn;
}

void GradientObserver::record_pass(const ScalingPass& pass, std::span<const WideFixedPoint> sums) {
  if (pass.step.is_backward) {
    record_backward_derivatives(pass, sums);
  } else if (has_forward_mode_gradient(program_) && pass.ends_step && pass.step.ends_pass) {
    record_forward_derivatives(pass, sums);
  }
}

// Release 0.6.0 requires the field, also if it is empty.
void GradientObserver::save_state(nlohmann::json& fields) const {
  fields["partial_gradient"] = partial_gradient_;
  if (terms_.identity_tangent != 0) fields["identity_tangent"] = terms_.identity_tangent;
}

void GradientObserver::restore_state(const nlohmann::json& fields) {
  fields.at("partial_gradient").get_to(partial_gradient_);
  terms_.identity_tangent = fields.value("identity_tangent", 0.0);
}

void GradientObserver::record_forward_derivatives(const ScalingPass& pass, std::span<const WideFixedPoint> sums) {
  const size_t pass_index = pass.step.state_index;
  const size_t state_count = program_.initial_states.size();
  const double identity_tangent = std::exchange(terms_.identity_tangent, 0);
  for (size_t state = 0; pass_index > 0 && state < state_count; ++state) {
    const double tangent_scale = pass.scaling_span.probe_settings->tangent_scales[pass_index - 1];
    const double scaled_tangent = convert_to_double(sums[state]) / scales_.value_scale + identity_tangent;
    partial_gradient_.push_back(scaled_tangent / tangent_scale / scales_.operator_scale);
  }
  if (pass_index < program_.parameter_count) return;
  run_.result.gradients.resize(state_count);
  for (size_t index = 0; index < partial_gradient_.size(); ++index)
    run_.result.gradients[index % state_count].push_back(partial_gradient_[index]);
  partial_gradient_.clear();
}

void GradientObserver::record_backward_derivatives(const ScalingPass& pass, std::span<const WideFixedPoint> sums) {
  partial_gradient_.resize(program_.parameter_count);
  // Each rotated pair stands for all its images.
  const double image_count = program_.symmetry.get_order();
  for (const RoundTable& round : pass.scaling_span.rounds) {
    for (size_t index = 0; index < round.gates.size(); ++index) {
      const double sum = convert_to_double(sums[size_t{round.first_word} * 64 + index]) / scales_.value_scale;
      for (const ParameterTerm& term : round.gates[index].source->derivatives)
        partial_gradient_[term.parameter] += term.scale * image_count * sum / scales_.operator_scale;
    }
  }
  if (pass.ends_step && pass.step.ends_pass) run_.result.gradients.push_back(std::exchange(partial_gradient_, {}));
}

}  // namespace paulimesh
