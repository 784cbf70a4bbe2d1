#pragma once

#include <functional>
#include <string>

#include "cli/command.h"
#include "client/cluster_client.h"

namespace paulimesh {

// The options of every command that calls a cluster.
struct ClientArguments {
  std::string cluster_path;
  double timeout_seconds = 20;
  bool has_json_flag = false;

  // The environment variable PAULIMESH_TOKEN overrides the file's token.
  [[nodiscard]] ClusterConfig read_config() const;
};

void add_client_arguments(CLI::App& command, ClientArguments& arguments);

using ClientAction = std::function<ExitCode(ClusterClient& client, const ClientArguments& arguments)>;

// Runs `action` and converts an ApiError into a message and an exit code.
ExitCode run_client_action(const ClientArguments& arguments, const ClientAction& action);

// Adds a subcommand with the client options. `example` follows "paulimesh " in its help text.
CLI::App& add_client_command(CLI::App& parent, const std::string& name, const std::string& description,
                             const std::string& example, ClientAction action);

}  // namespace paulimesh
