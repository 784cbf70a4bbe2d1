#pragma once

#include "compiler/program.h"

namespace paulimesh {

// Gives `program` the basis and the symmetry group in which arithmetic version 2 stored its terms, which are needed to
// export them. No step of such a program is applied.
void choose_version_2_layout(Program& program, bool use_symmetry);

}  // namespace paulimesh
