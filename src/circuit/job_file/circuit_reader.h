#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "circuit/job_file/json_field.h"
#include "circuit/job_file/parameter_table.h"
#include "circuit/job_file/state_reader.h"
#include "circuit/model/job.h"
#include "circuit/model/model.h"
#include "circuit/model/parse_options.h"

namespace paulimesh {

// The OpenQASM files to which a job file refers.
struct QasmFiles {
  std::filesystem::path directory;             // File names are relative to it.
  std::map<std::string, std::string> texts{};  // By the field of the job that names the file.

  // Returns `job_text` with the text of each file that has been read in place of its name.
  [[nodiscard]] std::string embed_texts(std::string job_text) const;
};

// Reads the fields "qubits", "circuit", "model", "initial_states" and "prepare" of `root` into `job`, and returns
// the model. With null `qasm_files`, no file is opened. `unprepared_states` receives the job file's states, unless it
// has a preparation circuit. `has_product_states` refers to the states after that circuit.
std::optional<Model> read_circuit_and_states(const JsonField& root, const ParseOptions& options,
                                             ParameterTable& parameters, QasmFiles* qasm_files, Job& job,
                                             bool& has_product_states, std::vector<InitialState>& unprepared_states);

}  // namespace paulimesh
