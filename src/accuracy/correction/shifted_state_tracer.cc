#include "accuracy/correction/shifted_state_tracer.h"

#include <algorithm>
#include <cmath>

#include "accuracy/correction/path_continuation.h"
#include "base/cancellation.h"
#include "base/charged_allocation.h"

namespace paulimesh::correction {

ShiftedStateTracer::ShiftedStateTracer(const Program& program, const std::atomic<bool>* cancelled, MemoryBudget& budget)
    : shifted_(*program.shifted_states), cancelled_(cancelled), initial_state_count_(program.initial_states.size()) {
  shifted_program_.prepared_states = shifted_.states;
  shifted_program_.initial_states.assign(shifted_.states.size(), program.initial_states.front());
  evaluator_ = make_charged_object<Evaluator>(budget, cancelled, *program.steps.back().basis, shifted_program_);
  state_classes_ = group_states_by_checks(*evaluator_);
  for (StateClass& state_class : state_classes_) {
    const std::vector<size_t> states = state_class.states;
    std::erase_if(state_class.states, [&](size_t state) {
      return get_opposite_state(state) < state && std::ranges::binary_search(states, get_opposite_state(state));
    });
  }
}

size_t ShiftedStateTracer::get_opposite_state(size_t shifted_state) const {
  return ((shifted_state / initial_state_count_) ^ 1) * initial_state_count_ + shifted_state % initial_state_count_;
}

void ShiftedStateTracer::trace_derivatives(const PathTracer& tracer, const PathTracer::Source& source,
                                           const DerivativeVisitor& visit_derivative) const {
  std::vector<double> path_norms(shifted_.states.size());
  PauliString string;
  for (const StateClass& state_class : state_classes_) {
    check_cancellation(cancelled_);
    tracer.trace_paths(source, state_class, [&](const PathTracer::PathEnd& path) {
      evaluator_->get_basis().multiply_modes(path.modes, string);
      for (const size_t state : state_class.states) {
        if (!shifted_.may_have_derivative(string, state / (2 * initial_state_count_))) continue;
        check_cancellation(cancelled_);
        const double difference =
            evaluator_->get_expectation(string, state) - evaluator_->get_expectation(string, get_opposite_state(state));
        path_norms[state] += path.magnitude * std::abs(difference) / 2;
      }
    });
  }
  for (size_t rotation = 0; rotation < shifted_.parameter_terms.size(); ++rotation) {
    double max_norm = 0;
    for (size_t index = 0; index < initial_state_count_; ++index) {
      const size_t state = 2 * rotation * initial_state_count_ + index;
      max_norm = std::max(max_norm, path_norms[state] + path_norms[get_opposite_state(state)]);
    }
    if (max_norm > 0) visit_derivative(shifted_.parameter_terms[rotation], max_norm);
  }
}

}  // namespace paulimesh::correction
