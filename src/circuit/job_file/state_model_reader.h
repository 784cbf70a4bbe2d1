#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string_view>

#include "circuit/job_file/json_field.h"
#include "circuit/job_file/model_reader.h"
#include "circuit/job_file/parameter_table.h"
#include "circuit/model/parse_options.h"

namespace paulimesh {

// Reads the Hamiltonians of initial states that replace some fields of the job's model. `root` must outlive it.
class StateModelReader {
 public:
  StateModelReader(const JsonField& root, const ParseOptions& options) : root_(root), options_(options) {}

  // Returns the job's model with the members of `state` that are among `own_keys`, and with the default of `reset_key`.
  ModelDynamics read_state_model(const JsonField& state, std::span<const std::string_view> own_keys,
                                 std::string_view reset_key = {});

 private:
  const JsonField& root_;
  ParseOptions options_;
  std::optional<ParameterTable> parameters_;
  size_t model_count_ = 0;
};

}  // namespace paulimesh
