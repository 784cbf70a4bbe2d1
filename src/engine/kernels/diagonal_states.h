#pragma once

#include <memory>
#include <span>
#include <vector>

#include "compiler/program.h"
#include "pauli/pauli_string.h"

namespace paulimesh {

// Product states that are diagonal in the computational basis, pure or mixed. One pass over a string's factors
// evaluates it in all of them.
class DiagonalStates {
 public:
  // Returns null unless `program` has several states, all of this kind, whose table is small enough.
  static std::shared_ptr<const DiagonalStates> collect_states(const Program& program, uint32_t qubit_count);

  // Adds the value of `string` in each state to `sums`. Its phase is 0 or 2.
  void add_expectations(const PauliString& string, std::span<double> sums) const;

 private:
  std::vector<double> means_;  // [qubit x state count + state]: the value of Z.
};

}  // namespace paulimesh
