#pragma once

#include <optional>

#include "compiler/program.h"

namespace paulimesh {

// Sets Program::round_path and, with `use_symmetry`, Program::symmetry. Both are the same for every repetition count
// from 2 on, so that such a job can be extended from its final operator.
// A program with a term budget gets every symmetry, with its round groups, and does not use Program::round_path.
// The steps from `step_count` on only restrict the group, and are removed.
void choose_round_path(Program& program, bool use_symmetry, size_t step_count);

// Returns the program that the job of `program`, which has a tolerance, compiles to with its cutoffs times
// 2^`exponent`.
Program scale_cutoffs(const Program& program, int exponent);

// Returns the program that the same job compiles to with a term budget of 1, or nothing if it can have none.
std::optional<Program> make_budget_program(const Program& program);

}  // namespace paulimesh
