#pragma once

#include <cstdint>
#include <vector>

#include "circuit/job_file/json_field.h"
#include "circuit/job_file/parameter_table.h"
#include "circuit/model/job.h"
#include "circuit/model/linear_expression.h"

namespace paulimesh {

// The field `model.disorder`. The values of an ensemble are further parameters of the job, with empty names, so that
// its realizations are the points of a sweep.
struct Disorder {
  std::vector<LinearExpression> site_values;  // Empty without the field.
  LinearExpression half_width;
  uint32_t first_seed = 0;
  uint32_t seed_count = 0;  // 0 unless it is an ensemble.
};

Disorder read_disorder(const JsonField& field, uint32_t site_count, ParameterTable& parameters);

// Replaces each parameter point of an ensemble's job by one for each seed, which becomes the parameter "seed".
void add_realizations(const JsonField& root, const Disorder& disorder, Job& job);

}  // namespace paulimesh
