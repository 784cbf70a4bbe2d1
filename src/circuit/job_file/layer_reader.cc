#include "circuit/job_file/layer_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <bitset>

#include "circuit/job_file/pauli_reader.h"
#include "circuit/model/named_gates.h"
#include "circuit/model/text.h"

namespace paulimesh {
namespace {

// Replaces the state of `qubits` by the maximally mixed one with `probability`, as Qiskit's depolarizing_error does.
PauliChannel make_depolarizing_channel(std::vector<uint32_t> qubits, double probability) {
  std::ranges::sort(qubits);
  const uint32_t string_count = 1U << (2 * qubits.size());
  PauliChannel channel;
  channel.errors.resize(string_count - 1, {{}, probability / string_count});
  for (uint32_t code = 1; code < string_count; ++code) {
    for (size_t index = 0; index < qubits.size(); ++index) {
      const auto pauli = static_cast<Pauli>((code >> (2 * index)) & 3U);
      if (pauli != Pauli::kI) channel.errors[code - 1].pauli.push_back({qubits[index], pauli});
    }
  }
  return channel;
}

class LayerReader {
 public:
  LayerReader(uint32_t qubit_count, ParameterTable& parameters, QasmContext* qasm_context)
      : qubit_count_(qubit_count), parameters_(&parameters), qasm_context_(qasm_context) {}

  std::vector<Gate> read_layer(const JsonField& field) {
    layer_ = {};
    size_t remaining_count = field.check_array(0, kMaxOperationCount);
    layer_.reserve(remaining_count);
    field.visit_elements([&](const JsonField& gate) {
      --remaining_count;
      const std::string_view kind = qasm_context_ == nullptr
                                        ? gate.select_key({"pauli", "gate", "sequence", "noise"})
                                        : gate.select_key({"pauli", "gate", "sequence", "noise", "qasm_source"});
      if (kind == "qasm_source") return read_qasm(gate, remaining_count == 0);
      if (kind == "noise") return read_noise(gate);
      UnitaryGate unitary;
      if (kind == "sequence") {
        read_sequence(gate, unitary);
      } else {
        read_unitary(gate, kind, unitary);
      }
      if (!unitary.rotations.empty()) layer_.emplace_back(std::move(unitary));
    });
    return std::move(layer_);
  }

 private:
  void add_operation_count(const JsonField& field, size_t count) {
    operation_count_ += count;
    if (operation_count_ > kMaxOperationCount) {
      field.throw_error(
          fmt::format("the circuit exceeds the limit of {} rotations and noise terms", kMaxOperationCount));
    }
  }

  void read_qasm(const JsonField& field, bool is_last) {
    field.check_object({"qasm_source"});
    const JsonField source = field.get_member("qasm_source");
    QasmContext context = *qasm_context_;
    context.rotation_count = operation_count_;
    context.allows_measurements &= is_last;
    QasmCircuit circuit = parse_qasm(source.get_string(), source.format_location(), context);
    check_qasm_has_qubits(circuit, source, context.options);
    if (circuit.qubit_count > qubit_count_) {
      source.throw_error(
          fmt::format("the program has {} qubits, but the job's \"qubits\" is {}", circuit.qubit_count, qubit_count_));
    }
    if (!circuit.reset_qubits.empty() && operation_count_ != 0) {
      source.throw_error("\"reset\" follows the gates of an earlier entry; a mid-circuit reset cannot be simulated");
    }
    operation_count_ = context.rotation_count;
    qasm_context_->step_count = context.step_count;
    qasm_context_->byte_count = context.byte_count;
    append_qasm_gates(std::move(circuit), layer_);
  }

  void read_sequence(const JsonField& field, UnitaryGate& gate) {
    field.check_object({"sequence"});
    field.get_member("sequence").visit_elements([&](const JsonField& element) {
      read_unitary(element, element.select_key({"pauli", "gate"}), gate);
    });
  }

  // Appends the rotations of an object whose key `kind` is "pauli" or "gate".
  void read_unitary(const JsonField& field, std::string_view kind, UnitaryGate& gate) {
    const size_t previous_count = gate.rotations.size();
    if (kind == "pauli") {
      read_rotation(field, gate);
    } else {
      read_named_gate(field, gate);
    }
    add_operation_count(field, gate.rotations.size() - previous_count);
  }

  void read_rotation(const JsonField& field, UnitaryGate& gate) {
    field.check_object({"pauli", "angle", "parameter", "scale"});
    LinearExpression angle;
    if (field.select_key({"angle", "parameter"}) == "angle") {
      if (const auto scale = field.find_member("scale")) {
        scale->throw_error("requires \"parameter\" in place of \"angle\", got " + scale->format_value());
      }
      angle = parameters_->read_expression(field.get_member("angle"));
    } else {
      angle.terms.push_back(parameters_->read_term(field));
    }
    append_rotation(read_pauli(field.get_member("pauli"), qubit_count_), std::move(angle), gate);
  }

  void read_named_gate(const JsonField& field, UnitaryGate& gate) {
    field.check_object({"gate", "qubits", "angles"});
    const JsonField name = field.get_member("gate");
    const NamedGate* named_gate = find_named_gate(normalize_keyword(name.get_string()));
    if (named_gate == nullptr) {
      std::vector<std::string_view> names;
      for (const NamedGate& known_gate : list_named_gates()) names.push_back(known_gate.name);
      name.throw_error(fmt::format("unknown gate {}; the gates are {}", name.format_value(), fmt::join(names, " ")));
    }
    read_qubits(field, named_gate->qubit_count, named_gate->qubit_count);
    angles_.clear();
    if (named_gate->angle_count > 0 || field.find_member("angles")) {
      const JsonField angles = field.get_member("angles");
      angles.check_array(named_gate->angle_count, named_gate->angle_count);
      angles.visit_elements([&](const JsonField& angle) { angles_.push_back(parameters_->read_expression(angle)); });
    }
    named_gate->append_rotations(qubits_, angles_, gate);
  }

