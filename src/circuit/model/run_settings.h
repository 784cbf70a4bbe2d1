#pragma once

#include <cstddef>

#include "circuit/model/job.h"

namespace paulimesh {

// Returns the truncation with index `truncation` in the units of the coefficients of observable `observable`.
Truncation scale_truncation(const Job& job, size_t observable, size_t truncation);

// Returns `job`, which has a model, with half its time step, twice its steps and no gradient.
Job halve_time_step(Job job);

}  // namespace paulimesh
