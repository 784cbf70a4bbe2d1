#pragma once

#include "circuit/job_file/json_field.h"
#include "circuit/job_file/parameter_table.h"
#include "circuit/model/hubbard_model.h"
#include "circuit/model/job.h"

namespace paulimesh {

// Reads `model`, and sets the job's qubit count, circuit and initial states.
HubbardModel read_model(const JsonField& field, ParameterTable& parameters, Job& job);

// Reads a site index or [row, column].
uint32_t read_site(const JsonField& field, const Lattice& lattice);

}  // namespace paulimesh
