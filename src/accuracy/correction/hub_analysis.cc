#include "accuracy/correction/hub_analysis.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <functional>
#include <map>
#include <set>
#include <utility>

#include "accuracy/correction/step_circuit.h"
#include "base/cancellation.h"

// A hub is a central spin, or any spin of an all-to-all model. From 8 qubits on, it is a qubit with any of these:
// - Over 18 neighbors, or over 6 and over twice as many as its median neighbor.
// - Gates on over 8 distinct triples of qubits, or over 18 in the Majorana basis.
// - In the Pauli basis, over 6 neighbors in common with another qubit.
// - In the Pauli basis, over 8 effective neighbors: the largest (sum of angles)^2 / (sum of squared angles) of its k
//   weakest bonds, for any k.
//
// There the unseen error can be near `truncated_l1`, so tolerances are expensive. The bonds of several hubs correlate
// their qubits to first order in the angle, and those of a single hub to second order. A gate of over four Majorana
// operators has no mean field, so its whole angle counts toward that bound.
//
// The qubits of a term of the observable are hubs too, if it anticommutes with over twice as many distinct gates as its
// median gate does, and with over 6. That describes a parity of many qubits. For a term on up to 6 qubits, only gates
// on over 3 qubits count, and it takes over 18. The qubits of any rotation on over 3 qubits, such as ring exchange, are
// hubs if there are several repetitions or over 8,192 rotations, or if an initial state is no stabilizer state, such as
// tilted spins or rotated orbitals. Fermionic hopping counts by its modes. In a circuit without Clifford gates, the
// quarter turns of large angles make no gate long.

namespace paulimesh::correction {
namespace {

constexpr size_t kMaxLatticeDegree = 18;  // That of the cubic lattice with next-nearest neighbors.
// That of the square lattice with next-nearest neighbors. It applies in the Pauli basis, where no bond between blocks
// is exact in the reference, and a site has one qubit instead of two.
constexpr size_t kMaxSpinLatticeDegree = 8;
constexpr size_t kMinHubDegree = 7;  // Above that of the triangular and the cubic lattice.

// The total angles of the operations on one qubit.
struct QubitAngles {
  std::map<uint32_t, double> bond_angles;  // By neighbor.
  double long_string_angle = 0;
  std::set<std::vector<uint32_t>> triples;  // Supports of three qubits, until they exceed kMaxLatticeDegree.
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
    if (support.size() == 3 && qubits[qubit].triples.size() <= kMaxLatticeDegree) qubits[qubit].triples.insert(support);
    for (const uint32_t neighbor : support) {
      if (neighbor != qubit) qubits[qubit].bond_angles[neighbor] += angle;
    }
  }
}

std::vector<double> sort_bond_angles(const std::map<uint32_t, double>& bond_angles) {
  std::vector<double> angles;
  angles.reserve(bond_angles.size());
  for (const auto& [neighbor, angle] : bond_angles) angles.push_back(angle);
  std::ranges::sort(angles);
  return angles;
}

// Returns the number of equal bonds that have the same ratio of 1-norm to 2-norm. A few strong bonds must not mask many
// weak ones, so this is the maximum over the k weakest bonds for all k.
double compute_effective_degree(const std::map<uint32_t, double>& bond_angles) {
  double sum = 0;
  double squared_sum = 0;
  double degree = 0;
  for (const double angle : sort_bond_angles(bond_angles)) {
    // A parameter at the angle 0 has derivatives of unknown size.
    if (angle * angle == 0) return static_cast<double>(bond_angles.size());
    sum += angle;
    squared_sum += angle * angle;
    degree = std::max(degree, sum * sum / squared_sum);
  }
  return degree;
}

// Whether another qubit has bonds to kMinHubDegree neighbors of `qubit`, as in a complete or complete bipartite graph.
bool has_shared_neighbors(uint32_t qubit, std::span<const QubitAngles> qubits) {
  std::map<uint32_t, size_t> shared_counts;
  for (const auto& [neighbor, angle] : qubits[qubit].bond_angles) {
    // Such a neighbor is a hub itself, and its bonds would make the time quadratic in the qubit count.
    if (qubits[neighbor].bond_angles.size() > kMaxLatticeDegree) continue;
    for (const auto& [other, other_angle] : qubits[neighbor].bond_angles) {
      if (other != qubit && ++shared_counts[other] == kMinHubDegree) return true;
    }
  }
  return false;
}

// Returns the `max_degree` of compute_regular_degree for `qubit` in the Pauli basis.
size_t compute_max_spin_degree(uint32_t qubit, std::span<const QubitAngles> qubits) {
  const std::map<uint32_t, double>& bond_angles = qubits[qubit].bond_angles;
  if (bond_angles.size() < kMinHubDegree || bond_angles.size() > kMaxLatticeDegree) return kMaxSpinLatticeDegree;
  if (has_shared_neighbors(qubit, qubits))
    return bond_angles.size() > kMaxSpinLatticeDegree ? kMaxSpinLatticeDegree : kMinHubDegree - 1;
  return compute_effective_degree(bond_angles) > kMaxSpinLatticeDegree ? kMaxSpinLatticeDegree : kMaxLatticeDegree;
}

// Returns the most neighbors that a qubit with these bonds has if it is no hub. On a lattice with open boundaries, a
// site has up to twice as many as its median neighbor.
size_t compute_regular_degree(const std::map<uint32_t, double>& bond_angles, std::span<const QubitAngles> qubits,
                              size_t max_degree) {
  if (bond_angles.size() < kMinHubDegree) return kMinHubDegree - 1;
  std::vector<size_t> degrees;
  degrees.reserve(bond_angles.size());
  for (const auto& [neighbor, angle] : bond_angles) degrees.push_back(qubits[neighbor].bond_angles.size());
  std::ranges::sort(degrees);
  return std::clamp(2 * degrees[degrees.size() / 2], kMinHubDegree - 1, max_degree);
}

// Returns the root mean square of the angles of the bonds that remain without the `regular_degree` strongest ones.
double compute_excess_angle(const std::map<uint32_t, double>& bond_angles, size_t regular_degree) {
  std::vector<double> angles = sort_bond_angles(bond_angles);
  angles.resize(angles.size() - regular_degree);
  double squared_sum = 0;
  for (const double angle : angles) squared_sum += angle * angle;
  return std::sqrt(squared_sum / static_cast<double>(angles.size()));
}

std::vector<ModeList> list_distinct_generators(std::span<const Operation* const> operations,
                                               const std::atomic<bool>* cancelled) {
  std::vector<ModeList> generators;
  for (const Operation* operation : operations) {
    const auto* round = std::get_if<Round>(operation);
    if (round == nullptr) continue;
    for (const CompiledGate& gate : round->gates) generators.push_back(gate.generator);
  }
  std::ranges::sort(generators, [&](const ModeList& left, const ModeList& right) {
    check_cancellation(cancelled);
    return left < right;
  });
  generators.erase(std::ranges::unique(generators).begin(), generators.end());
  return generators;
}

size_t count_mask_bits(std::span<const uint64_t> mask) {
  size_t count = 0;
  for (const uint64_t word : mask) {
    if (word != 0) count += std::popcount(word);
  }
  return count;
}

// The degree of a generator is the number of generators that anticommute with it.
class GeneratorDegrees {
 public:
  GeneratorDegrees(std::span<const ModeList> generators, const AnticommutationMasks& masks)
      : generators_(generators), masks_(masks), degrees_(generators.size(), kUnknownDegree) {}

