#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "accuracy/correction/step_circuit.h"
#include "accuracy/correction/term_sampler.h"

namespace paulimesh::correction {

// The correction evaluates a branch halfway through its round. In fact the later gates of the round act on it in full,
// and the earlier ones not at all. That averages out only to first order in the angles, and only if all branches of a
// string in the round are evaluated. This class samples the difference.
class PositionSampler {
 public:
  // On average, the branch is `branch_factor` times itself plus `path_factor` times the string `path_modes`.
  struct Path {
    double branch_factor = 1;
    double path_factor = 0;
    std::span<const Mode> path_modes{};  // Valid until the next call.
  };

  // Starts the branches of a term.
  void set_seed(uint64_t seed) {
    sample_.random_state = seed;
    gates_.clear();
  }
  // Returns the reciprocal of the probability with which the next branch is sampled, or 0 if it is not. The probability
  // falls with the gates of the last path, which keeps the time for a branch constant.
  double draw_weight() {
    constexpr double kGatesPerBranch = 8;
    sample_.threshold = static_cast<double>(gates_.size());
    return sample_.draw_weight(kGatesPerBranch);
  }
  // Moves the branch `modes` of gate `gate_index` to the middle of `stage`. The branches of its string are evaluated
  // from gate `first_evaluated_index` on.
  Path sample_path(Algebra algebra, const Stage& stage, uint32_t first_evaluated_index, uint32_t gate_index,
                   std::span<const Mode> modes);

 private:
  // The 1-norms of paths, by the number of further gates that they require.
  using PathNorms = std::array<double, 3>;
  struct PathGate {
    uint32_t index = 0;
    double tangent = 0;  // Of half the angle.
    PathNorms later_norms{};
  };

  double draw_uniform();

  Sample sample_;
  std::vector<PathGate> gates_;
  ModeList path_modes_;
  ModeList product_modes_;
};

}  // namespace paulimesh::correction
