#pragma once

#include <optional>
#include <vector>

#include "circuit/job_file/json_field.h"
#include "circuit/model/parse_options.h"
#include "circuit/states/initial_state.h"

namespace paulimesh {

// Samples the Gibbs states of `occupations`, and returns kThermalChainCount states for each. Returns nothing if it has
// no "thermal" state.
std::optional<std::vector<InitialState>> read_thermal_states(const JsonField& root, const JsonField& occupations,
                                                             const ParseOptions& options);

}  // namespace paulimesh
