#include <memory>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "cli/commands.h"
#include "cli/daemon_settings_check.h"
#include "cli/output.h"
#include "launcher/etcd_version.h"
#include "launcher/local_cluster.h"
#include "launcher/machine_supervisor.h"

namespace paulimesh {
namespace {

struct UpArguments {
  LocalClusterOptions options;
  uint32_t thread_count = 0;
  uint64_t memory_bytes = 0;
  uint32_t timeout_seconds = 120;
};

struct MachineArguments {
  std::string deployment_path;
  std::string name;
  bool is_background = false;
  bool forces_new_cluster = false;
};

// A running cluster stores the settings without using them, so they would first fail at its next start.
void check_changed_settings(const LocalClusterOptions& options) {
  if (!std::filesystem::exists(options.directory / "cluster.json")) return;
  MachineConfig machine;
  machine.name = "the cluster";
  machine.host = machine.listen_host = "127.0.0.1";
  machine.roles = {kCoordinatorRole, kWorkerRole};
  machine.settings = read_effective_settings(options);
  check_daemon_settings(machine);
  if (const std::string& program = options.settings.etcd_program; !program.empty()) {
    query_etcd_options(program, options.directory / "logs" / "etcd.version");
  }
}

ExitCode start_cluster(const UpArguments& arguments) {
  LocalClusterOptions options = arguments.options;
  if (arguments.thread_count != 0) options.settings.threads = std::to_string(arguments.thread_count);
  if (arguments.memory_bytes != 0) options.settings.memory = std::to_string(arguments.memory_bytes);
  if (std::string& program = options.settings.etcd_program; program.find('/') != std::string::npos) {
    program = std::filesystem::absolute(program);
  }
  options.timeout = std::chrono::seconds(arguments.timeout_seconds);
  check_changed_settings(options);
  print_text(start_local_cluster(options).string() + "\n");
  return ExitCode::kSuccess;
}

void register_up_command(CLI::App& group) {
  auto arguments = std::make_shared<UpArguments>();
  LocalClusterOptions& options = arguments->options;
  CLI::App& command = *group.add_subcommand("up", "Start a cluster on this machine, or restart its dead processes");
  command.add_option("--directory", options.directory, "Directory for data, credentials and logs")->required();
  command.add_option("--workers", options.worker_count, "Worker count; default: 3")->check(CLI::Range(1, 10000));
  command
      .add_option("--port", options.api_port,
                  "API port of the first coordinator; the other two take the next ports. Default: free ports")
      ->check(CLI::Range(1, UINT16_MAX - 2));
  command.add_option("--threads", arguments->thread_count, "Threads of each worker; default: an equal share")
      ->check(CLI::Range(1, 1024));
  add_size_option(command, "--memory", arguments->memory_bytes, "Memory limit of each worker; default: an equal share");
  command.add_option("--etcd-program", options.settings.etcd_program, "Path of etcd; default: search PATH");
  command.add_option("--worker-option", options.settings.worker_options, "Argument to add to `paulimesh worker`");
  command.add_option("--coordinator-option", options.settings.coordinator_options,
                     "Argument to add to `paulimesh coordinator`");
  command.add_option("--timeout", arguments->timeout_seconds, "Seconds to wait until it is ready; default: 120");
  command.footer(
      "Starts three etcd members, three coordinators and the workers, and prints the path of cluster.json.\n"
      "Omitted options keep their previous values.\n\n"
      "Example: export PAULIMESH_CLUSTER=$(paulimesh cluster up --directory demo --workers 4)");
  set_action(command, [arguments] { return start_cluster(*arguments); });
}

void register_down_command(CLI::App& group) {
  auto directory = std::make_shared<std::string>();
  CLI::App& command = *group.add_subcommand("down", "Stop a cluster on this machine and keep its data");
  command.add_option("--directory", *directory, "The directory that was passed to `cluster up`")->required();
  command.footer("Example: paulimesh cluster down --directory demo");
  set_action(command, [directory] {
    stop_local_cluster(*directory);
    return ExitCode::kSuccess;
  });
}

void register_credentials_command(CLI::App& app) {
  auto path = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("credentials", "Generate the credentials of a cluster on several machines");
  command.add_option("DEPLOYMENT", *path, "The cluster's configuration file")->required();
  command.footer(
      "Creates a certificate authority, a certificate for each machine and the administrator's token, unless they\n"
      "exist. Prints the path of the administrator's cluster.json.\n\n"
      "Example: paulimesh credentials deployment.json");
  set_action(command, [path] {
    print_text(create_deployment_credentials(read_deployment(*path)).string() + "\n");
    return ExitCode::kSuccess;
  });
}

ExitCode start_machine(const MachineArguments& arguments) {
  const Deployment deployment = read_deployment(arguments.deployment_path);
  const MachineConfig& machine = deployment.find_machine(arguments.name);
  check_daemon_settings(machine);
  if (arguments.is_background) {
    // A service's daemons repeat their starts until the address is configured.
    if (!is_local_host(machine.listen_host)) {
      throw InvalidInput(fmt::format("listen: {} is not an address of this host", machine.listen_host));
    }
    std::vector<std::string> command_line = {get_executable_path(),     "machine", "start",
                                             arguments.deployment_path, "--name",  machine.name};
    if (arguments.forces_new_cluster) {
      check_forced_start(deployment, machine);
      stop_machine(deployment, machine);
      command_line.emplace_back("--force-new-cluster");
    }
    spawn_supervisor(deployment, machine, command_line);
  } else {
    supervise_machine(deployment, machine, arguments.forces_new_cluster);
  }
  return ExitCode::kSuccess;
}

void register_machine_commands(CLI::App& app) {
  auto arguments = std::make_shared<MachineArguments>();
  CLI::App& group =
      *app.add_subcommand("machine", "Start or stop this machine's part of a cluster on several machines");
  group.require_subcommand(1);
  CLI::App& init = *group.add_subcommand("init", "Create a new cluster: run it once, on one etcd machine");
  CLI::App& start = *group.add_subcommand("start", "Run this machine's daemons, and restart them when they exit");
  CLI::App& stop = *group.add_subcommand("stop", "Stop this machine's daemons and keep their data");
  for (CLI::App* command : {&init, &start, &stop}) {
    command->add_option("DEPLOYMENT", arguments->deployment_path, "The cluster's configuration file")->required();
    command->add_option("--name", arguments->name, "The machine's name in that file; default: the host name");
    command->footer(fmt::format("Example: paulimesh machine {} /etc/paulimesh/deployment.json", command->get_name()));
  }
  start.add_flag("--background", arguments->is_background, "Return at once instead of running until SIGTERM");
  start.add_flag("--force-new-cluster", arguments->forces_new_cluster,
                 "Make this etcd member the only one, after the permanent loss of the others");
  set_action(init, [arguments] {
    const Deployment deployment = read_deployment(arguments->deployment_path);
    request_cluster_creation(deployment, deployment.find_machine(arguments->name));
    return ExitCode::kSuccess;
  });
  set_action(start, [arguments] { return start_machine(*arguments); });
  set_action(stop, [arguments] {
    const Deployment deployment = read_deployment(arguments->deployment_path);
    stop_machine(deployment, deployment.find_machine(arguments->name));
    return ExitCode::kSuccess;
  });
}

}  // namespace

void register_cluster_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("cluster", "Start or stop a whole cluster on this machine");
  group.require_subcommand(1);
  register_up_command(group);
  register_down_command(group);
  register_credentials_command(app);
  register_machine_commands(app);
}

}  // namespace paulimesh
