#include "accuracy/correction/path_continuation.h"

#include <map>
#include <tuple>

#include "base/charged_allocation.h"

namespace paulimesh::correction {

std::vector<StateClass> group_states_by_checks(const Evaluator& evaluator) {
  const auto get_checks = [&](size_t state) {
    return std::tie(evaluator.get_checks_by_mode()[state], evaluator.get_dominant_checks_by_mode()[state]);
  };
  const auto compare_checks = [&](size_t left, size_t right) { return get_checks(left) < get_checks(right); };
  std::map<size_t, size_t, decltype(compare_checks)> class_indices(compare_checks);  // By the first state.
  std::vector<StateClass> classes;
  for (size_t state = 0; state < evaluator.get_state_count(); ++state) {
    const auto [entry, is_new] = class_indices.try_emplace(state, classes.size());
    const auto [checks, dominant_checks] = get_checks(state);
    if (is_new) classes.push_back({{}, checks, dominant_checks});
    classes[entry->second].states.push_back(state);
  }
  return classes;
}

PathContinuation::PathContinuation(const Program& program, size_t first_step, size_t last_step,
                                   std::span<const double> parameter_scales, const std::atomic<bool>* cancelled,
                                   MemoryBudget& budget)
    : end_step(last_step + 1),
      evaluator(make_charged_object<Evaluator>(budget, cancelled, *program.steps[last_step].basis, program)),
      state_classes(group_states_by_checks(*evaluator)),
      remaining_gates(program, first_step, last_step, parameter_scales, cancelled, budget) {}

}  // namespace paulimesh::correction
