#include <algorithm>
#include <memory>
#include <thread>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "cli/client_command.h"
#include "cli/cluster_tables.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/output_file.h"
#include "client/drain_check.h"
#include "coordinator/state/accounts.h"
#include "launcher/files.h"
#include "launcher/managed_process.h"
#include "protocol/random_id.h"
#include "storage/locked_directory.h"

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

// Returns the entry of `entries` whose field `key` is `value`, or null.
Json find_entry(const Json& entries, const char* key, const std::string& value) {
  const auto entry = std::ranges::find_if(entries, [&](const Json& candidate) { return candidate.at(key) == value; });
  return entry == entries.end() ? Json() : *entry;
}

// Outlasts outages of the coordinators. A worker may be down for `timeout_seconds`.
void wait_until_drained(ClusterClient& client, const std::string& name, double timeout_seconds) {
  // A new leader lists every worker as down until it has registered again.
  constexpr double kRegistrationSeconds = 10;
  const std::chrono::duration<double> max_down_duration(std::max(timeout_seconds, kRegistrationSeconds));
  auto down_since = std::chrono::steady_clock::now();
  // The message names another job or worker with each copy, so it is printed only at this interval.
  constexpr std::chrono::seconds kMessageInterval{10};
  auto message_time = down_since + kMessageInterval;
  std::string printed_message;
  Json leader;
  while (true) {
    Json cluster;
    try {
      cluster = client.call_route("GET", "/v1/cluster");
    } catch (const ApiError& error) {
      wait_after_error(error);
      leader = nullptr;
      continue;
    }
    const Json worker = find_entry(cluster.at("workers"), "name", name);
    const std::string state = worker.is_null() ? "unknown" : worker.at("state");
    if (state == "drained") return;
    check_drain_is_possible(cluster.at("workers"), {name});
    const auto now = std::chrono::steady_clock::now();
    if (std::exchange(leader, cluster.at("leader")) != cluster.at("leader") || state != "down") down_since = now;
    if (state == "down" ? now - down_since > max_down_duration : state != "draining") {
      throw ApiError("conflict", fmt::format("worker {} is {}, not draining", name, state));
    }
    if (const std::string message = worker.at("message");
        now >= message_time && !message.empty() && std::exchange(printed_message, message) != message) {
      print_error(fmt::format("{} is {}: {}", name, state, message));
      message_time = now + kMessageInterval;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
  }
}

void register_worker_commands(CLI::App& app) {
  add_client_command(app, "workers", "List the workers of a cluster", "workers",
                     [](ClusterClient& client, const ClientArguments& common) {
                       print_response(client.call_route("GET", "/v1/cluster"), common.has_json_flag, format_cluster);
                       return ExitCode::kSuccess;
                     });

  add_client_command(app, "save", "Save all running jobs now, as before a stop of the whole cluster",
                     "save --timeout 45", [](ClusterClient& client, const ClientArguments&) {
                       constexpr size_t kIdByteCount = 8;
                       client.call_route("POST", "/v1/cluster/save?request_id=" + generate_random_id(kIdByteCount));
                       return ExitCode::kSuccess;
                     });

  auto arguments = std::make_shared<WorkerArguments>();
  const auto add_worker_command = [&](const std::string& name, const std::string& description,
                                      const std::function<void(ClusterClient&, double)>& action) -> CLI::App& {
    CLI::App& command = add_client_command(app, name, description, name + " worker-2",
                                           [action](ClusterClient& client, const ClientArguments& common) {
                                             action(client, common.timeout_seconds);
                                             return ExitCode::kSuccess;
                                           });
    command.add_option("WORKER", arguments->name, "Worker name")->required();
    return command;
  };
  const auto drain_worker = [arguments](ClusterClient& client, double timeout_seconds) {
    if (arguments->waits)
      check_drain_is_possible(client.call_route("GET", "/v1/cluster").at("workers"), {arguments->name});
    client.call_route("POST", arguments->get_path() + "/drain");
    if (arguments->waits) wait_until_drained(client, arguments->name, timeout_seconds);
  };
  add_worker_command("drain", "Move the jobs and files of a worker to the others", drain_worker)
      .add_flag("--wait", arguments->waits, "Return when the worker is safe to stop");
  add_worker_command("undrain", "Return a drained worker to service", [arguments](ClusterClient& client, double) {
    client.call_route("POST", arguments->get_path() + "/undrain");
  });
  add_worker_command(
      "forget", "Remove a stopped worker from the cluster's list", [arguments](ClusterClient& client, double) {
        const Json workers = client.call_route("GET", "/v1/cluster").at("workers");
        client.delete_resource(arguments->get_path(), !find_entry(workers, "name", arguments->name).is_null());
      });
}

void write_user_config(const ClusterConfig& administrator_config, const std::string& token,
                       const std::filesystem::path& directory) {
  ClusterConfig config;
  config.coordinators = administrator_config.coordinators;
  config.token = token;
  if (!administrator_config.tls.ca_file.empty()) {
    config.tls.ca_file = "ca.pem";
    if (!std::filesystem::exists(directory / config.tls.ca_file)) {
      write_private_file(directory / config.tls.ca_file, read_text_file(administrator_config.tls.ca_file));
    }
  }
  write_private_file(directory / "cluster.json", serialize_cluster_config(config).dump(2) + "\n");
}

// The secret is chosen here, so that a retry after a lost response issues no second token.
Json request_token(ClusterClient& client, const std::string& user) {
  const auto send_body = [&](const Json& body) {
    return client.call_route("POST", "/v1/tokens", body.dump(-1, ' ', false, Json::error_handler_t::replace));
  };
  try {
    return send_body({{"user", user}, {"token", generate_token()}});
  } catch (const ApiError& error) {
    // A leader before 0.4.0 rejects the field.
    if (!std::string_view(error.what()).starts_with("unknown argument 'token'")) throw;
    return send_body({{"user", user}});
  }
}

ExitCode issue_token(ClusterClient& client, const ClientArguments& common, const TokenArguments& arguments) {
  const std::filesystem::path& directory = arguments.output_directory;
  if (!directory.empty() && std::filesystem::exists(directory / "cluster.json")) {
    throw InvalidInput(fmt::format("--output: {} already contains a cluster.json", directory.string()));
  }
  if (const std::filesystem::path ca_file = common.read_config().tls.ca_file;
      !directory.empty() && !ca_file.empty() && std::filesystem::exists(directory / "ca.pem") &&
      read_text_file(directory / "ca.pem") != read_text_file(ca_file)) {
    throw InvalidInput(fmt::format("--output: {} already contains another ca.pem", directory.string()));
  }
  if (!directory.empty()) {
    create_synced_directory(directory);
    const OutputFile write_check(directory / "cluster.json");
  }
  const Json response = request_token(client, arguments.user);
  const std::string token = response.at("token");
  try {
    if (!directory.empty()) write_user_config(common.read_config(), token, directory);
  } catch (const std::system_error&) {
    client.delete_resource("/v1/tokens/" + response.at("id").get<std::string>(), true);
    throw;
  }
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
                       const Json tokens = client.call_route("GET", "/v1/tokens").at("tokens");
                       client.delete_resource("/v1/tokens/" + encode_url_component(arguments->token_id),
                                              !find_entry(tokens, "id", arguments->token_id).is_null());
                       return ExitCode::kSuccess;
                     })
      .add_option("ID", arguments->token_id, "Token id, from `token list`")
      ->required();
}

