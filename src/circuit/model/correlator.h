#pragma once

#include <array>
#include <complex>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "circuit/model/job.h"
#include "pauli/pauli_string.h"

namespace paulimesh {

// A is the propagated observable, and rho an initial state.
enum class CorrelatorKind : uint8_t {
  kTwoTime,         // Tr(rho A(t) B) for probes B.
  kOutOfTimeOrder,  // Tr(rho A(t) Z A(t) Z) for the Z of probe qubits. A is a Pauli string.
  // Tr(rho A_i(t) A_j(t)) for factors A_i. A is the sum of the products of factor k with Z on the tag qubit k, which
  // follows the job's qubits. No gate acts on a tag qubit, so the factors evolve independently.
  kEqualTime,
};

// The value right_coefficient Tr(rho A(t) P) + left_coefficient Tr(rho P A(t)).
struct ProbeTerm {
  uint32_t string_index = 0;  // Of P in Correlator::probe_strings.
  std::complex<double> right_coefficient{};
  std::complex<double> left_coefficient{};

  // `trace` is Tr(rho A(t) P).
  [[nodiscard]] std::complex<double> compute_value(std::complex<double> trace) const {
    return right_coefficient * trace + left_coefficient * std::conj(trace);
  }
};

// One point of the result, for each cutoff and parameter point.
struct CorrelatorOutput {
  std::string name_suffix;             // Follows Observable::name.
  std::vector<uint32_t> source_sites;  // Two for a bond, and otherwise one.
  std::vector<uint32_t> probe_sites;
  std::vector<ProbeTerm> probe_terms{};  // For kTwoTime.
  std::vector<double> probe_means{};     // [state], for a connected kTwoTime.
  uint32_t probe_qubit = 0;              // For kOutOfTimeOrder.
  uint32_t first_factor = 0;             // For kEqualTime.
  uint32_t second_factor = 0;
  std::vector<std::complex<double>> initial_values{};  // [state], at time 0.
};

// The sum of the real parts over all probes of one source is constant + source_factor Tr(rho A(t)).
struct SumRule {
  double constant = 0;
  double source_factor = 0;
};

// Returns the index of X, Y or Z in a Bloch vector.
inline size_t get_axis_index(Pauli pauli) { return pauli == Pauli::kX ? 0 : pauli == Pauli::kY ? 1 : 2; }

struct ProductState {
  std::vector<std::array<double, 3>> bloch_vectors;  // [qubit]: the expectation values of X, Y and Z.

  [[nodiscard]] bool is_diagonal() const;
  [[nodiscard]] bool is_maximally_mixed() const;
  // Whether each qubit is in an eigenstate of X, Y or Z.
  [[nodiscard]] bool is_stabilizer_state() const;
  // Returns the mean squared length of the Bloch vectors.
  [[nodiscard]] double compute_purity() const;
};

// Describes the values that are read from one propagated observable, in place of its expectation value.
struct Correlator {
  CorrelatorKind kind = CorrelatorKind::kTwoTime;
  std::string quantity{};  // The keyword of the job file.
  bool is_connected = false;
  std::vector<CorrelatorOutput> outputs{};  // Those of one source are consecutive.
  size_t probe_count = 0;                   // Of each source.
  std::vector<SparsePauli> probe_strings{};
  std::vector<double> factor_identity_coefficients{};  // One for each tag qubit; the observable omits them.
  uint32_t component_count = 1;  // An output of kEqualTime is the sum for this many consecutive pairs of factors.
  std::shared_ptr<const std::vector<ProductState>> product_states{};  // Null unless all states are products.
  std::vector<std::optional<SumRule>> sum_rules{};  // [state]; empty unless the probes add up to a conserved charge.
  double source_norm = 0;                           // Bounds the operator norm of A or a factor, without its identity.
  double probe_norm = 0;  // Bounds the change of a value when an operator of norm 1 is added to A or a factor.

  [[nodiscard]] uint32_t get_tag_count() const { return static_cast<uint32_t>(factor_identity_coefficients.size()); }
};

inline size_t count_outputs(const Observable& observable) {
  return observable.correlator ? observable.correlator->outputs.size() : 1;
}

inline std::string format_output_name(const Observable& observable, size_t output) {
  return observable.correlator ? observable.name + observable.correlator->outputs[output].name_suffix : observable.name;
}

}  // namespace paulimesh
