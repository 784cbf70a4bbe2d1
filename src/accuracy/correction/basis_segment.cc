#include "accuracy/correction/basis_segment.h"

#include <algorithm>

#include "accuracy/correction/remaining_gates.h"
#include "base/charged_allocation.h"
#include "circuit/states/prepared_state.h"

namespace paulimesh::correction {
namespace {

bool has_same_operations(const Program& program, const BasisSegment& left, const BasisSegment& right) {
  const auto get_steps = [&](const BasisSegment& segment) {
    return std::span(program.steps).first(segment.end.first + 1).subspan(segment.begin.first);
  };
  return left.begin.second == right.begin.second && left.end.second == right.end.second &&
         std::ranges::equal(get_steps(left), get_steps(right), {}, &GrowthStep::operations, &GrowthStep::operations);
}

// Whether the paths of a branch can miss a value: they end with the repetition or at their gate limit, and they search
// only near a stabilizer state.
bool has_incomplete_paths(const Program& program, std::span<const Operation* const> operations) {
  size_t gate_count = 0;
  for (const Operation* operation : operations) {
    if (const auto* round = std::get_if<Round>(operation)) gate_count += round->gates.size();
  }
  return get_first_repetition(program).size() < program.steps.size() ||
         gate_count > compute_max_traced_gate_count(program) ||
         std::ranges::any_of(program.prepared_states, &PreparedState::has_small_values);
}

}  // namespace

BasisSegment find_basis_segment(const Program& program, ProgramPosition position, const BasisSegment& previous,
                                const std::atomic<bool>* cancelled, MemoryBudget& budget) {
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
  if (segment.basis == previous.basis && has_same_operations(program, segment, previous)) {
    segment.hubs = previous.hubs;
    return segment;
  }
  Reservation reservation(budget);
  charge_allocations(reservation, cancelled, [&] {
    segment.hubs = analyze_hubs(operations, *segment.basis, cancelled);
    add_observable_hubs(program.observable, operations, *segment.basis, segment.hubs, cancelled);
    const bool has_only_bonds = program.max_unsplit_rotation_length.value_or(SIZE_MAX) <= kMaxBondQubitCount;
    if (!has_only_bonds && has_incomplete_paths(program, operations))
      add_long_gate_hubs(operations, *segment.basis, segment.hubs, cancelled);
  });
  return segment;
}

}  // namespace paulimesh::correction