  // Returns the median degree of the `bit_count` generators in `mask`, from evenly spaced samples.
  size_t estimate_median_degree(std::span<const uint64_t> mask, size_t bit_count) {
    std::array<size_t, kMaxLatticeDegree> degrees{};
    size_t sample = 0;
    for (size_t word = 0, end_rank = 0; sample < degrees.size(); ++word) {
      if (mask[word] == 0) continue;
      const size_t first_rank = std::exchange(end_rank, end_rank + std::popcount(mask[word]));
      for (; sample * bit_count / degrees.size() < end_rank; ++sample) {
        uint64_t bits = mask[word];
        for (size_t rank = first_rank; rank < sample * bit_count / degrees.size(); ++rank) bits &= bits - 1;
        degrees[sample] = compute_degree(64 * word + std::countr_zero(bits));
      }
    }
    std::ranges::sort(degrees);
    return degrees[degrees.size() / 2];
  }

 private:
  static constexpr size_t kUnknownDegree = SIZE_MAX;

  size_t compute_degree(size_t index) {
    if (degrees_[index] == kUnknownDegree) {
      masks_.compute_mask(generators_[index], mask_);
      degrees_[index] = count_mask_bits(mask_);
    }
    return degrees_[index];
  }

  std::span<const ModeList> generators_;
  const AnticommutationMasks& masks_;
  std::vector<size_t> degrees_;
  std::vector<uint64_t> mask_;
};

}  // namespace

size_t count_qubits(std::span<const Mode> modes) {
  size_t count = modes.size();
  for (size_t index = 1; index < modes.size(); ++index) count -= (modes[index - 1] ^ modes[index]) == 1 ? 1 : 0;
  return count;
}

bool HubAnalysis::touches_hub(std::span<const Mode> modes) const {
  return !is_hub.empty() && std::ranges::any_of(modes, [&](Mode mode) { return is_hub[mode / 2]; });
}

