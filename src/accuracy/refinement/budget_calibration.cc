#include "accuracy/refinement/budget_calibration.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include <boost/pending/disjoint_sets.hpp>

#include "accuracy/correction/step_circuit.h"
#include "circuit/states/prepared_state.h"

// The error bars of budgets scale with the reference values of the lost strings, and all budgets lose the same long
// strings. So they fail if an initial state gives those strings values that the reference's cumulants do not imply.
// See journal/bug-1521-budget-bar-in-entangled-state.md.

namespace paulimesh {
namespace {

// In qubits. A spin reference has the cumulants of two qubits, and a fermion reference those of a pair of two sites.
constexpr size_t kMaxSpinClusterSize = 2;
constexpr size_t kMaxFermionClusterSize = 4;
constexpr double kExpectationResolution = 1e-6;

// Tests whether a state is a product of small pure clusters, each of which the gates connect. Qubit q has the modes 2q
// and 2q + 1 of the initial basis.
class ClusterAnalyzer {
 public:
  ClusterAnalyzer(const PreparedState& state, const Program& program)
      : state_(state),
        program_(program),
        basis_(*program.initial_basis),
        first_qubits_(basis_.get_qubit_count(), kUnassigned) {
    for (const PauliString& mode : basis_.modes) mode_parities_.push_back(state.get_parities(mode));
  }

  // Can be called once.
  bool has_only_local_clusters(size_t max_cluster_size) {
    return assign_clusters(max_cluster_size) && are_clusters_connected();
  }

 private:
  static constexpr size_t kUnassigned = SIZE_MAX;

  // Returns false if a qubit is in no pure cluster of at most `max_cluster_size` qubits.
  bool assign_clusters(size_t max_cluster_size) {
    const size_t qubit_count = first_qubits_.size();
    for (size_t first = 0; first < qubit_count; ++first) {
      if (first_qubits_[first] != kUnassigned) continue;
      std::vector<size_t> cluster{first};
      while (!is_pure_cluster(cluster)) {
        if (cluster.size() == max_cluster_size) return false;
        size_t partner = cluster.back() + 1;
        while (partner < qubit_count && (first_qubits_[partner] != kUnassigned || !are_correlated(first, partner)))
          ++partner;
        if (partner == qubit_count) return false;
        cluster.push_back(partner);
      }
      for (const size_t qubit : cluster) first_qubits_[qubit] = first;
    }
    return true;
  }

  [[nodiscard]] bool are_clusters_connected() const {
    boost::disjoint_sets_with_storage<> components(first_qubits_.size());
    for (const CompiledGate* gate : correction::list_rotations(get_first_repetition(program_))) {
      for (const size_t mode : gate->generator) {
        for (const size_t other_mode : gate->generator) {
          if (first_qubits_[mode / 2] == first_qubits_[other_mode / 2]) components.union_set(mode / 2, other_mode / 2);
        }
      }
    }
    for (size_t qubit = 0; qubit < first_qubits_.size(); ++qubit) {
      if (components.find_set(qubit) != components.find_set(first_qubits_[qubit])) return false;
    }
    return true;
  }

  // `mode_mask` has two bits for each of the ascending `qubits`, which select its modes.
  double compute_expectation_magnitude(std::span<const size_t> qubits, uint32_t mode_mask) {
    uint64_t parities = 0;
    modes_.clear();
    for (size_t bit = 0; bit < 2 * qubits.size(); ++bit) {
      if ((mode_mask >> bit & 1) == 0) continue;
      modes_.push_back(static_cast<Mode>(2 * qubits[bit / 2] + bit % 2));
      parities ^= mode_parities_[modes_.back()];
    }
    if (parities != 0) return 0;
    basis_.multiply_modes(modes_, string_);
    return std::abs(state_.get_expectation(string_));
  }

  bool is_pure_cluster(std::span<const size_t> qubits) {
    double square_sum = 1;
    for (uint32_t mode_mask = 1; mode_mask < 1U << (2 * qubits.size()); ++mode_mask) {
      const double magnitude = compute_expectation_magnitude(qubits, mode_mask);
      square_sum += magnitude * magnitude;
    }
    return square_sum / (1U << qubits.size()) > 1 - kExpectationResolution;
  }

  bool are_correlated(size_t first, size_t second) {
    const std::array qubits{first, second};
    for (const uint32_t first_mask : {1, 2, 3}) {
      for (const uint32_t second_mask : {4, 8, 12}) {
        const double magnitude = compute_expectation_magnitude(qubits, first_mask | second_mask);
        if (magnitude == 0) continue;
        const double product =
            compute_expectation_magnitude(qubits, first_mask) * compute_expectation_magnitude(qubits, second_mask);
        if (std::abs(magnitude - product) > kExpectationResolution) return true;
      }
    }
    return false;
  }

  const PreparedState& state_;
  const Program& program_;
  const Basis& basis_;
  std::vector<size_t> first_qubits_;  // By qubit: the lowest one of its cluster.
  std::vector<uint64_t> mode_parities_;
  ModeList modes_;
  PauliString string_;
};

// Whether each of the job's qubits has a Bloch vector of length 1.
bool is_pure_qubit_product(const PreparedState& state, uint32_t qubit_count) {
  for (uint32_t qubit = 0; qubit < qubit_count; ++qubit) {
    double square_sum = 0;
    for (const Pauli pauli : {Pauli::kX, Pauli::kY, Pauli::kZ}) {
      const double expectation = state.get_expectation(PauliString(qubit_count, {{qubit, pauli}}));
      square_sum += expectation * expectation;
    }
    if (square_sum < 1 - kExpectationResolution) return false;
  }
  return true;
}

bool is_calibrated_fermion_state(const PreparedState& state, const Program& program) {
  // The bars miss the reference's error for strings of 4 or more modes even in a Fermi sea or in singlets; see
  // journal/bug-1062-quartic-observable-in-prepared-state.md.
  if (std::ranges::any_of(program.observable, [](const CompiledTerm& term) { return term.modes.size() > 2; }))
    return false;
  const Basis& basis = *program.initial_basis;
  const bool is_gaussian = state.make_orbit_evaluator(basis, {}) != nullptr;
  return is_gaussian || is_pure_qubit_product(state, basis.get_qubit_count()) ||
         ClusterAnalyzer(state, program).has_only_local_clusters(kMaxFermionClusterSize);
}

bool is_calibrated_spin_state(const PreparedState& state, const Program& program) {
  // As for fermions, the bars miss a correlation's error in a state of pairs; see
  // journal/bug-1682-distant-correlation-from-singlets.md.
  const bool has_correlation = std::ranges::any_of(
      program.observable, [](const CompiledTerm& term) { return term.modes.front() / 2 != term.modes.back() / 2; });
  return ClusterAnalyzer(state, program).has_only_local_clusters(has_correlation ? 1 : kMaxSpinClusterSize);
}

}  // namespace

bool has_calibrated_error_bars(const Program& program) {
  const Basis& basis = *program.initial_basis;
  return std::ranges::all_of(program.prepared_states, [&](const std::shared_ptr<const PreparedState>& state) {
    // The noise of a Gibbs state's chains inflates the error bars of cutoffs (journal/thermal-states.md).
    if (state == nullptr || state->is_diagonal_product() || state->is_sampled()) return true;
    return basis.algebra == Algebra::kMajorana ? is_calibrated_fermion_state(*state, program)
                                               : is_calibrated_spin_state(*state, program);
  });
}

}  // namespace paulimesh
