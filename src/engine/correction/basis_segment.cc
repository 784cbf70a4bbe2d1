#include "engine/correction/basis_segment.h"

#include <algorithm>

namespace paulimesh::correction {

BasisSegment find_basis_segment(const Program& program, ProgramPosition position) {
  const auto get_operations = [&](size_t step) -> const std::vector<Operation>& {
    return *program.steps[step].operations;
  };
  for (auto& [step, index] = position; index > 0 || (step > 0 && !program.steps[step - 1].ends_repetition);) {
    if (index == 0) {
      index = get_operations(--step).size();
    } else if (std::holds_alternative<BasisChange>(get_operations(step)[index - 1])) {
      break;
    } else {
      --index;
    }
  }
  BasisSegment segment{.begin = position, .end = position, .hubs = {}};
  std::vector<const Operation*> operations;
  for (auto& [step, index] = segment.end; segment.basis == nullptr;) {
    if (index < get_operations(step).size()) {
      const Operation& operation = get_operations(step)[index];
      if (const auto* change = std::get_if<BasisChange>(&operation)) {
        segment.basis = change->from.get();
      } else {
        operations.push_back(&operation);
        ++index;
      }
    } else if (program.steps[step].ends_repetition) {
      segment.basis = program.steps[step].basis.get();
    } else {
      ++step;
      index = 0;
    }
  }
  segment.hubs = analyze_hubs(operations, *segment.basis);
  add_observable_hubs(program.observable, operations, *segment.basis, segment.hubs);
  const auto first_repetition_end = std::ranges::find(program.steps, true, &GrowthStep::ends_repetition);
  if (program.steps.end() - first_repetition_end > 1) add_long_gate_hubs(operations, *segment.basis, segment.hubs);
  return segment;
}

}  // namespace paulimesh::correction
