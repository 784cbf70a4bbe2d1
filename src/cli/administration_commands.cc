#include <algorithm>
#include <memory>
#include <thread>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "cli/client_command.h"
#include "cli/cluster_tables.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "launcher/files.h"
#include "launcher/managed_process.h"

namespace paulimesh {
namespace {

using Json = ClusterClient::Json;

struct WorkerArguments {
  std::string name;
  bool waits = false;

  [[nodiscard]] std::string get_path() const { return "/v1/workers/" + encode_url_component(name); }
};

struct TokenArguments {
  std::string user;
  std::string token_id;
  std::filesystem::path output_directory;
};

void wait_until_drained(ClusterClient& client, const std::string& name) {
  while (true) {
    const Json workers = client.call_route("GET", "/v1/cluster").at("workers");
    const auto worker = std::ranges::find_if(workers, [&](const Json& entry) { return entry.at("name") == name; });
    const std::string state = worker == workers.end() ? "unknown" : worker->at("state");
    if (state == "drained") return;
    if (state != "draining") throw ApiError("conflict", fmt::format("worker {} is {}, not draining", name, state));
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

void register_worker_commands(CLI::App& app) {
  add_client_command(app, "workers", "List the workers of a cluster", "workers",
                     [](ClusterClient& client, const ClientArguments& common) {
                       print_response(client.call_route("GET", "/v1/cluster"), common.has_json_flag, format_cluster);
                       return ExitCode::kSuccess;
                     });

  auto arguments = std::make_shared<WorkerArguments>();
  const auto add_worker_command = [&](const std::string& name, const std::string& description,
                                      const std::string& method, const std::string& suffix) -> CLI::App& {
    CLI::App& command =
        add_client_command(app, name, description, name + " worker-2", [=](ClusterClient& client, const auto&) {
          client.call_route(method, arguments->get_path() + suffix);
          if (arguments->waits) wait_until_drained(client, arguments->name);
          return ExitCode::kSuccess;
        });
    command.add_option("WORKER", arguments->name, "Worker name")->required();
    return command;
  };
  add_worker_command("drain", "Move the jobs and files of a worker to the others", "POST", "/drain")
      .add_flag("--wait", arguments->waits, "Return when the worker is safe to stop");
  add_worker_command("undrain", "Return a drained worker to service", "POST", "/undrain");
  add_worker_command("forget", "Remove a stopped worker from the cluster's list", "DELETE", "");
}

void write_user_config(const ClusterConfig& administrator_config, const std::string& token,
                       const std::filesystem::path& directory) {
  ClusterConfig config;
  config.coordinators = administrator_config.coordinators;
  config.token = token;
  if (!administrator_config.tls.ca_file.empty()) {
    config.tls.ca_file = "ca.pem";
    write_private_file(directory / config.tls.ca_file, read_text_file(administrator_config.tls.ca_file));
  }
  write_private_file(directory / "cluster.json", serialize_cluster_config(config).dump(2) + "\n");
}

ExitCode issue_token(ClusterClient& client, const ClientArguments& common, const TokenArguments& arguments) {
  const std::filesystem::path& directory = arguments.output_directory;
  if (!directory.empty() && std::filesystem::exists(directory / "cluster.json")) {
    throw InvalidInput(fmt::format("--output: {} already contains a cluster.json", directory.string()));
  }
  const std::string body = Json{{"user", arguments.user}}.dump(-1, ' ', false, Json::error_handler_t::replace);
  const Json response = client.call_route("POST", "/v1/tokens", body);
  const std::string token = response.at("token");
  if (!directory.empty()) write_user_config(common.read_config(), token, directory);
  if (common.has_json_flag) {
    print_json(response);
  } else {
    print_text((directory.empty() ? token : (directory / "cluster.json").string()) + "\n");
  }
  return ExitCode::kSuccess;
}

void register_token_commands(CLI::App& app) {
  auto arguments = std::make_shared<TokenArguments>();
  CLI::App& group = *app.add_subcommand("token", "Issue, list and revoke users' tokens");
  group.require_subcommand(1);

  CLI::App& issue = add_client_command(
      group, "issue", "Create a token for a user and print it", "token issue USER --output USER-credentials",
      [arguments](ClusterClient& client, const auto& common) { return issue_token(client, common, *arguments); });
  issue.add_option("USER", arguments->user, "User name")->required();
  issue.add_option("--output", arguments->output_directory,
                   "Write the user's cluster.json and ca.pem to this directory");

  add_client_command(group, "list", "List the tokens, without their secrets", "token list",
                     [](ClusterClient& client, const ClientArguments& common) {
                       print_response(client.call_route("GET", "/v1/tokens"), common.has_json_flag, format_token_list);
                       return ExitCode::kSuccess;
                     });

  add_client_command(group, "revoke", "Revoke a token", "token revoke 5d1c09b7",
                     [arguments](ClusterClient& client, const ClientArguments&) {
                       client.call_route("DELETE", "/v1/tokens/" + encode_url_component(arguments->token_id));
                       return ExitCode::kSuccess;
                     })
      .add_option("ID", arguments->token_id, "Token id, from `token list`")
      ->required();
}

}  // namespace

void register_administration_commands(CLI::App& app) {
  register_worker_commands(app);
  register_token_commands(app);
}

}  // namespace paulimesh
