#pragma once

#include "circuit/job_file/json_field.h"
#include "circuit/model/job.h"
#include "circuit/model/model.h"

namespace paulimesh {

// Reads an object with the field "quantity". The name describes the quantity, and the terms are not merged.
Observable read_quantity(const JsonField& field, const Model& model);

}  // namespace paulimesh
