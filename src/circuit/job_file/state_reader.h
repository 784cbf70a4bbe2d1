#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "circuit/job_file/json_field.h"
#include "circuit/model/model.h"
#include "circuit/model/parse_options.h"
#include "circuit/states/initial_state.h"

namespace paulimesh {

// Reads "initial_states", or "occupations" of a model of fermions with spin. `model` may be null.
std::vector<InitialState> read_initial_states(const JsonField& root, uint32_t qubit_count, const Model* model,
                                              const ParseOptions& options);

}  // namespace paulimesh
