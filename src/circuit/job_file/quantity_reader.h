#pragma once

#include "circuit/job_file/json_field.h"
#include "circuit/model/hubbard_model.h"
#include "circuit/model/job.h"

namespace paulimesh {

// Reads an object with the field "quantity". The name describes the quantity, and the terms are not merged.
Observable read_quantity(const JsonField& field, const HubbardModel& model);

}  // namespace paulimesh
