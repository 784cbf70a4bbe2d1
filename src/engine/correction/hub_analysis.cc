#include "engine/correction/hub_analysis.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "engine/correction/step_circuit.h"

namespace paulimesh::correction {
namespace {

constexpr size_t kMaxLatticeDegree = 18;  // That of the cubic lattice with next-nearest neighbors.
constexpr size_t kMinHubDegree = 7;       // Above that of the triangular and the cubic lattice.

// The total angles of the operations on one qubit.
struct QubitAngles {
  std::map<uint32_t, double> bond_angles;  // By neighbor.
  double long_string_angle = 0;
};

void add_string_angle(std::span<const Mode> modes, double angle, bool is_omitted_by_reference,
                      std::vector<QubitAngles>& qubits) {
  const bool is_bond = count_qubits(modes) <= kMaxBondQubitCount;
  std::vector<uint32_t> support;
  for (const Mode mode : modes) {
    if (support.empty() || support.back() != mode / 2U) support.push_back(mode / 2);
  }
  for (const uint32_t qubit : support) {
    if (!is_bond || is_omitted_by_reference) qubits[qubit].long_string_angle += angle;
    if (!is_bond) continue;
    for (const uint32_t neighbor : support) {
      if (neighbor != qubit) qubits[qubit].bond_angles[neighbor] += angle;
    }
  }
}

// Returns the most neighbors that a qubit with these bonds has if it is no hub. On a lattice with open boundaries, a
// site has up to twice as many as its median neighbor.
size_t compute_regular_degree(const std::map<uint32_t, double>& bond_angles, std::span<const QubitAngles> qubits) {
  if (bond_angles.size() < kMinHubDegree) return kMinHubDegree - 1;
  std::vector<size_t> degrees;
  degrees.reserve(bond_angles.size());
  for (const auto& [neighbor, angle] : bond_angles) degrees.push_back(qubits[neighbor].bond_angles.size());
  std::ranges::sort(degrees);
  return std::clamp(2 * degrees[degrees.size() / 2], kMinHubDegree - 1, kMaxLatticeDegree);
}

// Returns the root mean square of the angles of the bonds that remain without the `regular_degree` strongest ones.
double compute_excess_angle(const std::map<uint32_t, double>& bond_angles, size_t regular_degree) {
  std::vector<double> angles;
  angles.reserve(bond_angles.size());
  for (const auto& [neighbor, angle] : bond_angles) angles.push_back(angle);
  std::ranges::sort(angles);
  angles.resize(angles.size() - regular_degree);
  double squared_sum = 0;
  for (const double angle : angles) squared_sum += angle * angle;
  return std::sqrt(squared_sum / static_cast<double>(angles.size()));
}

std::vector<ModeList> list_distinct_generators(std::span<const Operation* const> operations) {
  std::vector<ModeList> generators;
  for (const Operation* operation : operations) {
    const auto* round = std::get_if<Round>(operation);
    if (round == nullptr) continue;
    for (const CompiledGate& gate : round->gates) generators.push_back(gate.generator);
  }
  std::ranges::sort(generators);
  generators.erase(std::ranges::unique(generators).begin(), generators.end());
  return generators;
}

// Returns the median number of generators that anticommute with one of `indices`, from evenly spaced samples.
size_t estimate_median_degree(std::span<const uint32_t> indices, std::span<const ModeList> generators,
                              const AnticommutationMasks& masks) {
  std::array<size_t, kMaxLatticeDegree> degrees{};
  for (size_t sample = 0; sample < degrees.size(); ++sample) {
    masks.visit_strings(generators[indices[sample * indices.size() / degrees.size()]], 0,
                        [&](uint32_t) { ++degrees[sample]; });
  }
  std::ranges::sort(degrees);
  return degrees[degrees.size() / 2];
}

}  // namespace

size_t count_qubits(std::span<const Mode> modes) {
  size_t count = modes.size();
  for (size_t index = 1; index < modes.size(); ++index) count -= (modes[index - 1] ^ modes[index]) == 1 ? 1 : 0;
  return count;
}

bool HubAnalysis::touches_hub(std::span<const Mode> modes) const {
  return !is_hub.empty() && std::ranges::any_of(modes, [&](Mode mode) { return is_hub[mode / 2]; });
}

HubAnalysis analyze_hubs(std::span<const Operation* const> operations, const Basis& basis) {
  const uint32_t qubit_count = basis.get_qubit_count();
  HubAnalysis analysis;
  if (qubit_count <= kMinHubDegree) return analysis;
  std::vector<QubitAngles> qubits(qubit_count);
  for (const Operation* operation : operations) {
    if (const auto* round = std::get_if<Round>(operation)) {
      for (const CompiledGate& gate : round->gates) {
        const bool is_omitted =
            basis.algebra == Algebra::kMajorana && gate.generator.size() > kMaxMeanFieldMajoranaCount;
        add_string_angle(gate.generator, std::abs(gate.angle), is_omitted, qubits);
      }
    } else if (const auto* layer = std::get_if<NoiseLayer>(operation)) {
      for (const auto& channel : layer->channels) {
        const auto* pauli_channel = std::get_if<CompiledPauliChannel>(&channel);
        if (pauli_channel == nullptr) continue;
        // An error of probability p correlates its qubits like a rotation by 2 sqrt(p).
        for (const auto& error : pauli_channel->errors)
          add_string_angle(error.modes, 2 * std::sqrt(error.probability), false, qubits);
      }
    }
  }
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    analysis.correlation_angle = std::max(analysis.correlation_angle, qubits[qubit].long_string_angle);
    const std::map<uint32_t, double>& bond_angles = qubits[qubit].bond_angles;
    const size_t regular_degree = compute_regular_degree(bond_angles, qubits);
    if (bond_angles.size() <= regular_degree) continue;
    analysis.is_hub.resize(qubit_count);
    analysis.is_hub[qubit] = true;
    analysis.correlation_angle =
        std::max(analysis.correlation_angle, compute_excess_angle(bond_angles, regular_degree));
  }
  return analysis;
}