std::string format_catalog(const Json& response) {
  Table table = {{"job", "has record", "unknown files", "workers"}};
  for (const Json& job : response.at("unknown_jobs")) {
    table.push_back({job.at("id").get<std::string>(), job.at("has_record").dump(), job.at("file_count").dump(),
                     fmt::format("{}", fmt::join(job.at("workers").get<std::vector<std::string>>(), " "))});
  }
  const std::string message = response.at("message");
  return format_table(table) + (message.empty() ? "" : "\n" + format_table({{message}}));
}

void register_catalog_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("catalog", "Handle outdated etcd data, and files without a record");
  group.require_subcommand(1);

  add_client_command(group, "status", "List the jobs whose files have no record", "catalog status",
                     [](ClusterClient& client, const ClientArguments& common) {
                       print_response(client.call_route("GET", "/v1/catalog"), common.has_json_flag, format_catalog);
                       return ExitCode::kSuccess;
                     });

  add_client_command(group, "accept", "Continue without the writes that etcd lacks; no file is deleted",
                     "catalog accept", [](ClusterClient& client, const ClientArguments&) {
                       client.call_route("POST", "/v1/catalog/accept");
                       return ExitCode::kSuccess;
                     });

  auto job_id = std::make_shared<std::string>();
  add_client_command(group, "discard", "Delete the files of a job that have no record",
                     "catalog discard 3f2a9c41d07e5b68",
                     [job_id](ClusterClient& client, const ClientArguments&) {
                       const Json jobs = client.call_route("GET", "/v1/catalog").at("unknown_jobs");
                       client.delete_resource("/v1/catalog/unknown-jobs/" + encode_url_component(*job_id),
                                              !find_entry(jobs, "id", *job_id).is_null());
                       return ExitCode::kSuccess;
                     })
      .add_option("JOB", *job_id, "Job id, from `catalog status`")
      ->required();
}

}  // namespace

void register_administration_commands(CLI::App& app) {
  register_worker_commands(app);
  register_token_commands(app);
  register_catalog_commands(app);
}

}  // namespace paulimesh