HubAnalysis analyze_hubs(std::span<const Operation* const> operations, const Basis& basis,
                         const std::atomic<bool>* cancelled) {
  const uint32_t qubit_count = basis.get_qubit_count();
  HubAnalysis analysis;
  if (qubit_count <= kMinHubDegree) return analysis;
  std::vector<QubitAngles> qubits(qubit_count);
  for (const Operation* operation : operations) {
    check_cancellation(cancelled);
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
  const bool is_pauli_basis = basis.algebra == Algebra::kPauli;
  const size_t max_triple_count = is_pauli_basis ? kMaxSpinLatticeDegree : kMaxLatticeDegree;
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    check_cancellation(cancelled);
    analysis.correlation_angle = std::max(analysis.correlation_angle, qubits[qubit].long_string_angle);
    const std::map<uint32_t, double>& bond_angles = qubits[qubit].bond_angles;
    const size_t max_degree = is_pauli_basis ? compute_max_spin_degree(qubit, qubits) : kMaxLatticeDegree;
    const size_t regular_degree =
        qubits[qubit].triples.size() > max_triple_count ? 0 : compute_regular_degree(bond_angles, qubits, max_degree);
    if (bond_angles.size() <= regular_degree) continue;
    analysis.is_hub.resize(qubit_count);
    analysis.is_hub[qubit] = true;
    analysis.hub_bond_angle = std::max(analysis.hub_bond_angle, compute_excess_angle(bond_angles, regular_degree));
  }
  analysis.correlation_angle = std::max(analysis.correlation_angle, analysis.hub_bond_angle);
  // A single hub correlates its neighbors with each other only to second order.
  if (std::ranges::count(analysis.is_hub, true) == 1) analysis.hub_bond_angle = 0;
  return analysis;
}

void add_observable_hubs(std::span<const CompiledTerm> observable, std::span<const Operation* const> operations,
                         const Basis& basis, HubAnalysis& analysis, const std::atomic<bool>* cancelled) {
  const std::vector<ModeList> generators = list_distinct_generators(operations, cancelled);
  if (generators.size() < kMinHubDegree) return;
  // analyze_hubs covers the bonds of a short term, so only the longer generators count for it.
  std::vector<uint64_t> long_generator_mask((generators.size() + 63) / 64);
  for (size_t index = 0; index < generators.size(); ++index) {
    if (count_qubits(generators[index]) > kMaxBondQubitCount)
      long_generator_mask[index / 64] |= uint64_t{1} << index % 64;
  }
  const bool may_have_short_hubs = count_mask_bits(long_generator_mask) > kMaxLatticeDegree;
  const auto may_be_hub = [&](const CompiledTerm& term) {
    return may_have_short_hubs || count_qubits(term.modes) >= kMinHubDegree;
  };
  if (std::ranges::none_of(observable, may_be_hub)) return;
  const AnticommutationMasks masks(basis.algebra, basis.modes.size(), generators);
  GeneratorDegrees degrees(generators, masks);
  std::vector<uint64_t> mask;
  for (const CompiledTerm& term : observable) {
    if (!may_be_hub(term)) continue;
    check_cancellation(cancelled);
    const size_t qubit_count = count_qubits(term.modes);
    const bool is_long = qubit_count >= kMinHubDegree;
    masks.compute_mask(term.modes, mask);
    if (!is_long) std::ranges::transform(mask, long_generator_mask, mask.begin(), std::bit_and());
    const size_t degree = count_mask_bits(mask);
    const size_t min_degree = is_long ? kMinHubDegree : kMaxLatticeDegree + 1;
    if (degree < min_degree || degree <= 2 * degrees.estimate_median_degree(mask, degree)) continue;
    analysis.is_hub.resize(basis.get_qubit_count());
    for (const Mode mode : term.modes) analysis.is_hub[mode / 2] = true;
    // One rotation can give all branches of the term a value, so no angle bounds what a mean field misses. The
    // exception is a string of moderate length under local gates alone.
    if (analysis.correlation_angle > 0 || qubit_count > kMaxLatticeDegree)
      analysis.correlation_angle = std::max(analysis.correlation_angle, 1.0);
  }
}

void add_long_gate_hubs(std::span<const Operation* const> operations, const Basis& basis, HubAnalysis& analysis,
                        const std::atomic<bool>* cancelled) {
  PauliString string;
  for (const ModeList& generator : list_distinct_generators(operations, cancelled)) {
    if (count_qubits(generator) <= kMaxBondQubitCount) continue;
    check_cancellation(cancelled);
    basis.multiply_modes(generator, string);
    if (string.list_factors().size() <= kMaxBondQubitCount) continue;
    analysis.is_hub.resize(basis.get_qubit_count());
    for (const Mode mode : generator) analysis.is_hub[mode / 2] = true;
  }
}

}  // namespace paulimesh::correction
