#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "circuit/model/job.h"

namespace paulimesh {

// recover_rotations carries a field along Z through XX + YY blocks and emits only its differences, which drift and
// spread over all layers. This function moves them back to one layer of each Trotter step. `rotations` is a result of
// recover_rotations, and the result has the same product. Returns nothing if there are no such fields.
std::optional<std::vector<Rotation>> balance_phases(std::span<const Rotation> rotations, uint32_t qubit_count);

}  // namespace paulimesh
