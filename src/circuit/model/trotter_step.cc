#include "circuit/model/trotter_step.h"

namespace paulimesh {

void append_terms(PauliSum sum, const LinearExpression& coefficient, TermLayer& layer) {
  for (ObservableTerm& term : sum) layer.push_back({std::move(term.pauli), coefficient, term.coefficient});
}

PauliSum sum_layers(const std::vector<TermLayer>& layers) {
  PauliSum sum;
  for (const TermLayer& layer : layers) {
    for (const HamiltonianTerm& term : layer) sum.push_back({term.pauli, term.coefficient.constant * term.factor});
  }
  return sum;
}

std::vector<std::vector<Gate>> make_trotter_step(const std::vector<TermLayer>& layers, double time_step,
                                                 uint32_t order) {
  std::vector<std::vector<Gate>> step;
  for (const TermLayer& layer : layers) {
    const uint32_t application_count = &layer == &layers.back() ? 1 : order;
    std::vector<Gate>& gates = step.emplace_back();
    for (const HamiltonianTerm& term : layer) {
      UnitaryGate gate;
      append_rotation(term.pauli, term.coefficient * (term.factor * time_step / application_count) * 2, gate);
      if (!gate.rotations.empty()) gates.emplace_back(std::move(gate));
    }
  }
  if (order == 2) {
    for (size_t index = layers.size() - 1; index-- > 0;) step.push_back(step[index]);
  }
  return step;
}

}  // namespace paulimesh
