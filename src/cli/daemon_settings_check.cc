#include "cli/daemon_settings_check.h"

#include <future>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "cli/argument_parsing.h"
#include "cli/commands.h"
#include "job/byte_size.h"
#include "job/numa_nodes.h"
#include "job/system_resources.h"
#include "worker/worker_daemon.h"

namespace paulimesh {
namespace {

// Skips the action of the subcommand, which would run the daemon. It cannot be replaced, since it owns the options.
struct ParseCompleted : std::exception {};

void check_worker_memory(const CLI::App& command) {
  if (command.count("--memory") == 0) return;
  // The default on a NUMA node is known only to the bound worker.
  uint32_t thread_count = command.count("--numa-node") > 0 ? 1 : get_default_thread_count();
  if (command.count("--threads") > 0) thread_count = command["--threads"]->as<uint32_t>();
  compute_attempt_memory_bytes(parse_byte_size(command["--memory"]->as<std::string>()).value_or(0), thread_count);
}

// The binding ends with its thread.
void check_numa_node(const CLI::App& command) {
  if (command.count("--numa-node") == 0) return;
  std::async(std::launch::async, [&] { bind_to_numa_node(command["--numa-node"]->as<uint32_t>()); }).get();
}

void check_daemon_arguments(const MachineConfig& machine, const ManagedProcess& daemon) {
  if (!machine.roles.contains(daemon.role)) return;
  CLI::App app;
  app.require_subcommand(1);
  register_coordinator_command(app);
  register_worker_command(app);
  app.parse_complete_callback([&] {
    if (daemon.role == kWorkerRole) {
      check_worker_memory(*app.get_subcommand(daemon.role));
      if (!machine.has_worker_per_numa_node) check_numa_node(*app.get_subcommand(daemon.role));
    }
    throw ParseCompleted();
  });
  try {
    parse_arguments(app, {daemon.arguments.begin() + 1, daemon.arguments.end()});
  } catch (const ParseCompleted&) {
    return;
  } catch (const std::exception& error) {
    throw InvalidInput(
        fmt::format("the {} of {} cannot start with its settings: {}", daemon.role, machine.name, error.what()));
  }
}

}  // namespace

void check_daemon_settings(const MachineConfig& machine) {
  const DaemonContext context{machine.get_directory(), "unread.json", machine.listen_host, machine.settings};
  const std::optional<uint32_t> numa_node = machine.has_worker_per_numa_node ? std::optional(0U) : std::nullopt;
  const std::string address = format_address(machine.host, machine.ports.worker);
  check_daemon_arguments(machine, context.make_coordinator(machine.name, format_url(machine.host, machine.ports.api)));
  check_daemon_arguments(machine, context.make_worker(machine.name, address, machine.name, numa_node));
}

}  // namespace paulimesh
