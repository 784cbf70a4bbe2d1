#pragma once

#include "circuit/job_file/correlator_context.h"

namespace paulimesh {

// Reads an object with the field "correlator". The terms of the result are those of the source.
Observable read_two_time_correlator(const JsonField& field, CorrelatorContext& context);

}  // namespace paulimesh
