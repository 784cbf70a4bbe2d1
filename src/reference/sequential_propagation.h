#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "compiler/program.h"
#include "engine/state/run_result.h"
#include "partition/partition_map.h"

namespace paulimesh {

// An operator on the user's qubits, without its identity term.
using PauliSum = std::map<SparsePauli, double>;

struct SequentialResult {
  PauliSum terms;
  std::vector<std::vector<double>> values;  // [state][repetition]
  std::vector<StepRecord> steps;            // `truncated_l1` is the exact sum of the truncated magnitudes.
  uint64_t branch_count = 0;                // Terms that passed the branch test, summed over gates.
  uint64_t remote_branch_count = 0;         // Those whose partner string has another owner.
};

// Applies the truncation rule to Pauli strings, one gate at a time. `program` is unitary and has no weight limits.
// It supplies the gate order and the sweep positions. Owners come from `map`; without one, no branch is remote.
SequentialResult propagate_sequentially(const Program& program, const PartitionMap* map = nullptr);

// Returns the modes of `basis` whose product is `string`, up to a phase.
ModeList decompose_string(const Basis& basis, const PauliString& string);

}  // namespace paulimesh
