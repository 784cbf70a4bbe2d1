#pragma once

#include <optional>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "circuit/job_file/json_field.h"
#include "circuit/model/job.h"
#include "circuit/model/linear_expression.h"

namespace paulimesh {

// Resolves parameter names and records which are used. It must not outlive the JSON document.
class ParameterTable {
 public:
  // Reads the field `parameters` of `root` into the job's parameter names and points.
  ParameterTable(const JsonField& root, Job& job);

  // Reads a number, {"parameter", "scale", "offset"} or {"parameters", "offset"}.
  LinearExpression read_expression(const JsonField& field);
  // Reads the members "parameter" and "scale" of `object`.
  ParameterTerm read_term(const JsonField& object);
  // Returns the index of the parameter, if the job has it, and records its use.
  std::optional<uint32_t> find_parameter(std::string_view name);
  [[nodiscard]] uint32_t get_parameter_count() const { return static_cast<uint32_t>(indices_.size()); }
  void check_all_used(const JsonField& root) const;

 private:
  void read_names(const JsonField& point, Job& job);
  [[nodiscard]] std::vector<double> read_point(const JsonField& point, const Job& job) const;
  uint32_t use_parameter(std::string_view name, const JsonField& field);

  std::unordered_map<std::string_view, uint32_t> indices_;
  std::vector<bool> is_used_;
};

}  // namespace paulimesh
