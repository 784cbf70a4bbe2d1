#pragma once

#include "compiler/program.h"

namespace paulimesh {

// Sets Program::round_path and, with `use_symmetry`, Program::symmetry. Both are the same for every repetition count
// from 2 on, so that such a job can be extended from its final operator.
// The steps from `step_count` on only restrict the group, and are removed.
void choose_round_path(Program& program, bool use_symmetry, size_t step_count);

// Returns the program that the job of `program`, which has a tolerance, compiles to with its cutoffs times
// 2^`exponent`.
Program scale_cutoffs(const Program& program, int exponent);

}  // namespace paulimesh
