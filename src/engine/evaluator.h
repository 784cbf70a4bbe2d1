#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "engine/terms/linear_table.h"
#include "pauli/basis.h"

namespace paulimesh {

// Expectation values of strings in product states. A string has a nonzero value only if it commutes with the state's
// stabilizer on every qubit. That condition is linear, so a 16-bit hash of it rules out nearly all other strings.
class Evaluator {
 public:
  static constexpr uint32_t kStatesPerWord = 4;

  Evaluator(const KeyFormat& format, const Basis& basis, std::span<const std::string> states);

  [[nodiscard]] const Basis& get_basis() const { return basis_; }
  [[nodiscard]] size_t get_state_count() const { return states_.size(); }
  // Each table has the hashes of kStatesPerWord states in a word.
  [[nodiscard]] const std::vector<LinearTable<uint64_t>>& get_syndromes() const { return syndromes_; }
  // Returns 1, -1 or 0. The phase of `string` is 0 or 2.
  [[nodiscard]] int get_expectation(const PauliString& string, size_t state_index) const;

 private:
  struct State {
    PauliString stabilizers;
    std::vector<uint64_t> negative_qubits;  // Those in the -1 eigenstate of their stabilizer.
  };

  const Basis& basis_;
  std::vector<State> states_;
  std::vector<LinearTable<uint64_t>> syndromes_;
};

}  // namespace paulimesh
