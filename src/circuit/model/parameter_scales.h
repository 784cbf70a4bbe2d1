#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

// Bounds, for each parameter, the sum of the magnitudes of its scales. The bits do not depend on the order of the
// gates.
class ScaleSumBounds {
 public:
  void add_gate(const UnitaryGate& gate) {
    for (const Rotation& rotation : gate.rotations) {
      for (const ParameterTerm& term : rotation.parameter_terms) {
        if (term.parameter >= usages_.size()) usages_.resize(term.parameter + size_t{1});
        Usage& usage = usages_[term.parameter];
        usage = {std::max(usage.max_scale, std::abs(term.scale)), usage.rotation_count + 1};
      }
    }
  }

  void add_layers(const std::vector<std::vector<Gate>>& layers) {
    for (const std::vector<Gate>& layer : layers) {
      for (const Gate& gate : layer) {
        if (const auto* unitary = std::get_if<UnitaryGate>(&gate)) add_gate(*unitary);
      }
    }
  }

  [[nodiscard]] double get_bound(size_t parameter) const {
    if (parameter >= usages_.size()) return 0;
    return usages_[parameter].max_scale * static_cast<double>(usages_[parameter].rotation_count);
  }

 private:
  struct Usage {
    double max_scale = 0;
    uint64_t rotation_count = 0;
  };

  std::vector<Usage> usages_;  // By parameter.
};

}  // namespace paulimesh
