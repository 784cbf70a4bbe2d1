#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "circuit/job_file/disorder_reader.h"
#include "circuit/job_file/json_field.h"
#include "circuit/job_file/lattice_reader.h"
#include "circuit/job_file/parameter_table.h"
#include "circuit/model/job.h"
#include "circuit/model/model.h"
#include "circuit/model/parse_options.h"
#include "circuit/model/trotter_step.h"

namespace paulimesh {

struct ModelDynamics {
  Model model;
  uint64_t step_count = 1;
  double time_step = 0;
  uint32_t order = 1;
  bool has_time_dependence = false;
  Disorder disorder{};
  std::function<std::vector<TermLayer>(size_t step)> make_layers{};

  [[nodiscard]] std::vector<std::vector<Gate>> make_step(size_t step) const {
    return make_trotter_step(make_layers(step), time_step, order);
  }
};

// Reads the field `model`, without its states and "output_steps".
ModelDynamics read_model(const JsonField& field, ParameterTable& parameters, const ParseOptions& options);

}  // namespace paulimesh
