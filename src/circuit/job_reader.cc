#include "circuit/job_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "circuit/json_field.h"
#include "circuit/layer_reader.h"
#include "circuit/observable_reader.h"
#include "circuit/parameter_table.h"
#include "circuit/settings_reader.h"
#include "circuit/text.h"

namespace paulimesh {
namespace {

Circuit read_circuit(const JsonField& field, uint32_t qubit_count, ParameterTable& parameters) {
  field.check_object({"layers", "repeat"});
  Circuit circuit;
  if (const auto repeat = field.find_member("repeat")) circuit.repeat = repeat->get_integer<uint64_t>(1, kMaxRepeat);
  circuit.layers = read_layers(field.get_member("layers"), qubit_count, parameters);
  return circuit;
}

std::vector<std::string> read_initial_states(const JsonField& field, uint32_t qubit_count) {
  std::vector<std::string> states;
  states.reserve(field.check_array(1, kMaxInitialStateCount));
  field.visit_elements([&](const JsonField& element) {
    const std::string& state = states.emplace_back(normalize_keyword(element.get_string()));
    if (const size_t index = state.find_first_not_of("01+-rl"); index != std::string::npos) {
      element.throw_error(fmt::format("character {} of {} is {}; expected one of 0 1 + - r l", index,
                                      element.format_value(), quote_text(state.substr(index, 1))));
    }
    if (state.size() != qubit_count) {
      element.throw_error(fmt::format("{} has {} characters; expected {}, one for each qubit", element.format_value(),
                                      state.size(), qubit_count));
    }
  });
  return states;
}

void check_circuit_is_unitary(const JsonField& gradient, const Circuit& circuit) {
  const auto is_unitary = [](const Gate& gate) { return std::holds_alternative<UnitaryGate>(gate); };
  for (size_t index = 0; index < circuit.layers.size(); ++index) {
    if (!std::ranges::all_of(circuit.layers[index], is_unitary)) {
      gradient.throw_error(
          fmt::format("true requires a unitary circuit, but circuit.layers[{}] contains noise", index));
    }
  }
}

void check_result_size(const JsonField& root, const Job& job) {
  const uint64_t values_per_state = job.circuit.repeat + (job.gradient ? job.parameter_names.size() : 0);
  double value_count = 1;
  const std::array<uint64_t, 5> factors = {job.parameter_points.size(), job.truncations.size(), job.observables.size(),
                                           job.initial_states.size(), values_per_state};
  for (const uint64_t factor : factors) value_count *= static_cast<double>(factor);
  if (value_count > kMaxResultValueCount) {
    root.throw_error(fmt::format(
        "parameters x cutoffs x observables x initial_states x (repeat + gradient components) = {} exceeds the limit "
        "of {} values in a result",
        fmt::join(factors, " x "), kMaxResultValueCount));
  }
}

Job read_job(const JsonField& root) {
  root.check_object({"name", "qubits", "circuit", "observable", "observables", "initial_states", "truncation",
                     "parameters", "gradient", "priority", "resources", "checkpoint"});
  Job job;
  if (const auto name = root.find_member("name")) job.name = name->get_name();
  ParameterTable parameters(root, job);
  job.qubit_count = root.get_member("qubits").get_integer<uint32_t>(1, kMaxQubitCount);
  job.circuit = read_circuit(root.get_member("circuit"), job.qubit_count, parameters);
  job.initial_states = read_initial_states(root.get_member("initial_states"), job.qubit_count);
  parameters.check_all_used(root);
  job.observables = read_observables(root, job.qubit_count);
  read_truncation(root.get_member("truncation"), job);
  if (const auto gradient = root.find_member("gradient")) {
    job.gradient = gradient->get_boolean();
    if (job.gradient) check_circuit_is_unitary(*gradient, job.circuit);
  }
  if (const auto priority = root.find_member("priority")) {
    job.priority = priority->get_integer<int32_t>(-kMaxPriority, kMaxPriority);
  }
  if (const auto resources = root.find_member("resources")) job.resources = read_resources(*resources);
  if (const auto checkpoint = root.find_member("checkpoint")) job.checkpoint = read_checkpoint_settings(*checkpoint);
  check_result_size(root, job);
  return job;
}

}  // namespace

Job read_job_file(const std::filesystem::path& path) { return parse_job(read_input_file(path), path.native()); }

std::string bundle_job_file(const std::filesystem::path& path) {
  std::string text = read_input_file(path);
  parse_job(text, path.native());
  return text;
}

Job parse_job(std::string_view text, std::string_view source_name) {
  const JsonDocument document(text, source_name);
  return read_job(document.get_root());
}

}  // namespace paulimesh
