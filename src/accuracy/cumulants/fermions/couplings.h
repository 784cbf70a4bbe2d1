#pragma once

#include <array>
#include <span>
#include <vector>

#include "accuracy/cumulants/fermions/block.h"
#include "compiler/program.h"
#include "engine/matrix/layer_schedule.h"

namespace paulimesh::cumulants::fermions {

// A quadratic gate adds `angle` times the moment in which `target` replaces the mode.
struct Hop {
  Mode target = 0;
  float angle = 0;
  float variance = 0;  // This gate's share of the squared sum of its generator's angles over a period.
};

// A quartic gate adds `angle` times the moment in which `targets` replace the mode. To a moment that starts with
// `targets`, it adds -`angle` times the moment in which the mode replaces them.
struct Interaction {
  std::array<Mode, 3> targets{};
  float angle = 0;
  float variance = 0;
};

// The sum of the gates of some layers, by mode. All generators have 2 or 4 modes.
struct Couplings {
  Couplings(size_t mode_count, std::span<const matrix::Layer> layers, std::span<const matrix::Layer> period);

  std::vector<std::vector<Hop>> hops;
  std::vector<std::vector<Interaction>> interactions;
  // The largest of any mode: the 1-norm of its hops' angles, and the 2-norm of its interactions' angles.
  float hop_norm = 0;
  float interaction_norm = 0;

  // These return the sum of the squared angles of all gates, and of the quartic ones.
  [[nodiscard]] double get_variance(size_t mode) const;
  [[nodiscard]] double get_interaction_variance(size_t mode) const;
  // Calls `visit(branch, hop)` for each quadratic gate that anticommutes with `block`.
  template <typename Visitor>
  void visit_hop_branches(const Block& block, const Visitor& visit) const {
    for (size_t position = 0; position < block.get_length(); ++position) {
      for (const Hop& hop : hops[block.modes[position]]) {
        if (!block.has_mode(hop.target)) visit(block.replace_mode(position, hop.target), hop);
      }
    }
  }
};

// Returns the probability of each mode in a random walk that starts at the modes of `observable`, and follows each gate
// with a probability proportional to its squared angle.
std::vector<double> compute_mode_probabilities(const Couplings& couplings, std::span<const CompiledTerm> observable);

}  // namespace paulimesh::cumulants::fermions
