#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "circuit/states/prepared_state.h"
#include "compiler/program.h"
#include "engine/orbits/orbit_map.h"
#include "engine/terms/parity_set.h"
#include "pauli/mode_multiplier.h"

namespace paulimesh {

class DiagonalStates;

// Expectation values of strings in product states. A string has a nonzero value only if it commutes with the state's
// stabilizer on every qubit. That condition is linear, so a few parities of modes rule out nearly all other strings.
class Evaluator {
 public:
  // `orbits` may be null. The states of `program` need not be symmetric.
  Evaluator(const Basis& basis, const Program& program, const OrbitMap* orbits = nullptr);

  [[nodiscard]] const Basis& get_basis() const { return basis_; }
  [[nodiscard]] size_t get_state_count() const { return states_.size() + prepared_states_.size(); }
  // If a string or one of its images has a nonzero value, then all parities of one of these sets are even.
  [[nodiscard]] const std::vector<ParitySet>& get_checks() const { return checks_; }
  // The same sets, each as a word with the parities that each mode changes.
  [[nodiscard]] const std::vector<std::vector<uint64_t>>& get_shared_checks_by_mode() const { return shared_checks_; }
  // Such words for each state in turn: one set without a symmetry, and otherwise as many as its images need.
  [[nodiscard]] const std::vector<std::vector<uint64_t>>& get_checks_by_mode() const { return checks_by_mode_; }
  // By state, the words for PreparedState::get_dominant_parities. Empty for a state without small values.
  [[nodiscard]] const std::vector<std::vector<uint64_t>>& get_dominant_checks_by_mode() const {
    return dominant_checks_by_mode_;
  }
  // Returns false only if `modes` and its images have the value 0 in all states.
  [[nodiscard]] bool may_have_value(std::span<const Mode> modes) const;
  // Returns 1, -1 or 0 for a product of Pauli eigenstates. The phase of `string` is 0 or 2.
  [[nodiscard]] double get_expectation(const PauliString& string, size_t state_index) const;
  // Adds the value of `string` in each state to `sums`.
  void add_expectations(const PauliString& string, std::span<double> sums) const;
  // Adds, for each state, the values of the images of `modes` under all elements of the group to `sums`, with the signs
  // that the images have in a symmetric operator. `product` is scratch memory. Without orbits, the group is trivial.
  void add_image_expectations(std::span<const Mode> modes, PauliString& product, std::span<double> sums) const;

 private:
  struct State {
    explicit State(std::string_view symbols);

    PauliString stabilizers;
    std::vector<uint64_t> negative_qubits;  // Those in the -1 eigenstate of their stabilizer.
  };

  void create_orbit_evaluators();
  // Each string with a nonzero value is a product of `generators`, which are only needed with a symmetry.
  [[nodiscard]] std::vector<std::vector<uint64_t>> list_image_checks(const std::vector<uint64_t>& odd_checks,
                                                                     std::span<const ModeList> generators) const;
  [[nodiscard]] std::vector<std::vector<uint64_t>> list_stabilizer_checks(const PauliString& stabilizers) const;

  const Basis& basis_;
  ModeMultiplier multiplier_;
  const OrbitMap* orbits_;
  std::vector<State> states_;
  std::span<const std::shared_ptr<const PreparedState>> prepared_states_;
  std::vector<std::pair<size_t, std::shared_ptr<const OrbitEvaluator>>> orbit_evaluators_;  // With their states.
  std::vector<size_t> string_states_;                      // The indices of the other states.
  std::shared_ptr<const DiagonalStates> diagonal_states_;  // May be null.
  std::vector<ParitySet> checks_;
  std::vector<std::vector<uint64_t>> shared_checks_;
  std::vector<std::vector<uint64_t>> checks_by_mode_;
  std::vector<std::vector<uint64_t>> dominant_checks_by_mode_;
};

}  // namespace paulimesh
