#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "compiler/program.h"

namespace paulimesh {

// Which gates can act on the observable in a forward pass, judged by the modes that its strings can contain.
class LightCone {
 public:
  using Position = std::pair<size_t, size_t>;  // Indices into Program::steps and GrowthStep::operations.

  explicit LightCone(const Program& program);

  // Returns false only if `gate`, of the round at `position`, commutes with all strings of the operator there.
  [[nodiscard]] bool contains_gate(const CompiledGate& gate, Position position) const;

 private:
  Algebra algebra_;
  std::vector<Position> first_positions_;  // For each mode, the first position at which a string can contain it.
  Position end_position_{SIZE_MAX, 0};     // From here on, all gates count.
};

}  // namespace paulimesh
