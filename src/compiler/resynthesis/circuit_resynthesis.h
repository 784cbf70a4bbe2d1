#pragma once

#include <optional>
#include <span>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

// Undoes a transpiler's synthesis of two-qubit blocks, and its rounding errors: angles within kSynthesisTolerance of
// each other or of a quarter turn become equal. `gates` and the result are in circuit order. Returns nothing if `gates`
// show no sign of a synthesis, have noise, or would not become cheaper. Throws InvalidInput.
std::optional<std::vector<Rotation>> undo_synthesis(std::span<const Gate> gates, uint32_t qubit_count);

}  // namespace paulimesh
