#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "circuit/job_file/json_field.h"
#include "circuit/model/job.h"
#include "circuit/model/model.h"

namespace paulimesh {

// Reads the field `observable` or `observables` of `root`.
std::vector<Observable> read_observables(const JsonField& root, uint32_t qubit_count,
                                         const std::optional<Model>& model);

// Sets Observable::summary for the observables of `job`, whose model and initial states are already read.
void summarize_observables(Job& job, bool computes_initial_values);

}  // namespace paulimesh
