#pragma once

#include <cstddef>
#include <span>

#include "accuracy/refinement/error_estimate.h"

namespace paulimesh {

// estimate_run_errors for runs with RunResult::correlator, whose rows take the place of the states. The estimates are
// the real parts, and the errors cover the modulus of the complex error.
ErrorEstimates estimate_correlator_errors(std::span<const ComparedRun> runs, size_t index, const ErrorModel& model);

}  // namespace paulimesh
