#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "circuit/model/job.h"
#include "compiler/encoding.h"

namespace paulimesh {

// The quarter turn that reduce_angle splits off a large angle lengthens the compiled generators of other rotations.
// Returns the largest length without those quarter turns: a rotation's number of Pauli factors, or of modes in
// `encoding` if that is smaller. Returns nothing if no angle is split, or if `circuit` has Clifford gates of its own.
std::optional<size_t> find_max_unsplit_rotation_length(const Circuit& circuit, std::span<const double> parameter_values,
                                                       const Encoding& encoding);

}  // namespace paulimesh
