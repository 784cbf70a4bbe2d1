#pragma once

#include <span>
#include <unordered_map>

#include "compiler/program.h"

namespace paulimesh {

// Tells which round groups of a program share their cached pairs. A group of a repeated step shares them with its
// repetitions. The groups of all other steps do if they have equal generators, as under time-dependent coefficients.
class GroupUses {
 public:
  struct Use {
    const Operation* key;  // The first round of the first group with these pairs.
    bool is_last;
  };

  explicit GroupUses(std::span<const GrowthStep> steps);

  // `position` is that of the group's first round in the operations of the step.
  [[nodiscard]] Use get_use(size_t step_index, size_t position) const;

 private:
  std::span<const GrowthStep> steps_;
  std::unordered_map<const void*, size_t> last_steps_;     // By list of operations.
  std::unordered_map<const Operation*, Use> shared_uses_;  // By the first round of a group that shares by generators.
};

}  // namespace paulimesh
