#include "circuit/job_file/job_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <numeric>

#include "circuit/job_file/circuit_reader.h"
#include "circuit/job_file/json_field.h"
#include "circuit/job_file/observable_reader.h"
#include "circuit/job_file/parameter_table.h"
#include "circuit/job_file/settings_reader.h"
#include "circuit/model/text.h"
#include "circuit/sites/site_class.h"

namespace paulimesh {
namespace {

void check_circuit_is_unitary(const JsonField& field, const Circuit& circuit) {
  for (size_t index = 0; index < circuit.layers.size(); ++index) {
    if (contains_noise(circuit.layers[index])) {
      field.throw_error(fmt::format("{} requires a unitary circuit, but {} contains noise", field.format_value(),
                                    circuit.has_layers ? fmt::format("circuit.layers[{}]", index) : "circuit.gates"));
    }
  }
}

void check_term_budget(const JsonField& root, const Job& job) {
  const JsonField truncation = root.get_member("truncation");
  const JsonField max_terms = truncation.get_member("max_terms");
  check_circuit_is_unitary(max_terms, job.circuit);
  const auto throw_conflict = [&](std::string_view field_name) {
    max_terms.throw_error(fmt::format("{} conflicts with {}, which requires truncation.cutoff or \"accuracy\"",
                                      max_terms.format_value(), field_name));
  };
  if (job.gradient) throw_conflict("\"gradient\"");
  if (job.resources.partition_capacity) throw_conflict("resources.partition_capacity");
}

// Returns the name of a setting that conflicts with the layer rule. Noise is checked separately.
std::optional<std::string_view> find_layer_rule_conflict(const Job& job) {
  const Truncation& truncation = job.truncations.front();
  for (const auto& [has_conflict, name] : {std::pair{job.truncations.size() > 1, "a list of cutoffs"},
                                           {truncation.branch_cutoff != truncation.cutoff, "truncation.branch_cutoff"},
                                           {truncation.limits.has_limit(), "a weight limit"},
                                           {job.gradient, "\"gradient\""}}) {
    if (has_conflict) return name;
  }
  return std::nullopt;
}

// A conflict is an error for CutoffRule::kLayers, and replaces CutoffRule::kAutomatic by CutoffRule::kGates.
void resolve_layer_rule_conflicts(const JsonField& root, const ParseOptions& options, Job& job) {
  const std::optional<std::string_view> conflict = find_layer_rule_conflict(job);
  if (job.truncations.front().rule == CutoffRule::kLayers) {
    const JsonField truncation_field = root.get_member("truncation");
    const JsonField rule = truncation_field.get_member("rule");
    check_circuit_is_unitary(rule, job.circuit);
    if (conflict) rule.throw_error(fmt::format("{} conflicts with {}", rule.format_value(), *conflict));
  } else if (conflict || options.arithmetic_version < 9 || std::ranges::any_of(job.circuit.layers, contains_noise)) {
    for (Truncation& truncation : job.truncations) truncation.rule = CutoffRule::kGates;
  }
}

void check_correlator_size(const JsonField& root, const Job& job, const Observable& observable) {
  const std::array<uint64_t, 5> factors = {job.parameter_points.size(), job.truncations.size(),
                                           count_outputs(observable), job.initial_states.size(), job.circuit.repeat};
  if (std::accumulate(factors.begin(), factors.end(), 1.0, std::multiplies<double>()) <= kMaxCorrelatorValueCount)
    return;
  root.throw_error(fmt::format(
      "parameters x cutoffs x pairs of sites x initial_states x repeat = {} exceeds the limit of {} values for {}",
      fmt::join(factors, " x "), kMaxCorrelatorValueCount, quote_text(observable.name)));
}

void check_result_size(const JsonField& root, const Job& job) {
  const uint64_t values_per_state = job.circuit.repeat + (job.gradient ? job.parameter_names.size() : 0);
  size_t output_count = 0;
  for (const Observable& observable : job.observables) {
    output_count += count_outputs(observable);
    if (count_outputs(observable) > 1) check_correlator_size(root, job, observable);
  }
  double value_count = 1;
  const std::array<uint64_t, 5> factors = {job.parameter_points.size(), job.truncations.size(), output_count,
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

// Each site of a kept or exported operator needs its own run. A preparation that is part of the circuit may lack its
// gates, on which the runs must not depend.
bool allows_site_classes(const JsonField& root, const ParseOptions& options, const Job& job) {
  const auto site_symmetry = root.find_member("site_symmetry");
  return (site_symmetry ? site_symmetry->get_boolean() : job.use_symmetry) && options.arithmetic_version >= 8 &&
         !options.exports_operator && !job.checkpoint.keep_operator &&
         (!root.find_member("prepare") || job.point_layer_counts.empty());
}

// Readers of a result take the times of its points from the model's "output_steps", so "all" becomes a list.
std::string format_model_text(const JsonField& field, const Job& job) {
  const auto output_steps = field.find_member("output_steps");
  if (!output_steps || !output_steps->is_string()) return field.format_json();
  auto model = nlohmann::ordered_json::parse(field.format_json());
  model["output_steps"] = job.output_repetitions;
  return model.dump();
}

// With a null `qasm_files`, no file is opened.
Job read_job(std::string_view text, std::string_view source_name, const ParseOptions& options, QasmFiles* qasm_files,
             bool* has_name = nullptr) {
  const JsonDocument document(text, source_name);
  const JsonField& root = document.get_root();
  root.check_object({"name", "metadata", "qubits", "circuit", "model", "prepare", "observable", "observables",
                     "initial_states", "truncation", "accuracy", "parameters", "gradient", "symmetry", "site_symmetry",
                     "priority", "resources", "checkpoint"});
  Job job;
  if (const auto name = root.find_member("name")) job.name = name->get_name();
  if (has_name != nullptr) *has_name = root.find_member("name").has_value();
  if (const auto metadata = root.find_member("metadata")) job.metadata_text = read_metadata(*metadata);
  job.arithmetic_version = options.arithmetic_version;
  ParameterTable parameters(root, job);
  bool has_prepared_product_states = false;
  std::vector<InitialState> states;
  const std::optional<Model> model =
      read_circuit_and_states(root, options, parameters, qasm_files, job, has_prepared_product_states, states);
  const bool has_product_states = has_prepared_product_states && !root.find_member("prepare");
  if (model) {
    const JsonField model_field = root.get_member("model");
    job.model_text = format_model_text(model_field, job);
    const auto order = model_field.find_member("order");
    job.trotter_order = order ? order->get_integer<uint32_t>(1, 2) : 1;
  }
  parameters.check_all_used(root);
  CorrelatorContext context(root, job, model, options, has_product_states, has_prepared_product_states);
  job.observables = read_observables(context);
  summarize_observables(job, model && has_product_states && (job.time_step || !options.precedes_version_7()));
  read_truncation(root, job);
  job.computes_corrections =
      job.accuracy || job.truncations.size() > 1 || (has_term_budget(job) && !options.exports_operator);
  if (const auto gradient = root.find_member("gradient"))
    job.gradient = gradient->get_boolean() && !options.exports_operator;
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
        .throw_error(
            "checkpoint.keep_operator needs a separate job with the cutoff that this job's result reports, and "
            "\"rule\": \"gates\"");
  }
  if (has_term_budget(job)) check_term_budget(root, job);
  resolve_layer_rule_conflicts(root, options, job);
  check_result_size(root, job);
  if (!lacks_particle_number_phase(root, options, job)) {
    if (allows_site_classes(root, options, job) && model) merge_equivalent_sites(*model, states, job);
    if (!options.stores_qasm_gates) job.prepared_states.clear();
    return job;
  }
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
