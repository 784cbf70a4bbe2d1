#include "circuit/job_file/job_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "circuit/job_file/json_field.h"
#include "circuit/job_file/layer_reader.h"
#include "circuit/job_file/model_reader.h"
#include "circuit/job_file/observable_reader.h"
#include "circuit/job_file/parameter_table.h"
#include "circuit/job_file/settings_reader.h"
#include "circuit/model/text.h"
#include "circuit/qasm/qasm_reader.h"

namespace paulimesh {
namespace {

// The directory against which `circuit.qasm` is resolved, and the text of that file once it has been read.
struct QasmFile {
  std::filesystem::path directory;
  std::optional<std::string> text;
};

QasmCircuit read_qasm_file(const JsonField& field, QasmFile* qasm_file) {
  if (qasm_file == nullptr) {
    field.throw_error(fmt::format("a submitted job cannot refer to the file {}; embed its text as \"qasm_source\"",
                                  field.format_value()));
  }
  const std::string_view file_name = field.get_string();
  if (file_name == "-" || file_name.find_first_of(std::string_view("\0\n", 2)) != std::string_view::npos) {
    field.throw_unexpected("a file name (OpenQASM text belongs in \"qasm_source\")");
  }
  const std::filesystem::path path = qasm_file->directory / file_name;
  try {
    return parse_qasm(qasm_file->text.emplace(read_input_file(path)), path.native());
  } catch (const InvalidInput& error) {
    field.throw_error(error.what());
  }
}

Circuit read_circuit(const JsonField& field, uint32_t qubit_count, ParameterTable& parameters, QasmFile* qasm_file) {
  field.check_object({"layers", "gates", "qasm", "qasm_source", "repeat"});
  Circuit circuit;
  if (const auto repeat = field.find_member("repeat")) circuit.repeat = repeat->get_integer<uint64_t>(1, kMaxRepeat);
  const std::string_view kind = field.select_key({"layers", "gates", "qasm", "qasm_source"});
  const JsonField source = field.get_member(kind);
  if (kind == "layers") {
    circuit.layers = read_layers(source, qubit_count, parameters);
    return circuit;
  }
  circuit.has_layers = false;
  if (kind == "gates") {
    circuit.layers.push_back(read_gates(source, qubit_count, parameters));
    return circuit;
  }
  QasmCircuit qasm =
      kind == "qasm" ? read_qasm_file(source, qasm_file) : parse_qasm(source.get_string(), source.format_location());
  if (qasm.qubit_count != qubit_count) {
    source.throw_error(fmt::format("{} declares {} qubits, but the job's \"qubits\" is {}", source.format_value(),
                                   qasm.qubit_count, qubit_count));
  }
  circuit.layers.push_back(std::move(qasm.gates));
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

// With a null `qasm_file`, no file is opened.
Job read_job(std::string_view text, std::string_view source_name, QasmFile* qasm_file) {
  const JsonDocument document(text, source_name);
  const JsonField& root = document.get_root();
  root.check_object({"name", "qubits", "circuit", "model", "observable", "observables", "initial_states", "truncation",
                     "parameters", "gradient", "symmetry", "priority", "resources", "checkpoint"});
  Job job;
  if (const auto name = root.find_member("name")) job.name = name->get_name();
  ParameterTable parameters(root, job);
  std::optional<HubbardModel> model;
  if (root.select_key({"circuit", "model"}) == "model") {
    for (const auto* key : {"qubits", "initial_states"}) std::ignore = root.select_key({"model", key});
    model = read_model(root.get_member("model"), parameters, job);
  } else {
    job.qubit_count = root.get_member("qubits").get_integer<uint32_t>(1, kMaxQubitCount);
    job.circuit = read_circuit(root.get_member("circuit"), job.qubit_count, parameters, qasm_file);
    job.initial_states = read_initial_states(root.get_member("initial_states"), job.qubit_count);
  }
  parameters.check_all_used(root);
  job.observables = read_observables(root, job.qubit_count, model);
  read_truncation(root.get_member("truncation"), job);
  job.computes_corrections = job.truncations.size() > 1;
  if (const auto gradient = root.find_member("gradient")) {
    job.gradient = gradient->get_boolean();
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
  check_result_size(root, job);
  return job;
}

}  // namespace

Job read_job_file(const std::filesystem::path& path) {
  QasmFile qasm_file{path.parent_path(), std::nullopt};
  return read_job(read_input_file(path), get_source_name(path), &qasm_file);
}

std::string bundle_job_file(const std::filesystem::path& path) {
  QasmFile qasm_file{path.parent_path(), std::nullopt};
  std::string text = read_input_file(path);
  read_job(text, get_source_name(path), &qasm_file);
  if (!qasm_file.text) return text;
  nlohmann::json document = nlohmann::json::parse(text);
  document["circuit"].erase("qasm");
  document["circuit"]["qasm_source"] = std::move(*qasm_file.text);
  // Valid OpenQASM has bytes outside ASCII only in comments, so replacing invalid UTF-8 does not change the circuit.
  text = document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  check_input_size(text.size(), get_source_name(path));
  return text;
}

Job parse_job(std::string_view text, std::string_view source_name) { return read_job(text, source_name, nullptr); }

}  // namespace paulimesh