void add_observable_hubs(std::span<const CompiledTerm> observable, std::span<const Operation* const> operations,
                         const Basis& basis, HubAnalysis& analysis) {
  const std::vector<ModeList> generators = list_distinct_generators(operations);
  if (generators.size() < kMinHubDegree) return;
  const AnticommutationMasks masks(basis.algebra, basis.modes.size(), generators);
  std::vector<uint32_t> indices;
  for (const CompiledTerm& term : observable) {
    // analyze_hubs covers the bonds of a short term.
    const size_t qubit_count = count_qubits(term.modes);
    const bool is_long = qubit_count >= kMinHubDegree;
    indices.clear();
    masks.visit_strings(term.modes, 0, [&](uint32_t index) {
      if (is_long || count_qubits(generators[index]) > kMaxBondQubitCount) indices.push_back(index);
    });
    const size_t min_degree = is_long ? kMinHubDegree : kMaxLatticeDegree + 1;
    if (indices.size() < min_degree || indices.size() <= 2 * estimate_median_degree(indices, generators, masks))
      continue;
    analysis.is_hub.resize(basis.get_qubit_count());
    for (const Mode mode : term.modes) analysis.is_hub[mode / 2] = true;
    // One rotation can give all branches of the term a value, so no angle bounds what a mean field misses. The
    // exception is a string of moderate length under local gates alone.
    if (analysis.correlation_angle > 0 || qubit_count > kMaxLatticeDegree)
      analysis.correlation_angle = std::max(analysis.correlation_angle, 1.0);
  }
}

void add_long_gate_hubs(std::span<const Operation* const> operations, const Basis& basis, HubAnalysis& analysis) {
  PauliString string;
  for (const ModeList& generator : list_distinct_generators(operations)) {
    if (count_qubits(generator) <= kMaxBondQubitCount) continue;
    basis.multiply_modes(generator, string);
    if (string.list_factors().size() <= kMaxBondQubitCount) continue;
    analysis.is_hub.resize(basis.get_qubit_count());
    for (const Mode mode : generator) analysis.is_hub[mode / 2] = true;
  }
}

}  // namespace paulimesh::correction
