#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "compiler/program.h"

namespace paulimesh {

// The gates of the next few steps and a sample of their branches. It points into the program and the sampled terms.
struct TrafficModel {
  struct Gate {
    const ModeList* generator = nullptr;
    double traffic = 0;  // The gate's estimated fraction of all branches; always positive.
  };
  struct BranchingTerm {
    const ModeList* modes = nullptr;
    std::vector<uint32_t> gate_indices;
  };

  Algebra algebra = Algebra::kPauli;
  std::vector<Gate> gates;
  std::vector<std::vector<uint32_t>> gates_of_mode;  // The gates whose generators contain each mode.
  std::vector<BranchingTerm> branching_terms;
  uint64_t branch_count = 0;  // Over `branching_terms`.
};

TrafficModel build_traffic_model(const Program& program, size_t step_index,
                                 std::span<const CompiledTerm> branching_terms);

}  // namespace paulimesh
