#include "partition/operator_sample.h"

#include <algorithm>
#include <set>

namespace paulimesh {
namespace {

constexpr size_t kMaxStepCount = 4;
constexpr size_t kSufficientGateCount = 4096;

}  // namespace

NextGates list_next_gates(const Program& program, size_t step_index) {
  // Near the end, the preceding steps replace the missing ones.
  while (step_index > 0 && step_index + kMaxStepCount > program.steps.size() &&
         !has_basis_change(program.steps[step_index - 1]))
    --step_index;
  NextGates next;
  std::set<const std::vector<Operation>*> visited_operations;
  const size_t end_index = std::min(step_index + kMaxStepCount, program.steps.size());
  for (size_t index = step_index; index < end_index && next.gates.size() < kSufficientGateCount; ++index) {
    if (!visited_operations.insert(program.steps[index].operations.get()).second) continue;
    ++next.step_count;
    for (const Operation& operation : *program.steps[index].operations) {
      if (std::holds_alternative<BasisChange>(operation)) return next;
      if (const auto* round = std::get_if<Round>(&operation)) {
        for (const CompiledGate& gate : round->gates) next.gates.push_back(&gate);
        next.rounds.resize(next.gates.size(), round);
      }
    }
  }
  return next;
}

}  // namespace paulimesh
