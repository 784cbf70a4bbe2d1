#include "circuit/job_file/parameter_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "circuit/model/text.h"

namespace paulimesh {

ParameterTable::ParameterTable(const JsonField& root, Job& job) {
  const auto points = root.find_member("parameters");
  if (!points) {
    job.parameter_points.emplace_back();
    return;
  }
  job.parameter_points.reserve(points->check_array(1, kMaxPointCount));
  points->visit_elements([&](const JsonField& point) {
    if (job.parameter_points.empty()) read_names(point, job);
    job.parameter_points.push_back(read_point(point, job));
  });
  is_used_.resize(indices_.size());
}

void ParameterTable::read_names(const JsonField& point, Job& job) {
  point.visit_members([&](std::string_view name, const JsonField& value) {
    if (name.empty() || !is_valid_name(name)) {
      value.throw_error(fmt::format("a parameter name has 1 to {} bytes and no control characters", kMaxNameBytes));
    }
    if (indices_.emplace(name, static_cast<uint32_t>(indices_.size())).second) job.parameter_names.emplace_back(name);
  });
  if (job.arithmetic_version >= 5) std::ranges::sort(job.parameter_names);
  job.parameter_order.resize(indices_.size());
  for (uint32_t index = 0; index < indices_.size(); ++index)
    job.parameter_order[std::exchange(indices_.at(job.parameter_names[index]), index)] = index;
}

std::vector<double> ParameterTable::read_point(const JsonField& point, const Job& job) const {
  // NaN, which JSON cannot express, marks a parameter without a value.
  std::vector<double> values(indices_.size(), std::nan(""));
  size_t position = 0;
  point.visit_members([&](std::string_view name, const JsonField& value) {
    // Points usually list the names in the same order, which needs no lookup.
    size_t index = position < values.size() ? job.parameter_order[position++] : values.size();
    if (index >= values.size() || job.parameter_names[index] != name) {
      const auto entry = indices_.find(name);
      if (entry == indices_.end()) value.throw_error("the parameter is missing from parameters[0]");
      index = entry->second;
    }
    if (!std::isnan(values[index])) value.throw_error("duplicate field with value " + value.format_value());
    values[index] = value.get_number();
  });
  for (const uint32_t index : job.parameter_order) {
    if (std::isnan(values[index])) point.throw_error("missing parameter " + quote_text(job.parameter_names[index]));
  }
  return values;
}

LinearExpression ParameterTable::read_expression(const JsonField& field) {
  if (!field.is_object()) return field.get_number();
  LinearExpression expression;
  if (field.select_key({"parameter", "parameters"}) == "parameter") {
    field.check_object({"parameter", "scale", "offset"});
    expression.terms.push_back(read_term(field));
  } else {
    field.check_object({"parameters", "offset"});
    const JsonField scales = field.get_member("parameters");
    scales.visit_members([&](std::string_view name, const JsonField& scale) {
      expression.terms.push_back({use_parameter(name, scale), scale.get_number()});
    });
    std::ranges::sort(expression.terms, {}, &ParameterTerm::parameter);
    if (std::ranges::adjacent_find(expression.terms, {}, &ParameterTerm::parameter) != expression.terms.end()) {
      scales.throw_unexpected("an object without duplicate fields");
    }
  }
  if (const auto offset = field.find_member("offset")) expression.constant = offset->get_number();
  return expression;
}

ParameterTerm ParameterTable::read_term(const JsonField& object) {
  const JsonField name = object.get_member("parameter");
  const auto scale = object.find_member("scale");
  return {use_parameter(name.get_string(), name), scale ? scale->get_number() : 1};
}

std::optional<uint32_t> ParameterTable::find_parameter(std::string_view name) {
  auto entry = indices_.find(name);
  if (entry == indices_.end()) entry = indices_.find(trim_white_space(name));
  if (entry == indices_.end()) return std::nullopt;
  is_used_[entry->second] = true;
  return entry->second;
}

uint32_t ParameterTable::use_parameter(std::string_view name, const JsonField& field) {
  const std::optional<uint32_t> index = find_parameter(name);
  if (!index) field.throw_error(fmt::format("parameter {} has no value in the job's \"parameters\"", quote_text(name)));
  return *index;
}

void ParameterTable::check_all_used(const JsonField& root) const {
  if (std::ranges::find(is_used_, false) == is_used_.end()) return;
  root.get_member("parameters").visit_elements([&](const JsonField& point) {
    point.visit_members([&](std::string_view name, const JsonField& value) {
      if (!is_used_[indices_.at(name)]) {
        value.throw_error(fmt::format("parameter {} is not used by the circuit", quote_text(name)));
      }
    });
  });
}

}  // namespace paulimesh
