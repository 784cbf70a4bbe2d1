#include "circuit/job_file/unrolled_circuit.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <tuple>
#include <utility>

#include "circuit/model/circuit_size.h"

namespace paulimesh {
namespace {

std::vector<uint64_t> read_output_steps(const JsonField& field, uint64_t step_count) {
  std::vector<uint64_t> steps;
  if (field.is_string()) {
    std::ignore = field.get_keyword({"all"});
    steps.resize(step_count);
    std::iota(steps.begin(), steps.end(), 1);
    return steps;
  }
  field.check_array(1, kMaxPointCount);
  field.visit_elements([&](const JsonField& element) {
    steps.push_back(element.get_integer<uint64_t>(steps.empty() ? 0 : static_cast<int64_t>(steps.back()) + 1,
                                                  static_cast<int64_t>(step_count)));
  });
  return steps;
}

void add_output_parameter(const JsonField& field, const StepSequence& steps, const std::vector<uint64_t>& output_steps,
                          const std::vector<size_t>& layer_counts, Job& job) {
  const std::string name = steps.time_step ? "time" : "repetition";
  if (std::ranges::count(job.parameter_names, name) != 0) {
    field.throw_error(
        fmt::format("the result's parameter \"{}\" is also a parameter of the job; rename that one", name));
  }
  const uint64_t point_count = job.parameter_points.size() * output_steps.size();
  if (point_count > kMaxPointCount || point_count * job.parameter_names.size() > kMaxUnrolledBytes / sizeof(double)) {
    field.throw_error(fmt::format("{} parameter points x {} output steps exceed the limit of {} points or {} bytes",
                                  job.parameter_points.size(), output_steps.size(), kMaxPointCount, kMaxUnrolledBytes));
  }
  job.parameter_names.push_back(name);
  for (const std::vector<double>& point : std::exchange(job.parameter_points, {})) {
    for (const uint64_t step : output_steps) {
      job.parameter_points.emplace_back(point).push_back(static_cast<double>(step) * steps.time_step.value_or(1));
      job.point_layer_counts.push_back(layer_counts[step]);
    }
  }
}

void throw_size_error(const JsonField& field, uint64_t step_count) {
  field.throw_error(
      fmt::format("the gates of {} separate steps exceed the limit of {} bytes", step_count, kMaxUnrolledBytes));
}

}  // namespace

void unroll_circuit(const JsonField& field, const StepSequence& steps, std::optional<Circuit> preparation,
                    bool has_gradient, Job& job) {
  const auto output_field = field.find_member("output_steps");
  const std::vector<uint64_t> output_steps =
      output_field ? read_output_steps(*output_field, job.circuit.repeat) : std::vector{job.circuit.repeat};
  if (output_field && has_gradient && output_steps.front() != job.circuit.repeat) {
    output_field->throw_error("a gradient is that of the last step; omit this field");
  }
  // Validation needs the gates only to decide on a circuit that is near the limit.
  constexpr uint64_t kMaxOverestimate = 4;
  const uint64_t max_omitted_byte_count = steps.max_omitted_byte_count * output_steps.back();
  if (max_omitted_byte_count > kMaxOverestimate * kMaxUnrolledBytes) throw_size_error(field, output_steps.back());
  if (max_omitted_byte_count > kMaxUnrolledBytes / 2) steps.restore_gates();
  // The first layer lets a point have no gates.
  Circuit circuit = preparation ? std::move(*preparation) : Circuit{.layers = {{}}};
  circuit.has_layers &= job.circuit.has_layers;
  std::vector<size_t> layer_counts = {circuit.layers.size()};
  uint64_t byte_count = 0;
  for (size_t step = 0; step < output_steps.back(); ++step) {
    for (std::vector<Gate>& layer : steps.make_step(step)) {
      byte_count += count_layer_bytes(layer);
      circuit.layers.push_back(std::move(layer));
    }
    layer_counts.push_back(circuit.layers.size());
    if (byte_count > kMaxUnrolledBytes) throw_size_error(field, step + 1);
  }
  job.circuit = std::move(circuit);
  job.output_repetitions = output_steps;
  if (!has_gradient && (output_field || steps.time_step)) {
    add_output_parameter(output_field.value_or(field), steps, output_steps, layer_counts, job);
  } else {
    job.point_layer_counts.assign(job.parameter_points.size(), layer_counts.back());
  }
}

}  // namespace paulimesh
