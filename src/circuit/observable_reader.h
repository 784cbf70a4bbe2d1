#pragma once

#include <cstdint>
#include <vector>

#include "circuit/job.h"
#include "circuit/json_field.h"

namespace paulimesh {

// Reads the field `observable` or `observables` of `root`.
std::vector<Observable> read_observables(const JsonField& root, uint32_t qubit_count);

}  // namespace paulimesh
