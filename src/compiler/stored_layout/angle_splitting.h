#pragma once

#include <optional>

#include "compiler/program.h"

namespace paulimesh {

// Undoing a synthesis can leave the sum of all steps' fields as one last layer of large rotations. Returns `program`
// with each angle above `max_angle` in the first round group of a repetition applied as four equal rotations, if there
// is such an angle and that group is a small part of the repetition.
std::optional<Program> split_leading_rotations(const Program& program, double max_angle);

}  // namespace paulimesh
