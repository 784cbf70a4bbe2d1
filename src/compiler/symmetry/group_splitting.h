#pragma once

#include <cstddef>

#include "compiler/program.h"

namespace paulimesh {

// Replaces each round group of more than `max_round_count` rounds by consecutive groups that commute with each other
// and with Program::symmetry. The first of them has the gates closest to the observable, so the others stay idle while
// the operator is local. Returns false, and leaves `program` unchanged, if a group has no such parts.
bool split_wide_groups(Program& program, size_t max_round_count);

}  // namespace paulimesh