  void read_noise(const JsonField& field) {
    const std::string_view kind = field.get_member("noise").get_keyword({"depolarizing", "pauli", "amplitude_damping"});
    if (kind == "amplitude_damping") {
      field.check_object({"noise", "qubits", "gamma"});
      read_qubits(field, 1, qubit_count_);
      const double gamma = field.get_member("gamma").get_probability();
      for (const uint32_t qubit : qubits_) layer_.emplace_back(AmplitudeDamping{qubit, gamma});
      add_operation_count(field, qubits_.size());
      return;
    }
    PauliChannel channel = kind == "pauli" ? read_pauli_channel(field) : read_depolarizing_channel(field);
    add_operation_count(field, channel.errors.size());
    layer_.emplace_back(std::move(channel));
  }

  PauliChannel read_depolarizing_channel(const JsonField& field) {
    field.check_object({"noise", "qubits", "probability"});
    read_qubits(field, 1, qubit_count_);
    if (qubits_.size() > kMaxDepolarizingQubitCount) {
      field.get_member("qubits").throw_unexpected(fmt::format(
          "at most {} qubits, which depolarize jointly (for independent noise, list one channel for each qubit)",
          kMaxDepolarizingQubitCount));
    }
    // At the maximum, which is also Qiskit's, the probabilities of the errors sum to 1.
    const double string_count = 1U << (2 * qubits_.size());
    const double max_probability = string_count / (string_count - 1);
    return make_depolarizing_channel(qubits_, field.get_member("probability").get_probability(max_probability));
  }

  [[nodiscard]] PauliChannel read_pauli_channel(const JsonField& field) const {
    field.check_object({"noise", "errors"});
    const JsonField errors = field.get_member("errors");
    errors.check_array(1, kMaxOperationCount);
    PauliChannel channel;
    double total_probability = 0;
    errors.visit_elements([&](const JsonField& error) {
      error.check_object({"pauli", "probability"});
      SparsePauli pauli = read_pauli(error.get_member("pauli"), qubit_count_);
      const double probability = error.get_member("probability").get_probability();
      total_probability += probability;
      if (!pauli.empty()) channel.errors.push_back({std::move(pauli), probability});
    });
    constexpr double kRoundingTolerance = 1e-12;
    if (total_probability <= 1 + kRoundingTolerance) return channel;
    if (total_probability > 1 + kInputRoundingTolerance) {
      errors.throw_error(fmt::format("the probabilities sum to {}, which exceeds 1", total_probability));
    }
    for (PauliChannel::Error& error : channel.errors) error.probability /= total_probability;
    return channel;
  }

  // Reads the member "qubits" of `gate` into qubits_.
  void read_qubits(const JsonField& gate, uint32_t minimum_count, uint32_t maximum_count) {
    const JsonField field = gate.get_member("qubits");
    field.check_array(minimum_count, maximum_count);
    qubits_.clear();
    field.visit_elements([&](const JsonField& element) {
      const auto qubit = element.get_integer<uint32_t>(0, qubit_count_ - 1);
      if (is_listed_[qubit]) field.throw_error(fmt::format("qubit {} is repeated in {}", qubit, field.format_value()));
      is_listed_[qubit] = true;
      qubits_.push_back(qubit);
    });
    for (const uint32_t qubit : qubits_) is_listed_[qubit] = false;
  }

  uint32_t qubit_count_;
  ParameterTable* parameters_;
  QasmContext* qasm_context_;  // Null if OpenQASM entries are not allowed.
  uint64_t operation_count_ = 0;
  std::vector<Gate> layer_;
  // Buffers that are reused from gate to gate.
  std::vector<uint32_t> qubits_;
  std::vector<LinearExpression> angles_;
  std::bitset<kMaxQubitCount> is_listed_;
};

}  // namespace

std::vector<std::vector<Gate>> read_layers(const JsonField& field, uint32_t qubit_count, ParameterTable& parameters) {
  std::vector<std::vector<Gate>> layers;
  layers.reserve(field.check_array(0, kMaxLayerCount));
  LayerReader reader(qubit_count, parameters, nullptr);
  field.visit_elements([&](const JsonField& layer) { layers.push_back(reader.read_layer(layer)); });
  if (layers.empty()) layers.emplace_back();
  return layers;
}

std::vector<Gate> read_gates(const JsonField& field, uint32_t qubit_count, ParameterTable& parameters,
                             QasmContext& qasm_context) {
  return LayerReader(qubit_count, parameters, &qasm_context).read_layer(field);
}

void check_qasm_has_qubits(const QasmCircuit& circuit, const JsonField& source, const ParseOptions& options) {
  if (circuit.qubit_count != 0 || options.precedes_version_5()) return;
  source.throw_error(
      fmt::format("{} neither declares nor uses a qubit; the program is empty or incomplete", source.format_value()));
}

void append_qasm_gates(QasmCircuit circuit, std::vector<Gate>& gates) {
  if (gates.empty()) gates.reserve(circuit.reset_qubits.size() + circuit.gates.size());
  for (const uint32_t qubit : circuit.reset_qubits) gates.emplace_back(AmplitudeDamping{qubit, 1});
  for (UnitaryGate& gate : circuit.gates) gates.emplace_back(std::move(gate));
}

}  // namespace paulimesh
