#pragma once

#include <cstddef>

#include "circuit/model/job.h"
#include "compiler/program.h"

namespace paulimesh {

// Selects one propagation of a job.
struct RunSelection {
  size_t observable = 0;
  size_t truncation = 0;
  size_t parameter_point = 0;
  bool halves_time_step = false;  // The run from which the Trotter error is estimated.
};

// The result depends only on the arguments, on every machine. Throws InvalidInput.
Program compile_program(const Job& job, const RunSelection& selection);

}  // namespace paulimesh
