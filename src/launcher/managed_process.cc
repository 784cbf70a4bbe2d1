#include "launcher/managed_process.h"

#include <map>

#include <fmt/format.h>

#include "protocol/messages.h"
#include "storage/locked_directory.h"

namespace paulimesh {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::chrono::seconds kDaemonExitTimeout{10};

}  // namespace

bool ManagedProcess::needs_start() const {
  return get_process_state(handle) == ProcessState::kExited && std::chrono::steady_clock::now() >= next_start_time;
}

void ManagedProcess::start_process(const std::vector<std::string>& extra_arguments) {
  constexpr std::chrono::seconds kRestartDelay(1);
  next_start_time = std::chrono::steady_clock::now() + kRestartDelay;
  ++start_count;
  std::vector<std::string> all_arguments = arguments;
  all_arguments.insert(all_arguments.end(), extra_arguments.begin(), extra_arguments.end());
  create_synced_directory(data_directory);
  std::filesystem::permissions(data_directory, std::filesystem::perms::owner_all);
  handle = spawn_process(all_arguments, log_path, session);
}

ManagedProcess DaemonContext::make_process(const std::string& name, const std::string& role) const {
  return {
      .name = name, .role = role, .data_directory = directory / name, .log_path = directory / "logs" / (name + ".log")};
}

ManagedProcess DaemonContext::make_coordinator(const std::string& name, const std::string& url) const {
  ManagedProcess process = make_process(name, kCoordinatorRole);
  process.arguments = {get_executable_path(),
                       "coordinator",
                       "--config",
                       config_path,
                       "--name",
                       name,
                       "--url",
                       url,
                       "--listen",
                       listen_host};
  std::ranges::copy(settings.coordinator_options, std::back_inserter(process.arguments));
  return process;
}

ManagedProcess DaemonContext::make_worker(const std::string& name, const std::string& address,
                                          const std::string& machine, std::optional<uint32_t> numa_node) const {
  ManagedProcess process = make_process(name, kWorkerRole);
  std::vector<std::string>& arguments = process.arguments;
  arguments = {get_executable_path(), "worker", "--config", config_path, "--name", name, "--address", address};
  arguments.insert(arguments.end(), {"--listen", listen_host, "--data-directory", process.data_directory});
  arguments.insert(arguments.end(), {"--machine", machine});
  if (numa_node) arguments.insert(arguments.end(), {"--numa-node", std::to_string(*numa_node)});
  if (!settings.threads.empty()) arguments.insert(arguments.end(), {"--threads", settings.threads});
  if (!settings.memory.empty()) arguments.insert(arguments.end(), {"--memory", settings.memory});
  std::ranges::copy(settings.worker_options, std::back_inserter(arguments));
  return process;
}

std::string format_address(const std::string& host, uint16_t port) {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

std::string format_url(const std::string& host, uint16_t port) { return "https://" + format_address(host, port); }

Json serialize_cluster_config(const ClusterConfig& config) {
  Json document = {{"version", 1}, {"coordinators", config.coordinators}};
  if (!config.etcd_endpoints.empty()) document["etcd_endpoints"] = config.etcd_endpoints;
  if (!config.etcd_status_endpoints.empty()) document["etcd_status_endpoints"] = config.etcd_status_endpoints;
  if (!config.tls.ca_file.empty()) document["tls"]["ca_file"] = config.tls.ca_file;
  if (config.tls.has_identity()) {
    document["tls"]["certificate_file"] = config.tls.certificate_file;
    document["tls"]["key_file"] = config.tls.key_file;
  }
  if (!config.token.empty()) document["token"] = config.token;
  return document;
}

Json serialize_processes(const std::vector<ManagedProcess>& processes) {
  Json entries = Json::array();
  for (const ManagedProcess& process : processes) {
    // Null instead of 0, which kill(2) would take for the caller's process group.
    entries.push_back({{"name", process.name},
                       {"role", process.role},
                       {"pid", process.handle.pid == 0 ? Json() : Json(process.handle.pid)},
                       {"data_directory", process.data_directory},
                       {"log_file", process.log_path},
                       {"start_token", process.handle.start_token}});
  }
  return entries;
}

ProcessHandle parse_process_handle(const Json& entry) {
  if (entry.at("pid").is_null()) return {};
  return {.pid = entry.at("pid"), .start_token = entry.at("start_token")};
}

void restore_process_handles(const Json& entries, std::vector<ManagedProcess>& processes) {
  std::map<std::string, ProcessHandle> handles;
  for (const Json& entry : entries) handles[entry.at("name")] = parse_process_handle(entry);
  for (ManagedProcess& process : processes) process.handle = handles[process.name];
}

void stop_processes(const Json& entries) {
  std::map<std::string, std::vector<ProcessHandle>> handles_by_role;
  for (const Json& entry : entries) handles_by_role[entry.at("role")].push_back(parse_process_handle(entry));
  terminate_processes(handles_by_role[kWorkerRole], kWorkerStopTimeout + kDaemonExitTimeout);
  terminate_processes(handles_by_role[kCoordinatorRole], kDaemonExitTimeout);
  // etcd has synced all that it acknowledged. Its leader would wait 7 s for a transfer to a member that is also
  // exiting.
  terminate_processes(handles_by_role[kEtcdRole], std::chrono::milliseconds(500));
}

}  // namespace paulimesh
