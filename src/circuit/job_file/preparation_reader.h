#pragma once

#include <span>

#include "circuit/job_file/json_field.h"
#include "circuit/job_file/state_reader.h"
#include "circuit/model/job.h"
#include "circuit/model/parse_options.h"

namespace paulimesh {

// Sets the job's initial states to `states` after `preparation`, which may be null. Returns false, and leaves the
// preparation out, if it has noise, has parameters that vary, or gives a state without an efficient form. With
// such parameters it sets Job::parametric_preparation.
// `fixed_parameter_values` is empty unless the job needs only that point. `root` is the subject of errors.
bool set_initial_states(const JsonField& root, std::span<const InitialState> states, const Circuit* preparation,
                        std::span<const double> fixed_parameter_values, const ParseOptions& options, Job& job);

}  // namespace paulimesh
