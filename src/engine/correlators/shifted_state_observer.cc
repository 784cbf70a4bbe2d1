#include "engine/correlators/shifted_state_observer.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "base/cancellation.h"
#include "base/charged_allocation.h"
#include "circuit/states/parametric_preparation.h"
#include "engine/correlators/correlator_pass.h"

namespace paulimesh {

void ShiftedStateObserver::record_pass(const ScalingPass& /*pass*/, std::span<const WideFixedPoint> /*sums*/) {
  std::vector<std::vector<double>>& gradients = context_.run.result.gradients;
  for (size_t state = 0; state < std::min(gradients.size(), pending_derivatives_.size()); ++state) {
    std::vector<double>& derivatives = pending_derivatives_[state];
    for (size_t parameter = 0; parameter < derivatives.size(); ++parameter)
      gradients[state].at(parameter) += derivatives[parameter];
    derivatives.clear();
  }
}

void ShiftedStateObserver::read_terms(const ScheduledStep& step, const TermSet& terms) {
  if (!step.ends_pass || step.is_backward || step.state_index != 0) return;
  const Program& program = context_.program;
  const std::vector<double> derivatives = evaluate_terms(*program.steps[step.program_step].basis, terms);
  const size_t state_count = program.initial_states.size();
  pending_derivatives_.assign(state_count, std::vector<double>(program.parameter_count));
  size_t first_index = 0;
  for (const std::vector<ParameterTerm>& parameter_terms : program.shifted_states->parameter_terms) {
    for (size_t state = 0; state < state_count; ++state) {
      for (const ParameterTerm& term : parameter_terms)
        pending_derivatives_[state][term.parameter] += term.scale * derivatives[first_index + state];
    }
    first_index += state_count;
  }
}

std::vector<double> ShiftedStateObserver::evaluate_terms(const Basis& basis, const TermSet& terms) const {
  const ShiftedStates& shifted = *context_.program.shifted_states;
  Program shifted_program;
  shifted_program.prepared_states = shifted.states;
  shifted_program.initial_states.assign(shifted.states.size(), context_.program.initial_states.front());
  const size_t state_count = context_.program.initial_states.size();
  CorrelatorPass pass(context_, terms);
  const std::atomic<bool>* cancelled = context_.options.cancelled;
  const auto evaluator = make_charged_object<Evaluator>(pass.get_execution().budget, cancelled, basis, shifted_program,
                                                        context_.terms.orbits.get());
  const std::vector<Buffer<WideFixedPoint>> thread_sums = pass.make_thread_sums(shifted.states.size() / 2);
  const auto add_derivatives = [&](const PauliString& string, double coefficient, WideFixedPoint* sums) {
    for (size_t rotation = 0; rotation < shifted.light_cones.size(); ++rotation) {
      if (!shifted.may_have_derivative(string, rotation)) continue;
      for (size_t state = 0; state < state_count; ++state) {
        const size_t index = 2 * rotation * state_count + state;
        const double difference =
            evaluator->get_expectation(string, index) - evaluator->get_expectation(string, index + state_count);
        sums[rotation * state_count + state] += convert_to_wide_fixed_point(coefficient * difference / 2);
      }
    }
  };
  pass.visit_terms([&](const CorrelatorPass::Term& term) {
    // The identity has no derivative.
    if (term.modes.empty() || !evaluator->may_have_value(term.modes)) return;
    check_cancellation(cancelled);
    thread_local PauliString string;
    const double coefficient = term.coefficient / pass.count_stabilizers(term);
    for (uint32_t element = 0; element < term.element_count; ++element) {
      const SignedString image = pass.map_term(term, element);
      basis.multiply_modes(image.modes, string);
      add_derivatives(string, image.is_negative ? -coefficient : coefficient, thread_sums[term.thread_index].data());
    }
  });
  std::vector<double> values = pass.sum_values(thread_sums);
  for (double& value : values) value /= pass.get_scale();
  return values;
}

void ShiftedStateObserver::save_state(nlohmann::json& fields) const {
  fields["state_derivatives"] = pending_derivatives_;
}

void ShiftedStateObserver::restore_state(const nlohmann::json& fields) {
  fields.at("state_derivatives").get_to(pending_derivatives_);
}

}  // namespace paulimesh
