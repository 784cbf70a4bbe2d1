#include "circuit/job_file/job_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "circuit/job_file/circuit_reader.h"
#include "circuit/job_file/json_field.h"
#include "circuit/job_file/observable_reader.h"
#include "circuit/job_file/parameter_table.h"
#include "circuit/job_file/settings_reader.h"
#include "circuit/model/text.h"

namespace paulimesh {
namespace {

void check_circuit_is_unitary(const JsonField& gradient, const Circuit& circuit) {
  const auto is_unitary = [](const Gate& gate) { return std::holds_alternative<UnitaryGate>(gate); };
  for (size_t index = 0; index < circuit.layers.size(); ++index) {
    if (!std::ranges::all_of(circuit.layers[index], is_unitary)) {
      gradient.throw_error(
          fmt::format("true requires a unitary circuit, but {} contains noise",
                      circuit.has_layers ? fmt::format("circuit.layers[{}]", index) : "circuit.gates"));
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

// The particle-number term of a Hubbard model changes no value, but rotates an operator that does not commute with it.
// Any job's operator can be exported after a refusal.
bool lacks_particle_number_phase(const JsonField& root, const ParseOptions& options, const Job& job) {
  const auto model = root.find_member("model");
  if (!model || !model->find_member("interaction") || root.find_member("prepare") || options.evolves_particle_number) {
    return false;
  }
  const auto is_conserving = [](const Observable& observable) { return conserves_particle_number(observable.terms); };
  return (options.arithmetic_version >= 5 || options.exports_operator || job.checkpoint.keep_operator) &&
         !options.is_older_job() && !std::ranges::all_of(job.observables, is_conserving);
}

// With a null `qasm_files`, no file is opened.
Job read_job(std::string_view text, std::string_view source_name, const ParseOptions& options, QasmFiles* qasm_files,
             bool* has_name = nullptr) {
  const JsonDocument document(text, source_name);
  const JsonField& root = document.get_root();
  root.check_object({"name", "qubits", "circuit", "model", "prepare", "observable", "observables", "initial_states",
                     "truncation", "accuracy", "parameters", "gradient", "symmetry", "priority", "resources",
                     "checkpoint"});
  Job job;
  if (const auto name = root.find_member("name")) job.name = name->get_name();
  if (has_name != nullptr) *has_name = root.find_member("name").has_value();
  job.arithmetic_version = options.arithmetic_version;
  ParameterTable parameters(root, job);
  bool has_product_states = false;
  const std::optional<Model> model =
      read_circuit_and_states(root, options, parameters, qasm_files, job, has_product_states);
  if (model) {
    const JsonField model_field = root.get_member("model");
    job.model_text = model_field.format_json();
    const auto order = model_field.find_member("order");
    job.trotter_order = order ? order->get_integer<uint32_t>(1, 2) : 1;
  }
  parameters.check_all_used(root);
  job.observables = read_observables(root, job.qubit_count, model);
  summarize_observables(job, model && has_product_states && (job.time_step || !options.precedes_version_7()));
  if (!options.stores_qasm_gates) job.prepared_states.clear();
  read_truncation(root, job);
  job.computes_corrections = job.accuracy || job.truncations.size() > 1;
  if (const auto gradient = root.find_member("gradient")) {
    job.gradient = gradient->get_boolean() && !options.exports_operator;
    if (job.gradient) check_circuit_is_unitary(*gradient, job.circuit);
  }
  if (const auto symmetry = root.find_member("symmetry")) job.use_symmetry = symmetry->get_boolean();
  if (const auto priority = root.find_member("priority")) {
    job.priority = priority->get_integer<int32_t>(-kMaxPriority, kMaxPriority);
  }
  if (const auto resources = root.find_member("resources")) job.resources = read_resources(*resources);
  if (const auto checkpoint = root.find_member("checkpoint")) job.checkpoint = read_checkpoint_settings(*checkpoint);
  if (job.gradient && job.checkpoint.keep_operator) {
    root.get_member("gradient")
        .throw_error("true rewinds the operator, so checkpoint.keep_operator needs a separate job without a gradient");
  }
  if (job.accuracy && job.checkpoint.keep_operator) {
    root.get_member("accuracy")
        .throw_error("checkpoint.keep_operator needs a separate job with the cutoff that this job's result reports");
  }
  check_result_size(root, job);
  if (!lacks_particle_number_phase(root, options, job)) return job;
  job = {};
  ParseOptions phase_options = options;
  phase_options.evolves_particle_number = true;
  return read_job(text, source_name, phase_options, qasm_files);
}

// Returns the file's name without its extension, or nothing for a pipe or a name that is invalid for a job.
std::string get_default_name(const std::filesystem::path& path) {
  std::error_code error;
  const std::string name = path.stem();
  const bool is_file = path != "-" && std::filesystem::is_regular_file(path, error);
  return is_file && is_valid_name(name) && simdjson::validate_utf8(name) ? name : "";
}

}  // namespace

Job read_job_file(const std::filesystem::path& path, const ParseOptions& options) {
  QasmFiles qasm_files{path.parent_path()};
  bool has_name = false;
  Job job = read_job(read_input_file(path), get_source_name(path), options, &qasm_files, &has_name);
  if (!has_name) job.name = get_default_name(path);
  return job;
}

std::string bundle_job_file(const std::filesystem::path& path, const std::function<void(const Job&)>& inspect_job) {
  QasmFiles qasm_files{path.parent_path()};
  std::string text = read_input_file(path);
  bool has_name = false;
  Job job = read_job(text, get_source_name(path), {.stores_qasm_gates = false}, &qasm_files, &has_name);
  if (!has_name) job.name = get_default_name(path);
  if (inspect_job) inspect_job(job);
  if (!has_name && !job.name.empty()) {
    text.insert(text.find('{') + 1, fmt::format("\"name\": {}, ", nlohmann::json(job.name).dump()));
  }
  text = qasm_files.embed_texts(std::move(text));
  check_input_size(text.size(), get_source_name(path));
  return text;
}

Job parse_job(std::string_view text, std::string_view source_name, const ParseOptions& options) {
  return read_job(text, source_name, options, nullptr);
}

}  // namespace paulimesh
