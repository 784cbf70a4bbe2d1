#include "engine/correlators/shifted_state_observer.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "base/cancellation.h"
#include "base/charged_allocation.h"
#include "circuit/states/parametric_preparation.h"
#include "engine/correlators/correlator_pass.h"

namespace paulimesh {
namespace {

// A batch ends with the rotation at which its states reach this size. Each batch visits all terms.
constexpr uint64_t kShiftedBatchBytes = uint64_t{4} << 20;

// The states of consecutive rotations.
struct ShiftedStateBatch {
  ShiftedStateBatch(const Program& job_program, size_t first_rotation) : first_rotation(first_rotation) {
    const ShiftedStates& shifted = *job_program.shifted_states;
    uint64_t byte_count = 0;
    for (size_t rotation = first_rotation; rotation < shifted.light_cones.size() && byte_count < kShiftedBatchBytes;
         ++rotation) {
      first_states.push_back(program.prepared_states.size());
      for (auto& state : shifted.load_states(rotation)) {
        byte_count += state->get_byte_count();
        program.prepared_states.push_back(std::move(state));
      }
    }
    program.initial_states.assign(program.prepared_states.size(), job_program.initial_states.front());
  }

  size_t first_rotation;
  std::vector<size_t> first_states;  // For each rotation, the index of its first state.
  Program program;                   // Has only the states.
};

// Adds the derivatives by the rotations of `batch` to `thread_sums`, which are indexed by rotation and initial state.
void add_batch_derivatives(const Basis& basis, const ShiftedStateBatch& batch, CorrelatorPass& pass,
                           std::span<const Buffer<WideFixedPoint>> thread_sums) {
  const StepContext& context = pass.get_context();
  const ShiftedStates& shifted = *context.program.shifted_states;
  const size_t state_count = context.program.initial_states.size();
  const std::atomic<bool>* cancelled = context.options.cancelled;
  const auto evaluator = make_charged_object<Evaluator>(pass.get_execution().budget, cancelled, basis, batch.program,
                                                        context.terms.orbits.get());
  const auto add_derivatives = [&](const PauliString& string, double coefficient, WideFixedPoint* sums) {
    for (size_t offset = 0; offset < batch.first_states.size(); ++offset) {
      const size_t rotation = batch.first_rotation + offset;
      if (!shifted.may_have_derivative(string, rotation)) continue;
      for (size_t state = 0; state < state_count; ++state) {
        const size_t index = batch.first_states[offset] + state;
        double derivative = evaluator->get_expectation(string, index);
        if (!shifted.has_commutator[rotation])
          derivative = (derivative - evaluator->get_expectation(string, index + state_count)) / 2;
        sums[rotation * state_count + state] += convert_to_wide_fixed_point(coefficient * derivative);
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
}

}  // namespace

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
  const Program& program = context_.program;
  const size_t rotation_count = program.shifted_states->light_cones.size();
  CorrelatorPass pass(context_, terms);
  const std::vector<Buffer<WideFixedPoint>> thread_sums =
      pass.make_thread_sums(rotation_count * program.initial_states.size());
  for (size_t rotation = 0; rotation < rotation_count;) {
    const auto batch = make_charged_object<ShiftedStateBatch>(pass.get_execution().budget, context_.options.cancelled,
                                                              program, rotation);
    add_batch_derivatives(basis, *batch, pass, thread_sums);
    rotation += batch->first_states.size();
  }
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
