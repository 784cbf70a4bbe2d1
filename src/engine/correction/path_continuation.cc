#include "engine/correction/path_continuation.h"

#include <map>

namespace paulimesh::correction {

std::vector<std::vector<size_t>> group_states_by_checks(const Evaluator& evaluator) {
  std::vector<std::vector<size_t>> classes;
  std::map<std::vector<uint64_t>, size_t> class_indices;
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
      evaluator(*program.steps[last_step].basis, program),
      state_classes(group_states_by_checks(evaluator)),
      remaining_gates(program, first_step, last_step, parameter_scales, cancelled, budget) {}

}  // namespace paulimesh::correction
