#pragma once

#include <cstddef>

#include "circuit/model/job.h"

namespace paulimesh {

// Returns `job`, which has `point_layer_counts`, without them and with the circuit and the states of parameter point
// `point`.
Job select_point_circuit(const Job& job, size_t point);

}  // namespace paulimesh
