#include "partition/gate_index.h"

#include <algorithm>
#include <utility>

namespace paulimesh {

GateIndex::GateIndex(const Basis& basis, std::span<const CompiledGate* const> gates)
    : algebra_(basis.algebra), gates_of_mode_(basis.modes.size()), overlap_parities_(gates.size()) {
  for (uint32_t gate = 0; gate < gates.size(); ++gate) {
    const ModeList& generator = gates[gate]->generator;
    for (const Mode mode : generator) gates_of_mode_[mode].push_back(gate);
    if (algebra_ == Algebra::kMajorana && generator.size() % 2 == 1) odd_gates_.push_back(gate);
  }
}

void GateIndex::append_anticommuting_gates(std::span<const Mode> modes, std::vector<uint32_t>& gate_indices) {
  size_t end = gate_indices.size();
  const auto toggle_gates = [&](std::span<const uint32_t> gates) {
    for (const uint32_t gate : gates) {
      overlap_parities_[gate] ^= 1;
      gate_indices.push_back(gate);
    }
  };
  for (const Mode mode : modes) toggle_gates(gates_of_mode_[algebra_ == Algebra::kPauli ? mode ^ 1 : mode]);
  if (modes.size() % 2 == 1) toggle_gates(odd_gates_);
  for (size_t index = end; index < gate_indices.size(); ++index) {
    gate_indices[end] = gate_indices[index];
    end += std::exchange(overlap_parities_[gate_indices[index]], 0);
  }
  gate_indices.resize(end);
}

}  // namespace paulimesh
