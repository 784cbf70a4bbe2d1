#include "cli/client_command.h"

#include <cstdlib>
#include <iostream>
#include <memory>

#include "circuit/model/job.h"
#include "cli/output.h"

namespace paulimesh {

ClusterConfig ClientArguments::read_config() const {
  if (cluster_path.empty()) throw InvalidInput("pass --cluster or set PAULIMESH_CLUSTER to the path of cluster.json");
  const bool is_directory = std::filesystem::is_directory(cluster_path);
  ClusterConfig config = read_cluster_config(is_directory ? cluster_path + "/cluster.json" : cluster_path);
  if (const char* token = std::getenv("PAULIMESH_TOKEN"); token != nullptr && *token != '\0') config.token = token;
  config.tls = {.ca_file = config.tls.ca_file, .certificate_file = {}, .key_file = {}};
  return config;
}

void add_client_arguments(CLI::App& command, ClientArguments& arguments) {
  command.add_option("--cluster", arguments.cluster_path, "Path of cluster.json")->envname("PAULIMESH_CLUSTER");
  command.add_option("--timeout", arguments.timeout_seconds, "Seconds to retry while unavailable; default: 20")
      ->check(CLI::Range(0.0, 1e9).description(""));
  command.add_flag("--json", arguments.has_json_flag, "Write JSON, on a terminal and for errors too");
}

ExitCode run_client_action(const ClientArguments& arguments, const ClientAction& action) {
  try {
    const std::chrono::duration<double> timeout(arguments.timeout_seconds);
    ClusterClient client(arguments.read_config(), std::chrono::duration_cast<std::chrono::milliseconds>(timeout));
    return action(client, arguments);
  } catch (const ApiError& error) {
    print_error(error.what());
    if (arguments.has_json_flag) {
      const nlohmann::json document = {{"error", {{"code", error.code}, {"message", error.what()}}}};
      std::cerr << document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) << '\n';
    }
    return error.code == "invalid_input" || error.code == "too_large" ? ExitCode::kInvalidInput : ExitCode::kFailure;
  }
}

CLI::App& add_client_command(CLI::App& parent, const std::string& name, const std::string& description,
                             const std::string& example, ClientAction action) {
  auto arguments = std::make_shared<ClientArguments>();
  CLI::App& command = *parent.add_subcommand(name, description);
  add_client_arguments(command, *arguments);
  command.footer("Example: paulimesh " + example);
  set_action(command, [arguments, action = std::move(action)] { return run_client_action(*arguments, action); });
  return command;
}

}  // namespace paulimesh
