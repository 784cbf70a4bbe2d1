#include "circuit/job_file/circuit_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "circuit/job_file/json_edit.h"
#include "circuit/job_file/layer_reader.h"
#include "circuit/job_file/model_reader.h"
#include "circuit/job_file/preparation_reader.h"
#include "circuit/job_file/unrolled_circuit.h"
#include "circuit/model/text.h"
#include "circuit/qasm/qasm_reader.h"
#include "circuit/states/parametric_preparation.h"

namespace paulimesh {
namespace {

bool is_true(const JsonField& object, std::string_view key) {
  const auto member = object.find_member(key);
  return member && member->get_boolean();
}

// Returns the job's only parameter point if there is no gradient, or else no values.
std::span<const double> get_fixed_parameter_values(const JsonField& root, const Job& job) {
  if (job.parameter_points.size() != 1 || is_true(root, "gradient")) return {};
  return job.parameter_points[0];
}

class CircuitReader {
 public:
  CircuitReader(const JsonField& root, const ParseOptions& options, ParameterTable& parameters, QasmFiles* qasm_files,
                const Job& job)
      : root_(&root),
        parameters_(&parameters),
        qasm_files_(qasm_files),
        qasm_context_{options},
        angle_checker_(job.parameter_points) {
    if (!options.precedes_version_5()) qasm_context_.angle_checker = &angle_checker_;
    if (!options.stores_qasm_gates) qasm_context_.omitted_scale_sums = &omitted_scale_sums_;
    qasm_context_.find_parameter = [&parameters](const std::string& name) { return parameters.find_parameter(name); };
    if (const auto values = get_fixed_parameter_values(root, job); !values.empty())
      qasm_context_.parameter_values = values;
  }

  // Reads the field `key` of the job.
  Circuit read_circuit(const std::string& key, uint32_t qubit_count) {
    const JsonField field = root_->get_member(key);
    field.check_object({"layers", "gates", "qasm", "qasm_source", "repeat", "output_steps", "norm_error"});
    Circuit circuit;
    if (const auto repeat = field.find_member("repeat")) circuit.repeat = repeat->get_integer<uint64_t>(1, kMaxRepeat);
    if (const auto norm_error = field.find_member("norm_error")) circuit.norm_error = norm_error->get_number(0, 2);
    const std::string_view kind = field.select_key({"layers", "gates", "qasm", "qasm_source"});
    const JsonField source = field.get_member(kind);
    if (kind == "layers") {
      circuit.layers = read_layers(source, qubit_count, *parameters_);
      return circuit;
    }
    circuit.has_layers = false;
    if (circuit.repeat > 1 && !qasm_context_.options.precedes_version_5()) qasm_context_.allows_measurements = false;
    if (key == "prepare") {
      qasm_context_.allows_measurements = false;
      qasm_context_.max_byte_count = kMaxPreparationQasmBytes;
    }
    if (kind == "gates") {
      circuit.layers.push_back(read_gates(source, qubit_count, *parameters_, qasm_context_));
      return circuit;
    }
    QasmCircuit qasm = kind == "qasm" ? read_qasm_file(key, source)
                                      : parse_qasm(source.get_string(), source.format_location(), qasm_context_);
    check_qasm_has_qubits(qasm, source, qasm_context_.options);
    if (qasm.has_declared_qubits ? qasm.qubit_count != qubit_count : qasm.qubit_count > qubit_count) {
      source.throw_error(fmt::format("{} {} {} qubits, but the job's \"qubits\" is {}", source.format_value(),
                                     qasm.has_declared_qubits ? "declares" : "uses", qasm.qubit_count, qubit_count));
    }
    append_qasm_gates(std::move(qasm), circuit.layers.emplace_back());
    return circuit;
  }

