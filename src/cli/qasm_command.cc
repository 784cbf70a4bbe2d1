#include <memory>
#include <nlohmann/json.hpp>

#include "circuit/model/text.h"
#include "circuit/qasm/qasm_reader.h"
#include "cli/commands.h"
#include "cli/local_job.h"
#include "cli/output.h"

namespace paulimesh {

void register_qasm_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("check-qasm", "Check an OpenQASM file, and print its qubit count and inputs");
  const auto arguments = std::make_shared<LocalArguments>();
  command.add_option("file", arguments->job_path, "OpenQASM 2 or 3 file; - is standard input")->required();
  add_memory_option(command, *arguments);
  set_action(command, [arguments] {
    const std::string& path = arguments->job_path;
    QasmDescription description;
    arguments->read_within_memory([&] { description = describe_qasm(read_input_file(path), get_source_name(path)); });
    print_json({{"qubits", description.circuit.qubit_count},
                {"declares_qubits", description.circuit.has_declared_qubits},
                {"inputs", description.input_names}});
    return ExitCode::kSuccess;
  });
}

}  // namespace paulimesh
