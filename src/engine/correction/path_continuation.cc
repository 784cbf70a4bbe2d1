#include "engine/correction/path_continuation.h"

#include <functional>
#include <map>

#include "engine/support/charged_allocation.h"

namespace paulimesh::correction {

std::vector<std::vector<size_t>> group_states_by_checks(const Evaluator& evaluator) {
  std::vector<std::vector<size_t>> classes;
  using Checks = std::vector<uint64_t>;
  const auto compare_checks = [](const Checks& left, const Checks& right) { return left < right; };
  std::map<std::reference_wrapper<const Checks>, size_t, decltype(compare_checks)> class_indices(compare_checks);
  for (size_t state = 0; state < evaluator.get_state_count(); ++state) {
    const auto [entry, is_new] = class_indices.try_emplace(evaluator.get_checks_by_mode()[state], class_indices.size());
    if (is_new) classes.emplace_back();
    classes[entry->second].push_back(state);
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
