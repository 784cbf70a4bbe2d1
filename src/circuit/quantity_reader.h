#pragma once

#include "circuit/hubbard_model.h"
#include "circuit/job.h"
#include "circuit/json_field.h"

namespace paulimesh {

// Reads an object with the field "quantity". The name describes the quantity, and the terms are not merged.
Observable read_quantity(const JsonField& field, const HubbardModel& model);

}  // namespace paulimesh
