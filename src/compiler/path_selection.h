#pragma once

#include "compiler/program.h"

namespace paulimesh {

// Sets Program::round_path and, with `use_symmetry`, Program::symmetry. Both depend only on the first repetition,
// so a job with more repetitions has the same leading steps.
void choose_round_path(Program& program, bool use_symmetry);

}  // namespace paulimesh
