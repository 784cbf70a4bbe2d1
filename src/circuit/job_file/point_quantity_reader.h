#pragma once

#include <optional>

#include "circuit/job_file/correlator_context.h"
#include "circuit/job_file/json_field.h"
#include "circuit/model/job.h"

namespace paulimesh {

// Returns whether the operator of the quantity `field` differs between the steps or parameter points of `model`.
bool has_point_dependence(const JsonField& field, const Model& model);

// Reads such a quantity, with Observable::point_terms. A point has the coefficients of its parameters and of the step
// that precedes its output; the initial state has those of the first step. `map_site` is as in read_quantity.
Observable read_point_quantity(const JsonField& field, const CorrelatorContext& context,
                               std::optional<uint32_t> map_site);

}  // namespace paulimesh
