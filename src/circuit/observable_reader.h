#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "circuit/hubbard_model.h"
#include "circuit/job.h"
#include "circuit/json_field.h"

namespace paulimesh {

// Reads the field `observable` or `observables` of `root`.
std::vector<Observable> read_observables(const JsonField& root, uint32_t qubit_count,
                                         const std::optional<HubbardModel>& model);

}  // namespace paulimesh