  // An upper bound on the memory of the OpenQASM gates that have been read, stored or not.
  [[nodiscard]] uint64_t get_qasm_byte_count() const { return qasm_context_.byte_count; }
  [[nodiscard]] const ScaleSumBounds& get_omitted_scale_sums() const { return omitted_scale_sums_; }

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
  AngleChecker angle_checker_;
  ScaleSumBounds omitted_scale_sums_;
};

// A reset at the start of a circuit has no effect on a qubit that is 0 in every initial state. Without it, the circuit
// may be unitary, which a gradient and a prepared state require. Returns the removed resets.
std::vector<Gate> remove_initial_resets(std::span<const InitialState> states, Circuit& circuit) {
  std::vector<Gate>& gates = circuit.layers.front();
  const auto is_reset = [](const Gate& gate) {
    const auto* damping = std::get_if<AmplitudeDamping>(&gate);
    return damping != nullptr && damping->gamma == 1;
  };
  const auto is_redundant = [&](const Gate& gate) {
    const uint32_t qubit = std::get<AmplitudeDamping>(gate).qubit;
    return std::ranges::all_of(states,
                               [&](const InitialState& state) { return !state.recipe && state.symbols[qubit] == '0'; });
  };
  const auto resets_end = std::ranges::find_if_not(gates, is_reset);
  const auto redundant_end = std::stable_partition(gates.begin(), resets_end, is_redundant);
  std::vector<Gate> resets(gates.begin(), redundant_end);
  gates.erase(gates.begin(), redundant_end);
  return resets;
}

// Its gates are needed even to validate a job, so their size is limited.
Circuit read_preparation(const JsonField& root, ParseOptions options, ParameterTable& parameters, QasmFiles* qasm_files,
                         const Job& job) {
  const JsonField field = root.get_member("prepare");
  field.check_object({"layers", "gates", "qasm", "qasm_source", "norm_error"});
  options.stores_qasm_gates = true;
  return CircuitReader(root, options, parameters, qasm_files, job).read_circuit("prepare", job.qubit_count);
}

// Returns Circuit::scale_sum_bounds. `step_sums` has the gates that one repetition of `job` does not store.
std::vector<double> bound_scale_sums(const Job& job, const std::optional<Circuit>& preparation,
                                     const StepSequence& steps, bool has_time_dependence, ScaleSumBounds step_sums) {
  ScaleSumBounds single_sums;
  if (preparation) single_sums.add_layers(preparation->layers);
  if (has_time_dependence) {
    for (size_t step = 0; step < job.circuit.repeat; ++step) single_sums.add_layers(steps.make_step(step));
  } else {
    step_sums.add_layers(job.circuit.layers);
  }
  std::vector<double> bounds(job.parameter_names.size());
  for (size_t parameter = 0; parameter < bounds.size(); ++parameter) {
    bounds[parameter] =
        single_sums.get_bound(parameter) + static_cast<double>(job.circuit.repeat) * step_sums.get_bound(parameter);
  }
  return bounds;
}

bool has_only_single_qubit_rotations(const Circuit& circuit) {
  const std::optional<std::vector<Rotation>> rotations = list_rotations(circuit);
  return rotations &&
         std::ranges::all_of(*rotations, [](const Rotation& rotation) { return rotation.generator.size() <= 1; });
}

}  // namespace

std::string QasmFiles::embed_texts(std::string job_text) const {
  for (const auto& [key, text] : texts) {
    // Valid OpenQASM has invalid UTF-8 only in comments, so replacing it does not change the circuit.
    const std::string source = nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    job_text = set_json_member(job_text, key, "qasm", source, "qasm_source");
  }
  return job_text;
}

std::optional<Model> read_circuit_and_states(const JsonField& root, const ParseOptions& options,
                                             ParameterTable& parameters, QasmFiles* qasm_files, Job& job,
                                             bool& has_product_states, std::vector<InitialState>& unprepared_states) {
  const auto prepare = root.find_member("prepare");
  const JsonField field = root.get_member(root.select_key({"circuit", "model"}));
  std::optional<ModelDynamics> dynamics;
  ScaleSumBounds omitted_scale_sums;
  StepSequence steps{.make_step = [&](size_t /*step*/) { return job.circuit.layers; }};
  if (root.find_member("model")) {
    std::ignore = root.select_key({"model", "qubits"});
    ParseOptions model_options = options;
    model_options.evolves_particle_number |= prepare.has_value();
    dynamics = read_model(field, parameters, model_options);
    add_realizations(root, dynamics->disorder, job);
    job.qubit_count = dynamics->model.get_qubit_count();
    job.circuit = {dynamics->make_step(0), dynamics->step_count};
    steps.time_step = dynamics->time_step;
    if (dynamics->has_time_dependence) steps.make_step = [&](size_t step) { return dynamics->make_step(step); };
  } else {
    job.qubit_count = root.get_member("qubits").get_integer<uint32_t>(1, kMaxQubitCount);
    CircuitReader reader(root, options, parameters, qasm_files, job);
    job.circuit = reader.read_circuit("circuit", job.qubit_count);
    omitted_scale_sums = reader.get_omitted_scale_sums();
    if (!options.stores_qasm_gates && !options.precedes_version_5()) {
      steps.max_omitted_byte_count = reader.get_qasm_byte_count();
      steps.restore_gates = [&] {
        ParseOptions storing_options = options;
        storing_options.stores_qasm_gates = true;
        job.circuit =
            CircuitReader(root, storing_options, parameters, qasm_files, job).read_circuit("circuit", job.qubit_count);
      };
    }
  }

  // A kept operator may be exported, or extended by further repetitions, in which resets matter and the preparation
  // must not recur.
  const auto checkpoint = root.find_member("checkpoint");
  const bool keeps_operator = checkpoint && is_true(*checkpoint, "keep_operator");
  const bool is_applied_once = job.circuit.repeat == 1 && !keeps_operator;
  std::vector<InitialState> states =
      read_initial_states(root, job.qubit_count, dynamics ? &dynamics->model : nullptr, options);
  std::optional<Circuit> preparation;
  std::vector<Gate> preparation_resets;
  if (prepare) {
    preparation = read_preparation(root, options, parameters, qasm_files, job);
    job.circuit.constant_norm_error = preparation->norm_error;
    preparation_resets = remove_initial_resets(states, *preparation);
  } else if (is_applied_once && !options.exports_operator) {
    remove_initial_resets(states, job.circuit);
    if (steps.restore_gates) {
      steps.restore_gates = [&, restore_all_gates = steps.restore_gates] {
        restore_all_gates();
        remove_initial_resets(states, job.circuit);
      };
    }
  }
  bool preserves_products = !prepare;
  if (set_initial_states(root, states, preparation ? &*preparation : nullptr, get_fixed_parameter_values(root, job),
                         options, job)) {
    if (preparation) preserves_products = has_only_single_qubit_rotations(*preparation);
    preparation.reset();
  } else if (preparation && options.exports_operator) {
    std::vector<Gate>& gates = preparation->layers.front();
    gates.insert(gates.begin(), preparation_resets.begin(), preparation_resets.end());
  }

  const bool has_separate_steps = (dynamics && dynamics->has_time_dependence) || field.find_member("output_steps");
  if (keeps_operator && (preparation || has_separate_steps)) {
    checkpoint->throw_error(
        "keep_operator requires equal steps, no \"output_steps\", and no \"prepare\" that becomes part of the circuit");
  }
  // A gradient needs only the last step.
  const bool has_gradient = is_true(root, "gradient");
  if (preparation && !has_separate_steps && !is_applied_once && !has_gradient) {
    prepare->throw_error(
        "the values after all steps follow from one propagation only if the preparation has no noise and no varying "
        "parameters, its non-Clifford gates act within small clusters of qubits or on free fermions, and all states "
        "together are within the limits on their tables and operations; list the "
        "steps that you need in \"output_steps\", for one propagation each");
  }
  // A stored result keeps the bars of its release.
  std::vector<double> scale_sum_bounds;
  if (has_gradient && job.circuit.norm_error + job.circuit.constant_norm_error > 0 && options.arithmetic_version >= 9) {
    scale_sum_bounds = bound_scale_sums(job, preparation, steps, dynamics && dynamics->has_time_dependence,
                                        std::move(omitted_scale_sums));
  }
  if (preparation || has_separate_steps) {
    const double norm_error =
        job.circuit.constant_norm_error + static_cast<double>(job.circuit.repeat) * job.circuit.norm_error;
    unroll_circuit(field, steps, std::move(preparation), has_gradient, job);
    job.circuit.norm_error = 0;
    job.circuit.constant_norm_error = norm_error;
  } else {
    job.time_step = steps.time_step;
  }
  job.circuit.scale_sum_bounds = std::move(scale_sum_bounds);
  if (!options.precedes_version_5()) {
    if (const auto message = AngleChecker(job.parameter_points).find_error(job.circuit)) field.throw_error(*message);
  }
  has_product_states = preserves_products && std::ranges::all_of(states, [](const InitialState& state) {
                         return !state.recipe || state.recipe->is_product();
                       });
  if (!dynamics) return std::nullopt;
  if (!prepare) unprepared_states = std::move(states);
  return std::move(dynamics->model);
}

}  // namespace paulimesh
