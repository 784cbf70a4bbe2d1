#include "circuit/model/trotter_step.h"

// A first-order step has a layer for each set of disjoint bonds (horizontal even and odd, vertical even and odd,
// next-nearest), and then one for U and v. An odd periodic extent adds a set, and complex hopping doubles its
// direction's layers. A second-order step puts half of the hopping on either side, mirrored. The interaction is applied
// as U (n_up - 1/2)(n_down - 1/2), with the remaining multiple of the particle number wherever that matters.
//
// In a `hamiltonian` model, an imaginary part is dropped only up to 1e-7 of the largest coefficient or 1e-5 of its own
// real part. A fermionic term with the coefficient 0 is ignored, unless it is a model's term on at most two sites.

namespace paulimesh {

void append_terms(PauliSum sum, const LinearExpression& coefficient, TermLayer& layer) {
  for (ObservableTerm& term : sum) layer.push_back({std::move(term.pauli), coefficient, term.coefficient});
}

PauliSum sum_layers(const std::vector<TermLayer>& layers, std::span<const double> parameter_values) {
  PauliSum sum;
  for (const TermLayer& layer : layers) {
    for (const HamiltonianTerm& term : layer)
      sum.push_back({term.pauli, term.coefficient.compute_value(parameter_values) * term.factor});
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
