#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/program.h"

namespace paulimesh {

// Finds the gates of a list that anticommute with a term, in time proportional to the gates on the term's modes.
class GateIndex {
 public:
  // The gates must outlive the index.
  GateIndex(const Basis& basis, std::span<const CompiledGate* const> gates);

  // Appends indices into `gates` to `gate_indices`, in no particular order.
  void append_anticommuting_gates(std::span<const Mode> modes, std::vector<uint32_t>& gate_indices);

  // For each mode, the gates whose generators contain it.
  [[nodiscard]] const std::vector<std::vector<uint32_t>>& get_gates_of_mode() const { return gates_of_mode_; }

 private:
  Algebra algebra_;
  std::vector<std::vector<uint32_t>> gates_of_mode_;
  std::vector<uint32_t> odd_gates_;  // Two odd Majorana products anticommute if they share an even number of modes.
  std::vector<uint16_t> overlap_parities_;  // All 0 between calls.
};

}  // namespace paulimesh
