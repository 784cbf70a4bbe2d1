#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "engine/terms/parity_set.h"
#include "pauli/basis.h"

namespace paulimesh {

// Expectation values of strings in product states. A string has a nonzero value only if it commutes with the state's
// stabilizer on every qubit. That condition is linear, so a few parities of modes rule out nearly all other strings.
class Evaluator {
 public:
  Evaluator(const Basis& basis, std::span<const std::string> states);

  [[nodiscard]] const Basis& get_basis() const { return basis_; }
  [[nodiscard]] size_t get_state_count() const { return states_.size(); }
  // For each state, parities that are all even for a string with a nonzero value.
  [[nodiscard]] const std::vector<ParitySet>& get_checks() const { return checks_; }
  // Returns 1, -1 or 0. The phase of `string` is 0 or 2.
  [[nodiscard]] int get_expectation(const PauliString& string, size_t state_index) const;

 private:
  struct State {
    PauliString stabilizers;
    std::vector<uint64_t> negative_qubits;  // Those in the -1 eigenstate of their stabilizer.
  };

  const Basis& basis_;
  std::vector<State> states_;
  std::vector<ParitySet> checks_;
};

}  // namespace paulimesh
