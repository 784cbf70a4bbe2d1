#pragma once

#include <vector>

#include "circuit/job_file/correlator_context.h"
#include "circuit/model/job.h"

namespace paulimesh {

// Reads the field `observable` or `observables` of the job.
std::vector<Observable> read_observables(CorrelatorContext& context);

// Sets Observable::summary for the observables of `job`, whose model and initial states are already read.
void summarize_observables(Job& job, bool computes_initial_values);

}  // namespace paulimesh
