#include "circuit/job_file/circuit_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "circuit/job_file/layer_reader.h"
#include "circuit/job_file/model_reader.h"
#include "circuit/model/text.h"
#include "circuit/qasm/qasm_reader.h"

namespace paulimesh {
namespace {

bool is_true(const JsonField& object, std::string_view key) {
  const auto member = object.find_member(key);
  return member && member->get_boolean();
}

class CircuitReader {
 public:
  CircuitReader(const JsonField& root, const ParseOptions& options, ParameterTable& parameters, QasmFiles* qasm_files,
                const Job& job)
      : root_(&root), parameters_(&parameters), qasm_files_(qasm_files), qasm_context_{options} {
    qasm_context_.find_parameter = [&parameters](const std::string& name) { return parameters.find_parameter(name); };
    if (job.parameter_points.size() == 1 && !is_true(root, "gradient")) {
      qasm_context_.parameter_values = job.parameter_points[0];
    }
  }

  // Reads the field `key` of the job.
  Circuit read_circuit(const std::string& key, uint32_t qubit_count) {
    const JsonField field = root_->get_member(key);
    field.check_object({"layers", "gates", "qasm", "qasm_source", "repeat"});
    Circuit circuit;
    if (const auto repeat = field.find_member("repeat")) circuit.repeat = repeat->get_integer<uint64_t>(1, kMaxRepeat);
    const std::string_view kind = field.select_key({"layers", "gates", "qasm", "qasm_source"});
    const JsonField source = field.get_member(kind);
    if (kind == "layers") {
      circuit.layers = read_layers(source, qubit_count, *parameters_);
      return circuit;
    }
    circuit.has_layers = false;
    if (kind == "gates") {
      circuit.layers.push_back(read_gates(source, qubit_count, *parameters_, qasm_context_));
      return circuit;
    }
    QasmCircuit qasm = kind == "qasm" ? read_qasm_file(key, source)
                                      : parse_qasm(source.get_string(), source.format_location(), qasm_context_);
    if (qasm.has_declared_qubits ? qasm.qubit_count != qubit_count : qasm.qubit_count > qubit_count) {
      source.throw_error(fmt::format("{} {} {} qubits, but the job's \"qubits\" is {}", source.format_value(),
                                     qasm.has_declared_qubits ? "declares" : "uses", qasm.qubit_count, qubit_count));
    }
    append_qasm_gates(std::move(qasm), circuit.layers.emplace_back());
    return circuit;
  }

 private:
  QasmCircuit read_qasm_file(const std::string& key, const JsonField& field) {
    if (qasm_files_ == nullptr) {
      field.throw_error(fmt::format("a submitted job cannot refer to the file {}; embed its text as \"qasm_source\"",
                                    field.format_value()));
    }
    const std::string_view file_name = field.get_string();
    if (file_name == "-" || file_name.find_first_of(std::string_view("\0\n", 2)) != std::string_view::npos) {
      field.throw_unexpected("a file name (OpenQASM text belongs in \"qasm_source\")");
    }
    const std::filesystem::path path = qasm_files_->directory / file_name;
    try {
      return parse_qasm(qasm_files_->texts[key] = read_input_file(path), path.native(), qasm_context_);
    } catch (const InvalidInput& error) {
      field.throw_error(error.what());
    }
  }

  const JsonField* root_;
  ParameterTable* parameters_;
  QasmFiles* qasm_files_;
  QasmContext qasm_context_;
};

// A reset at the start of the circuit has no effect on a qubit that is 0 in every initial state. Without it, the
// circuit may be unitary, which a gradient requires.
void remove_initial_resets(Job& job) {
  std::vector<Gate>& gates = job.circuit.layers.front();
  const auto is_reset = [](const Gate& gate) {
    const auto* damping = std::get_if<AmplitudeDamping>(&gate);
    return damping != nullptr && damping->gamma == 1;
  };
  const auto is_redundant = [&](const Gate& gate) {
    const uint32_t qubit = std::get<AmplitudeDamping>(gate).qubit;
    return std::ranges::all_of(job.initial_states, [&](const std::string& state) { return state[qubit] == '0'; });
  };
  const auto resets_end = std::ranges::find_if_not(gates, is_reset);
  gates.erase(std::remove_if(gates.begin(), resets_end, is_redundant), resets_end);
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
  job.circuit = CircuitReader(root, options, parameters, qasm_files, job).read_circuit("circuit", job.qubit_count);
  job.initial_states = read_initial_states(root.get_member("initial_states"), job.qubit_count);
  // A kept operator may be exported, or extended by further repetitions, in which the resets matter.
  const auto checkpoint = root.find_member("checkpoint");
  const bool keeps_operator = checkpoint && is_true(*checkpoint, "keep_operator");
  if (job.arithmetic_version >= 2 && job.circuit.repeat == 1 && !keeps_operator) remove_initial_resets(job);
  return std::nullopt;
}

}  // namespace paulimesh
