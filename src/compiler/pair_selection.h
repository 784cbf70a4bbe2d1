#pragma once

#include "compiler/program.h"

namespace paulimesh {

// Sets Program::pair_selection and, with `use_symmetry`, Program::symmetry. Both depend only on the first repetition,
// so a job with more repetitions has the same leading steps.
void choose_pair_selection(Program& program, bool use_symmetry);

}  // namespace paulimesh
