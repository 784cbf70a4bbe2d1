#pragma once

#include <cstdint>

#include "circuit/model/job.h"

namespace paulimesh {

// What a time limit needs to know of the gates of one repetition.
struct CircuitProfile {
  // Of a flat list of gates, it is the longest chain of non-Clifford gates in which neighbors share a qubit.
  uint64_t layer_count = 0;
  bool has_noise = false;
};

// `job` must have been parsed with its gates.
CircuitProfile profile_circuit(const Job& job);

}  // namespace paulimesh
