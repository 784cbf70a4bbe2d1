#pragma once

#include <cmath>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "accuracy/correction/step_circuit.h"
#include "compiler/program.h"

namespace paulimesh::sampling {

// The exact action of a round or of a noise layer on one string, in the convention of Basis.
class BranchingStage {
 public:
  // A branch is its amplitude times `factor` times the string, and times i if those two anticommute.
  struct Branch {
    const ModeList* factor = nullptr;
    double amplitude = 0;
    double l1_growth = 1;     // The factor by which its gate or channel multiplies the 1-norm of such a string.
    uint32_t next_index = 0;  // The `first_index` from which the stage acts on the branch.
  };

  // `round` and `layer` must outlive the object. `basis` gives only the algebra and the number of modes.
  BranchingStage(const Basis& basis, const Round& round);
  BranchingStage(const Basis& basis, const NoiseLayer& layer);

  // Applies the gates or channels from `first_index` on to the string `modes`. Calls `visit_branch` for each branch,
  // and returns the factor of the string itself.
  template <typename Visitor>
  double apply_entries(std::span<const Mode> modes, uint32_t first_index, const Visitor& visit_branch) const {
    double factor = 1;
    double channel_factor = 1;
    uint32_t end_index = 0;
    masks_.visit_strings(modes, first_index, [&](uint32_t index) {
      const Entry& entry = entries_[index];
      if (index >= end_index) {
        factor *= std::exchange(channel_factor, 1);
        end_index = entry.end_index;
      } else if (entry.branch_factor != nullptr) {
        return;  // The string also anticommutes with the Z of this damping channel.
      }
      channel_factor -= entry.loss;
      if (entry.branch_factor == nullptr) return;
      visit_branch(
          Branch{entry.branch_factor, factor * entry.amplitude, channel_factor + std::abs(entry.amplitude), end_index});
    });
    return factor * channel_factor;
  }

 private:
  // Applies to the strings that anticommute with its string in `masks_`. A gate has one entry, a Pauli channel one for
  // each error, and a damping channel one for Z and then one for X.
  struct Entry {
    const ModeList* branch_factor = nullptr;  // Null without a branch.
    double amplitude = 0;
    double loss = 0;         // A gate or channel multiplies a string by 1 minus the sum of these.
    uint32_t end_index = 0;  // Of the entries of its gate or channel.
  };

  std::vector<Entry> entries_;
  correction::AnticommutationMasks masks_;
};

}  // namespace paulimesh::sampling
