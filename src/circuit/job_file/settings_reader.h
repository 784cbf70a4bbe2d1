#pragma once

#include "circuit/job_file/json_field.h"
#include "circuit/model/job.h"

namespace paulimesh {

// Reads `truncation` into the job's truncations and convergence tolerance. The job's observables are already read.
void read_truncation(const JsonField& field, Job& job);

Resources read_resources(const JsonField& field);

CheckpointSettings read_checkpoint_settings(const JsonField& field);

}  // namespace paulimesh
