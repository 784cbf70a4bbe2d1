#pragma once

#include <cstdint>
#include <vector>

#include "circuit/model/job.h"

// Upper bounds on the memory of gates, with the allocator's overhead.
namespace paulimesh {

uint64_t count_gate_bytes(const UnitaryGate& gate);
uint64_t count_layer_bytes(const std::vector<Gate>& layer);

}  // namespace paulimesh
