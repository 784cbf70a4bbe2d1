#include "circuit/job_file/circuit_reader.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "circuit/job_file/layer_reader.h"
#include "circuit/job_file/model_reader.h"
#include "circuit/model/text.h"
#include "circuit/qasm/qasm_reader.h"

namespace paulimesh {
namespace {

QasmCircuit read_qasm_file(const JsonField& field, QasmFiles* qasm_files) {
  if (qasm_files == nullptr) {
    field.throw_error(fmt::format("a submitted job cannot refer to the file {}; embed its text as \"qasm_source\"",
                                  field.format_value()));
  }
  const std::string_view file_name = field.get_string();
  if (file_name == "-" || file_name.find_first_of(std::string_view("\0\n", 2)) != std::string_view::npos) {
    field.throw_unexpected("a file name (OpenQASM text belongs in \"qasm_source\")");
  }
  const std::filesystem::path path = qasm_files->directory / file_name;
  try {
    return parse_qasm(qasm_files->texts["circuit"] = read_input_file(path), path.native());
  } catch (const InvalidInput& error) {
    field.throw_error(error.what());
  }
}

Circuit read_circuit(const JsonField& field, uint32_t qubit_count, ParameterTable& parameters, QasmFiles* qasm_files) {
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
      kind == "qasm" ? read_qasm_file(source, qasm_files) : parse_qasm(source.get_string(), source.format_location());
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

}  // namespace

std::string QasmFiles::embed_texts(std::string job_text) const {
  if (texts.empty()) return job_text;
  nlohmann::json document = nlohmann::json::parse(job_text);
  for (const auto& [key, text] : texts) {
    document[key].erase("qasm");
    document[key]["qasm_source"] = text;
  }
  // Valid OpenQASM has invalid UTF-8 only in comments, so replacing it does not change the circuit.
  return document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::optional<HubbardModel> read_circuit_and_states(const JsonField& root, const ParseOptions& options,
                                                    ParameterTable& parameters, QasmFiles* qasm_files, Job& job) {
  job.arithmetic_version = options.arithmetic_version;
  if (const auto prepare = root.find_member("prepare")) prepare->throw_error("unknown field");
  if (root.select_key({"circuit", "model"}) == "model") {
    for (const auto* key : {"qubits", "initial_states"}) std::ignore = root.select_key({"model", key});
    return read_model(root.get_member("model"), parameters, job);
  }
  job.qubit_count = root.get_member("qubits").get_integer<uint32_t>(1, kMaxQubitCount);
  job.circuit = read_circuit(root.get_member("circuit"), job.qubit_count, parameters, qasm_files);
  job.initial_states = read_initial_states(root.get_member("initial_states"), job.qubit_count);
  return std::nullopt;
}

}  // namespace paulimesh
