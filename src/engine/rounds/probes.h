#pragma once

#include <cstddef>
#include <cstdint>

#include "engine/rounds/scaling_span.h"

namespace paulimesh {

// Sets the probes of the gates of `scaling_span`, and the strengths that follow from them, for one step of the program.
// The forward and the backward pass get the same probes up to their sign.
void assign_probes(ScalingSpan& scaling_span, size_t program_step, bool is_inverse, uint32_t arithmetic_version);

}  // namespace paulimesh
