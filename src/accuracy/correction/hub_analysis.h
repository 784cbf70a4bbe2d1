#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "compiler/program.h"

namespace paulimesh::correction {

// Clifford gates make the generators of local gates longer than this, so those define no neighbors.
inline constexpr size_t kMaxBondQubitCount = 3;
// A Gaussian reference state is not evolved by a gate whose generator has more modes.
inline constexpr size_t kMaxMeanFieldMajoranaCount = 4;

// A hub is a qubit, here a pair of modes, with more neighbors than a site of a common lattice, or with far more than
// those neighbors have. The terms that its gates create can have a value in one state and all add with one sign, by far
// more than their 2-norm suggests.
struct HubAnalysis {
  std::vector<bool> is_hub;  // By qubit. Empty if there is no hub.
  // The angle through which the operations correlate many qubits with each other, which no mean field describes.
  double correlation_angle = 0;
  // The angle of a typical bond of a hub, if there are several hubs. It correlates its two qubits to first order.
  double hub_bond_angle = 0;

  [[nodiscard]] bool touches_hub(std::span<const Mode> modes) const;
};

// `operations` has no basis change. `cancelled` may be null, here and below.
HubAnalysis analyze_hubs(std::span<const Operation* const> operations, const Basis& basis,
                         const std::atomic<bool>* cancelled);

// Marks as hubs the qubits of each term that is itself like a hub: it anticommutes with many distinct generators, and
// with far more than those generators do. `analysis` is the result of analyze_hubs for `operations`.
void add_observable_hubs(std::span<const CompiledTerm> observable, std::span<const Operation* const> operations,
                         const Basis& basis, HubAnalysis& analysis, const std::atomic<bool>* cancelled);

// Marks as hubs the qubits of each rotation that is longer than a bond, both in `basis` and as a Pauli string. Such a
// gate has no mean field, so only the bound for hubs covers the values that it gives a branch beyond the traced paths.
void add_long_gate_hubs(std::span<const Operation* const> operations, const Basis& basis, HubAnalysis& analysis,
                        const std::atomic<bool>* cancelled);

// Returns the number of distinct qubits in `modes`.
size_t count_qubits(std::span<const Mode> modes);

}  // namespace paulimesh::correction
