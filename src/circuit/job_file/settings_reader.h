#pragma once

#include "circuit/job_file/json_field.h"
#include "circuit/model/job.h"

namespace paulimesh {

// Reads the members `truncation` and `accuracy` of `root`. The job's model and observables are already read.
void read_truncation(const JsonField& root, Job& job);

// Returns the JSON text of an object without nested objects or arrays.
std::string read_metadata(const JsonField& field);

Resources read_resources(const JsonField& field);

CheckpointSettings read_checkpoint_settings(const JsonField& field);

}  // namespace paulimesh
