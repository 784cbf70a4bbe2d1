#include "launcher/machine_supervisor.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <functional>
#include <optional>
#include <system_error>
#include <thread>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "job/numa_nodes.h"
#include "launcher/creation_token.h"
#include "launcher/credentials.h"
#include "launcher/directory_lineage.h"
#include "launcher/etcd_force_policy.h"
#include "launcher/etcd_join_policy.h"
#include "launcher/etcd_member.h"
#include "launcher/etcd_status_exchange.h"
#include "launcher/etcd_version.h"
#include "launcher/files.h"
#include "launcher/machine_survey.h"
#include "launcher/mount_watcher.h"
#include "launcher/packet_loss_monitor.h"
#include "launcher/port_allocator.h"
#include "launcher/supervisor_socket.h"
#include "logging/log.h"
#include "logging/mutex.h"
#include "protocol/messages.h"
#include "protocol/random_id.h"
#include "storage/locked_directory.h"

// The launcher's documents have these optional fields:
// - A daemon's configuration: `etcd_status_endpoints`, the URLs of the etcd machines' supervisors.
// - A supervisor's `processes.json`: `configuration`; `directory_id`, which is random and constant until the file is
//   created again; `previous_directory_ids`.
// - A supervisor's `/v1/etcd-status`, or `/v1/disk-status` without the etcd role: `member_id`, `last_transaction`,
//   `worker_file_directory`, `has_creation_token`.
// - A local cluster's `cluster.json`: `etcd_directories`.

namespace paulimesh {
namespace {

using Json = nlohmann::ordered_json;

std::filesystem::path get_state_path(const MachineConfig& machine) {
  return machine.get_directory() / "processes.json";
}

// A machine that never ran has no supervisor and no processes.
Json read_state(const MachineConfig& machine) {
  if (!std::filesystem::exists(get_state_path(machine))) return {{"processes", Json::array()}};
  return Json::parse(read_text_file(get_state_path(machine)));
}

ProcessHandle read_supervisor_handle(const MachineConfig& machine) {
  const Json state = read_state(machine);
  return {.pid = state.value("pid", 0), .start_token = state.value("start_token", "")};
}

// Returns an empty object if `directory` has no readable state file.
Json read_optional_state(const std::filesystem::path& directory) {
  Json state = Json::parse(std::ifstream(directory / "processes.json"), nullptr, false);
  return state.is_object() ? state : Json::object();
}

// Returns the id that a directory's state file has had since its creation, or an empty string. A copy has the same id.
std::string read_directory_id(const std::filesystem::path& directory) {
  return read_optional_state(directory).value("directory_id", "");
}

// Returns the ids of the directories that have left the path `directory` while its supervisor ran.
std::set<std::string> read_previous_directory_ids(const std::filesystem::path& directory) {
  return read_optional_state(directory).value("previous_directory_ids", std::set<std::string>());
}

// The parts of the deployment file that determine the daemons of `machine`.
Json describe_configuration(const Deployment& deployment, const MachineConfig& machine) {
  const MachinePorts& ports = machine.ports;
  const DaemonSettings& settings = machine.settings;
  std::vector<uint16_t> etcd_peer_ports;
  for (const MachineConfig& peer : deployment.list_machines(kEtcdRole)) etcd_peer_ports.push_back(peer.ports.etcd_peer);
  return {{"cluster", serialize_cluster_config(deployment.make_cluster_config())},
          {"etcd_peer_ports", etcd_peer_ports},
          {"host", machine.host},
          {"listen", machine.listen_host},
          {"roles", machine.roles},
          {"ports", {ports.api, ports.worker, ports.etcd_client, ports.etcd_peer, ports.etcd_status}},
          {"threads", settings.threads},
          {"memory", settings.memory},
          {"etcd_program", settings.etcd_program},
          {"worker_options", settings.worker_options},
          {"coordinator_options", settings.coordinator_options},
          {"worker_per_numa_node", machine.has_worker_per_numa_node}};
}

DaemonContext make_daemon_context(const MachineConfig& machine) {
  return {machine.get_directory(), machine.get_directory() / "daemon.json", machine.listen_host, machine.settings};
}

// Without the etcd role, the member only reports the data that it has from an earlier deployment file.
std::unique_ptr<EtcdMember> make_etcd_member(const Deployment& deployment, const MachineConfig& machine) {
  const std::vector<MachineConfig> peers =
      machine.roles.contains(kEtcdRole) ? deployment.list_machines(kEtcdRole) : std::vector{machine};
  std::vector<EtcdMemberAddress> addresses;
  size_t own_index = 0;
  for (const MachineConfig& peer : peers) {
    if (peer.name == machine.name) own_index = addresses.size();
    addresses.push_back({peer.name + "-etcd", peer.host, peer.ports.etcd_client, peer.ports.etcd_peer});
  }
  const TlsFiles tls = CredentialStore(deployment.credentials_directory).get_machine_files(machine.name);
  return std::make_unique<EtcdMember>(addresses, own_index, tls, machine.listen_host, [&deployment, tls] {
    constexpr std::chrono::seconds kReadTimeout(20);  // The supervisor's loop waits, and repeats the survey.
    return fetch_machine_reports(deployment.machines, tls, kReadTimeout);
  });
}

// `name` defaults to `host`, so a changed host selects another, empty subdirectory. Returns the name of one with etcd
// data other than that of `machine`, or an empty string.
std::string find_unlisted_name(const MachineConfig& machine) {
  std::error_code unreadable_directory;
  for (const auto& entry : std::filesystem::directory_iterator(machine.data_directory, unreadable_directory)) {
    std::string name = entry.path().filename();
    const std::filesystem::path etcd_directory = entry.path() / (name + "-etcd");
    if (name != machine.name && access(etcd_directory.c_str(), R_OK | X_OK) == 0 &&
        read_disk_contents(etcd_directory).has_data) {
      return name;
    }
  }
  return {};
}

// Returns the directory of a worker of `machine` that has a file of a job, or an empty string.
std::string find_worker_file_directory(const MachineConfig& machine) {
  std::error_code unreadable_directory;
  for (const auto& daemon : std::filesystem::directory_iterator(machine.get_directory(), unreadable_directory)) {
    for (const auto& file : std::filesystem::directory_iterator(daemon.path() / "files", unreadable_directory)) {
      if (!file.path().filename().string().starts_with('_') && file.is_regular_file(unreadable_directory))
        return file.path().parent_path();
    }
  }
  return {};
}

EtcdMemberStatus read_machine_status(const MachineConfig& machine, const EtcdMember& member,
                                     const ManagedProcess& process) {
  EtcdMemberStatus status = member.read_status(process);
  if (!status.has_data) {
    status.unlisted_name = find_unlisted_name(machine);
    status.worker_file_directory = find_worker_file_directory(machine);
  }
  return status;
}

TlsFiles get_existing_machine_files(const Deployment& deployment, const MachineConfig& machine) {
  TlsFiles tls = CredentialStore(deployment.credentials_directory).get_machine_files(machine.name);
  if (!std::filesystem::exists(tls.certificate_file)) {
    throw InvalidInput(fmt::format("{} does not exist; run `paulimesh credentials` and copy its output",
                                   tls.certificate_file.string()));
  }
  return tls;
}

std::vector<std::filesystem::path> list_moved_disks(const MachineConfig& machine) {
  std::vector<std::filesystem::path> paths;
  const std::string prefix = machine.name + "-etcd" + kMovedDiskSuffix;
  for (const auto& entry : std::filesystem::directory_iterator(machine.get_directory())) {
    if (entry.path().filename().string().starts_with(prefix) && entry.is_directory()) paths.push_back(entry.path());
  }
  return paths;
}

// A member that runs again, from a copy of its moved disk, may confirm writes which that disk lacks.
void expire_moved_disks(const MachineConfig& machine) {
  constexpr size_t kIdByteCount = 4;
  for (const std::filesystem::path& path : list_moved_disks(machine)) {
    const std::filesystem::path new_path =
        machine.get_directory() / fmt::format("{}-etcd.replaced-{}", machine.name, generate_random_id(kIdByteCount));
    std::filesystem::rename(path, new_path);
    sync_path(machine.get_directory());
    log_event("etcd_data_set_aside", {{"name", machine.name + "-etcd"}, {"path", new_path}});
  }
}

// Throws if a daemon of `machine` has its port, but was started from another directory, which has its state file.
// If the machine `is_stopped`, that includes a directory with the same path, which a mount or an unmount hides.
void check_no_daemon_of_other_directory(const MachineConfig& machine, bool is_stopped) {
  const auto check_process = [&](const std::string& name, const ProcessHandle& daemon,
                                 const std::string& own_arguments) {
    // A supervisor may have been killed before it recorded its daemon, or have reached the directory by another path.
    if (const ProcessHandle own_daemon = find_process(own_arguments); own_daemon.pid != 0) {
      if (!is_stopped) return;
      throw std::runtime_error(
          fmt::format("{} still runs as process {}, which {} does not list, as after a change of mounts; send SIGTERM "
                      "to its supervisor, or to it if it has none",
                      name, own_daemon.pid, get_state_path(machine).string()));
    }
    const Json entries = read_state(machine).at("processes");
    for (const Json& entry : entries) {
      if (entry.at("pid") == daemon.pid) return;
    }
    if (get_process_state(daemon) >= ProcessState::kExiting) return;
    throw std::runtime_error(
        fmt::format("{} runs as process {} with another data_directory than {}; run `machine stop` with the previous "
                    "data_directory",
                    name, daemon.pid, machine.data_directory.string()));
  };
  const auto check_daemon = [&](const std::string& name, uint16_t port, const char* option,
                                const std::string& address) {
    if (!is_address_in_use(machine.listen_host, port)) return;
    const std::string arguments = fmt::format("--name{0}{1}{0}{2}{0}{3}", '\0', name, option, address);
    check_process(name, find_process(arguments), make_daemon_context(machine).config_path.string() + '\0' + arguments);
  };
  const MachinePorts& ports = machine.ports;
  check_daemon(machine.name, ports.worker, "--address", format_address(machine.host, ports.worker));
  check_daemon(machine.name + "-coordinator", ports.api, "--url", format_url(machine.host, ports.api));
  if (!is_address_in_use(machine.listen_host, ports.etcd_peer)) return;
  const std::string name = machine.name + "-etcd";
  const std::string url_option = "--initial-advertise-peer-urls=" + format_url(machine.host, ports.etcd_peer);
  check_process(name, find_process("--name=" + name, url_option),
                "--data-dir=" + (machine.get_directory() / name).string());
}

// Returns the directory with which the processes of the state file run, if that is another one with a state file.
std::optional<std::filesystem::path> find_previous_directory(const MachineConfig& machine) {
  const Json entries = read_state(machine).at("processes");
  const bool has_supervisor = get_process_state(read_supervisor_handle(machine)) <= ProcessState::kStopped;
  for (const Json& entry : entries) {
    std::filesystem::path directory =
        std::filesystem::path(entry.at("data_directory").get<std::string>()).parent_path();
    const bool is_running =
        has_supervisor ||
        (!entry.at("pid").is_null() &&
         get_process_state({.pid = entry["pid"], .start_token = entry.at("start_token")}) <= ProcessState::kStopped);
    std::error_code error;
    if (!is_running || !std::filesystem::exists(directory / "processes.json", error) ||
        std::filesystem::equivalent(directory, machine.get_directory(), error)) {
      continue;
    }
    return directory;
  }
  return std::nullopt;
}

// Throws if the state file is a copy of another directory's, in which its processes still run. If the directory was
// moved instead, its supervisor has created the previous path again, without the data. Returns that path then.
std::optional<std::filesystem::path> check_state_is_not_copied(const MachineConfig& machine) {
  std::optional<std::filesystem::path> directory = find_previous_directory(machine);
  if (!directory || read_directory_id(*directory) != read_directory_id(machine.get_directory())) return directory;
  throw std::runtime_error(
      fmt::format("{} runs with another data_directory than {}, which is an outdated copy of {}; run `machine stop` "
                  "with the previous data_directory, and copy it again",
                  machine.name, machine.data_directory.string(), directory->parent_path().string()));
}

std::string describe_moved_directory(const MachineConfig& machine, const std::filesystem::path& previous_directory) {
  return fmt::format(
      "{0} was moved to {1} while {2} ran. Keep both: after `machine stop`, the next start copies the later writes "
      "from {0}",
      previous_directory.string(), machine.get_directory().string(), machine.name);
}

void check_directory_is_unchanged(const MachineConfig& machine) {
  if (const auto directory = check_state_is_not_copied(machine)) {
    throw std::runtime_error(describe_moved_directory(machine, *directory));
  }
}

bool has_later_worker_file(const std::filesystem::path& directory, const std::filesystem::path& copy_directory) {
  std::error_code error;
  for (const auto& daemon : std::filesystem::directory_iterator(directory, error)) {
    for (const auto& file : std::filesystem::directory_iterator(daemon.path() / "files", error)) {
      if (!file.path().filename().string().starts_with('_') &&
          !std::filesystem::exists(copy_directory / file.path().lexically_relative(directory), error))
        return true;
    }
  }
  return false;
}

// Returns whether `other` is the original or a copy of the machine's directory. With another `host`, it is a backup on
// a spare machine.
bool is_related_directory(const MachineConfig& machine, const std::filesystem::path& other) {
  const std::filesystem::path directory = machine.get_directory();
  const Json state = read_optional_state(other);
  std::error_code error;
  return !std::filesystem::equivalent(other, directory, error) && state.contains("directory_id") &&
         state["directory_id"] == read_directory_id(directory) &&
         state.value(Json::json_pointer("/configuration/host"), "") == machine.host;
}

// Throws if the related directory `other` has writes that the machine's directory lacks.
void compare_with_other_directory(const MachineConfig& machine, const std::filesystem::path& other) {
  const std::filesystem::path directory = machine.get_directory();
  const std::string etcd_name = machine.name + "-etcd";
  const bool lacks_etcd_write =
      machine.roles.contains(kEtcdRole) &&
      !includes_disk(read_disk_contents(directory / etcd_name), read_disk_contents(other / etcd_name));
  if (!lacks_etcd_write && !has_later_worker_file(other, directory)) return;
  throw std::runtime_error(
      fmt::format("{0} is an outdated copy of {1}, which has later writes; use that directory, or copy it again. To "
                  "give those writes up, delete {1}/processes.json",
                  directory.string(), other.string()));
}

// The state file of a copy that has never run names its original. Only the directory that has started last is compared,
// since it has passed this check itself, and earlier ones keep the files that it has deleted.
void check_copy_is_current(const MachineConfig& machine) {
  const Json entries = read_state(machine).at("processes");
  if (entries.empty()) return;
  const auto get_original = [](const Json& processes) {
    return std::filesystem::path(processes.at(0).at("data_directory").get<std::string>()).parent_path();
  };
  DirectoryLineage lineage(machine.get_directory(), get_original(entries));
  const std::vector<std::filesystem::path> later_directories = lineage.list_later_directories();
  if (later_directories.empty()) return;
  const auto is_related = [&](const std::filesystem::path& other) { return is_related_directory(machine, other); };
  // The path of a later start may now have the data of an earlier one.
  const auto has_later_data = [&](const std::filesystem::path& other) {
    if (!is_related(other)) return false;
    const Json processes = read_optional_state(other).value("processes", Json::array());
    return processes.empty() || lineage.is_later_start(get_original(processes));
  };
  if (const auto latest = std::ranges::find_if(later_directories, has_later_data); latest != later_directories.end())
    compare_with_other_directory(machine, *latest);
  std::vector<std::filesystem::path> others = lineage.list_other_directories();
  std::erase_if(others, std::not_fn(is_related));
  lineage.record_start(others);
}

// `host` need not be an address of this machine, as behind NAT. Machines with the same `host` may share the port.
void check_host_has_no_supervisor(const Deployment& deployment, const MachineConfig& machine) {
  const uint16_t port = machine.ports.etcd_status;
  const bool is_port_shared = std::ranges::any_of(deployment.machines, [&](const MachineConfig& other) {
    return other.name != machine.name && other.host == machine.host && other.ports.etcd_status == port;
  });
  if (is_port_shared || is_local_host(machine.host)) return;
  const TlsFiles tls = CredentialStore(deployment.credentials_directory).get_machine_files(machine.name);
  if (std::filesystem::exists(tls.certificate_file) && is_supervisor_responding(format_url(machine.host, port), tls)) {
    throw std::runtime_error(fmt::format("{} already runs on {}, which is not an address of this host; check --name",
                                         machine.name, machine.host));
  }
}

void check_etcd_program(const MachineConfig& machine) {
  if (!machine.roles.contains(kEtcdRole)) return;
  query_etcd_options(machine.settings.get_etcd_program(), machine.get_directory() / "logs" / "etcd.version");
}

// Returns null if another supervisor has the lock.
std::unique_ptr<FileLock> try_lock_machine(const MachineConfig& machine) {
  create_synced_directory(machine.get_directory());
  auto lock = std::make_unique<FileLock>(machine.get_directory() / "supervisor.lock");
  return lock->try_acquire_lock() ? std::move(lock) : nullptr;
}

class MachineSupervisor {
 public:
  MachineSupervisor(const Deployment& deployment, const MachineConfig& machine,
                    std::unique_ptr<FileLock> directory_lock)
      : machine_(machine),
        directory_lock_(std::move(directory_lock)),
        configuration_(describe_configuration(deployment, machine)),
        etcd_machines_(deployment.list_machines(kEtcdRole)),
        has_etcd_role_(machine.roles.contains(kEtcdRole)),
        serves_status_(has_etcd_role_ || !deployment.is_status_port_reserved(machine)) {
    std::error_code canonical_error;  // A path into another mount namespace has no canonical form.
    canonical_directory_ = std::filesystem::canonical(machine.get_directory(), canonical_error);
    mount_count_ = count_mounts(canonical_directory_);
    const DaemonContext context = make_daemon_context(machine);
    write_daemon_config(deployment, context.config_path);
    etcd_member_ = make_etcd_member(deployment, machine);
    published_etcd_process_ = etcd_member_->make_process(context);
    if (has_etcd_role_) processes_.push_back(published_etcd_process_);
    if (machine.roles.contains(kCoordinatorRole)) {
      processes_.push_back(
          context.make_coordinator(machine.name + "-coordinator", format_url(machine.host, machine.ports.api)));
    }
    if (machine.roles.contains(kWorkerRole)) define_workers(context);
    // Without cgroups, Slurm ends only the supervisor, and the next allocation takes over the daemons' directories.
    if (std::getenv("SLURM_JOB_ID") != nullptr) {
      for (ManagedProcess& process : processes_) process.session = Session::kNewUntilParentExit;
    }
    Json previous_processes = read_state(machine).at("processes");
    restore_process_handles(previous_processes, processes_);
    std::erase_if(previous_processes.get_ref<Json::array_t&>(), [&](const Json& entry) {
      return std::ranges::count(processes_, entry.at("name").get<std::string>(), &ManagedProcess::name) > 0;
    });
    stop_processes(previous_processes);
    // The others may start a new cluster without this disk, so with the role restored it must wait for all of them.
    if (!has_etcd_role_) remove_identity_marker(published_etcd_process_.data_directory);
  }

  // After a move of the directory beside running daemons, the previous path has the writes that this copy lacks.
  void import_writes_after_move() {
    const Json entries = read_state(machine_).at("processes");
    if (entries.empty()) return;
    const std::filesystem::path source =
        std::filesystem::path(entries[0].at("data_directory").get<std::string>()).parent_path();
    std::error_code error;
    if (std::filesystem::equivalent(source, machine_.get_directory(), error) ||
        !read_previous_directory_ids(source).contains(read_directory_id(machine_.get_directory())))
      return;
    for (const ManagedProcess& process : processes_) {
      const std::filesystem::path directory = source / process.name;
      if (std::filesystem::exists(directory / "files"))
        copy_missing_files(directory / "files", process.data_directory / "files");
    }
    if (has_etcd_role_) etcd_member_->recover_hidden_disk(processes_.front(), source / processes_.front().name);
    std::filesystem::remove(source / "processes.json");
    log_event("moved_directory_imported", {{"name", machine_.name}, {"previous_directory", source}});
  }

  void force_new_cluster() { etcd_member_->force_new_cluster(processes_.front()); }

  void run_until_signal(const sigset_t& stop_signals) {
    constexpr timespec kPollInterval{.tv_sec = 0, .tv_nsec = 200'000'000};
    if (has_etcd_role_) check_surviving_member();
    if (has_etcd_role_) publish_etcd_process();
    const std::unique_ptr<HttpServer> status_server = serves_status_ ? start_status_server() : nullptr;
    const PacketLossMonitor link_monitor(list_peer_status_addresses());
    publish_state();
    do {
      // The other daemons first, since a step of the etcd member may wait for timeouts.
      for (auto process = processes_.rbegin(); process != processes_.rend(); ++process) {
        const bool is_fenced = process->role != kWorkerRole && link_monitor.drops_large_packets();
        is_fenced ? stop_control_process(*process) : reconcile_process(*process);
      }
      restore_state_file();
      if (has_unpublished_state_) try_publish_state();
    } while (sigtimedwait(&stop_signals, nullptr, &kPollInterval) < 0);
    stop_processes(serialize_processes(processes_));
    // No later process has a path to the data that a mount has hidden since the last poll.
    if (const auto hidden_path = find_hidden_etcd_path()) {
      etcd_member_->recover_hidden_disk(processes_.front(), *hidden_path);
    } else if (!etcd_file_watcher_.check_links()) {
      etcd_member_->recover_unlinked_files(processes_.front(), etcd_file_watcher_);
    }
    next_state_check_time_ = {};
    restore_state_file();
    log_event("machine_stopped", {{"name", machine_.name}});
  }

 private:
  void write_daemon_config(const Deployment& deployment, const std::filesystem::path& path) {
    const CredentialStore credentials(deployment.credentials_directory);
    tls_ = get_existing_machine_files(deployment, machine_);
    ClusterConfig config = deployment.make_cluster_config();
    config.tls = tls_;
    Json document = serialize_cluster_config(config);
    if (machine_.roles.contains(kCoordinatorRole)) {
      const std::filesystem::path token_path = credentials.get_machine_token_file(machine_.name);
      read_text_file(token_path);  // An unreadable file fails the start, instead of each start of a daemon.
      document["token_file"] = token_path;
    }
    daemon_config_text_ = document.dump(2) + "\n";
    write_private_file(path, daemon_config_text_);
  }

  // The first worker keeps the machine's name, and so its files, when worker_per_numa_node changes.
  void define_workers(const DaemonContext& context) {
    constexpr uint16_t kPortStep = 10;
    std::vector<std::optional<uint32_t>> nodes;
    if (machine_.has_worker_per_numa_node) {
      for (const auto& [node, processors] : list_numa_processors()) nodes.emplace_back(node);
    }
    if (nodes.empty()) nodes.emplace_back();
    for (size_t index = 0; index < nodes.size(); ++index) {
      const std::string name = index == 0 ? machine_.name : fmt::format("{}-numa{}", machine_.name, *nodes[index]);
      const std::string address = format_address(machine_.host, machine_.ports.worker + index * kPortStep);
      processes_.push_back(context.make_worker(name, address, machine_.name, nodes[index]));
    }
  }

  // The daemons of a machine without the etcd role do not need the port.
  std::unique_ptr<HttpServer> start_status_server() {
    try {
      return serve_etcd_status(
          machine_.listen_host, machine_.ports.etcd_status, tls_, has_etcd_role_ ? kEtcdStatusPath : kDiskStatusPath,
          [this] { return read_etcd_status(get_published_etcd_process()); },
          [this] { return etcd_file_watcher_.check_links(); });
    } catch (const std::exception& error) {
      if (has_etcd_role_) throw;
      log_warning("disk_status_not_served", {{"message", error.what()}});
      return nullptr;
    }
  }

  [[nodiscard]] EtcdMemberStatus read_etcd_status(const ManagedProcess& process) const {
    return read_machine_status(machine_, *etcd_member_, process);
  }

  [[nodiscard]] std::vector<std::string> list_peer_status_addresses() const {
    std::vector<std::string> addresses;
    for (const MachineConfig& peer : etcd_machines_) {
      if (peer.name != machine_.name) addresses.push_back(format_address(peer.host, peer.ports.etcd_status));
    }
    return addresses;
  }

  // Neither daemon could hand its leadership over, so it gets no time to.
  void stop_control_process(const ManagedProcess& process) {
    terminate_processes({process.handle}, {});
    if (process.role == kEtcdRole) etcd_member_->record_planned_exit();
  }

  [[nodiscard]] EtcdStatuses collect_etcd_statuses() const {
    EtcdStatuses statuses;
    for (const MachineConfig& peer : etcd_machines_) {
      statuses.push_back(peer.name == machine_.name
                             ? read_etcd_status(processes_.front())
                             : fetch_etcd_status(format_url(peer.host, peer.ports.etcd_status), tls_));
    }
    return statuses;
  }

  // A daemon would start below the mount point, and confirm writes that the next mount hides.
  bool is_waiting_for_mount(const ManagedProcess& process) {
    if (get_process_state(process.handle) != ProcessState::kExited) return false;
    const bool lacks_mount = count_mounts(canonical_directory_) < mount_count_;
    if (!std::exchange(lacks_mount_, lacks_mount) && lacks_mount) {
      log_warning("process_start_failed",
                  {{"name", process.name},
                   {"message", "the data_directory has lost a mount; no daemon starts until it returns"}});
    }
    return lacks_mount;
  }

  std::optional<std::filesystem::path> find_hidden_etcd_path() {
    return etcd_watcher_ ? etcd_watcher_->find_hidden_path() : std::nullopt;
  }

  // A member below a new mount, or with deleted files, would go on with writes that no later start finds. Returns false
  // while the copy of its data fails, since the data at the path is outdated.
  bool follow_etcd_directory(ManagedProcess& process) {
    constexpr std::chrono::seconds kCopyRetryInterval(10);
    // Precedes the check of the files, which are released if the member has stopped.
    const bool has_exited = get_process_state(process.handle) == ProcessState::kExited;
    if (const auto hidden_path = find_hidden_etcd_path(); hidden_path || !etcd_file_watcher_.check_links()) {
      const auto now = std::chrono::steady_clock::now();
      if (now < next_copy_time_) return false;
      next_copy_time_ = now + kCopyRetryInterval;
      hidden_path ? etcd_member_->recover_hidden_disk(process, *hidden_path)
                  : etcd_member_->recover_unlinked_files(process, etcd_file_watcher_);
      next_copy_time_ = next_state_check_time_ = {};
      etcd_watcher_.reset();
      etcd_file_watcher_.release_files();
    }
    if (has_exited) etcd_file_watcher_.release_files();
    // The operator may have replaced the directory of a stopped member.
    const bool is_stopped = get_process_state(process.handle) == ProcessState::kExited;
    if (!etcd_watcher_ || (is_stopped && etcd_watcher_->is_replaced())) etcd_watcher_.emplace(process.data_directory);
    // An adopted member may have started before a mount that preceded this supervisor.
    if (!is_stopped && std::exchange(watched_etcd_pid_, process.handle.pid) != process.handle.pid) {
      etcd_watcher_->adopt_hidden_directory(process.handle.pid, "member/wal");
      return !find_hidden_etcd_path();
    }
    return true;
  }

  // Precedes the start of the coordinator, which must not serve from a member that runs on outdated files.
  void check_surviving_member() {
    ManagedProcess& process = processes_.front();
    try {
      if (get_process_state(process.handle) == ProcessState::kExited && !etcd_member_->adopt_process(process)) return;
      if (follow_etcd_directory(process)) etcd_member_->stop_if_displaced(process);
    } catch (const std::exception& error) {
      log_warning("process_start_failed", {{"name", process.name}, {"message", error.what()}});
    }
  }

  // A failure, such as a full disk, must not end the supervision of the other processes.
  void reconcile_process(ManagedProcess& process) {
    try {
      if (process.role == kEtcdRole && !follow_etcd_directory(process)) return;
      if (is_waiting_for_mount(process)) return;
      const pid_t previous_pid = process.handle.pid;
      if (process.role == kEtcdRole) {
        const bool is_voting = etcd_member_->reconcile_process(process, [this] { return collect_etcd_statuses(); });
        // The member may have exited, and have been started on other files, in this step.
        if (process.handle.pid != previous_pid) etcd_file_watcher_.release_files();
        if (get_process_state(process.handle) != ProcessState::kExited)
          etcd_file_watcher_.watch_directory(process.data_directory);
        if (std::exchange(is_etcd_voting_, is_voting) != is_voting) {
          log_event(is_voting ? "etcd_member_voting" : "etcd_member_waiting", {{"name", process.name}});
        }
      } else if (process.needs_start()) {
        process.start_process();
      }
      if (process.handle.pid == previous_pid) return;
      log_event("process_started", {{"name", process.name}, {"pid", process.handle.pid}, {"log", process.log_path}});
      try_publish_state();
    } catch (const std::exception& error) {
      log_warning("process_start_failed", {{"name", process.name}, {"message", error.what()}});
    }
  }

  // `machine stop` and the next supervisor find the daemons only through the state file, so a failed write is retried.
  void try_publish_state() {
    try {
      publish_state();
      has_unpublished_state_ = false;
    } catch (const std::system_error& error) {
      if (!std::exchange(has_unpublished_state_, true)) log_warning("state_not_stored", {{"message", error.what()}});
    }
  }

  // A mount or a replaced disk hides the lock, the daemons' configuration and the state file.
  void restore_state_file() {
    const auto now = std::chrono::steady_clock::now();
    if (now < next_state_check_time_) return;
    next_state_check_time_ = now + std::chrono::seconds(1);
    try {
      // After a reboot, a late mount can have the state file of an earlier supervisor with the same pid.
      const ProcessHandle recorded = read_supervisor_handle(machine_);
      if (recorded.pid == getpid() && get_process_state(recorded) != ProcessState::kExited &&
          std::filesystem::exists(make_daemon_context(machine_).config_path))
        return;
      const size_t mount_count = count_mounts(canonical_directory_);
      if (mount_count < mount_count_) return;
      mount_count_ = mount_count;
      directory_lock_.reset();
      directory_lock_ = try_lock_machine(machine_);
      if (!directory_lock_) return;
      write_private_file(make_daemon_context(machine_).config_path, daemon_config_text_);
      publish_state();
    } catch (const std::exception& error) {
      next_state_check_time_ = now + std::chrono::seconds(10);
      log_warning("state_not_stored", {{"message", error.what()}});
    }
  }

  void publish_etcd_process() {
    const MutexLock lock(mutex_);
    published_etcd_process_ = processes_.front();
  }

  ManagedProcess get_published_etcd_process() {
    const MutexLock lock(mutex_);
    return published_etcd_process_;
  }

  void publish_state() {
    if (has_etcd_role_) publish_etcd_process();
    const ProcessHandle self = get_process_handle(getpid());
    constexpr size_t kIdByteCount = 8;
    std::string directory_id = read_directory_id(machine_.get_directory());
    if (directory_id.empty()) directory_id = generate_random_id(kIdByteCount);
    directory_ids_.merge(read_previous_directory_ids(machine_.get_directory()));
    std::set<std::string> previous_ids = directory_ids_;
    previous_ids.erase(directory_id);
    directory_ids_.insert(directory_id);
    const Json state = {{"version", 1},
                        {"directory_id", directory_id},
                        {"previous_directory_ids", previous_ids},
                        {"pid", self.pid},
                        {"start_token", self.start_token},
                        {"configuration", configuration_},
                        {"processes", serialize_processes(processes_)}};
    write_private_file(get_state_path(machine_), state.dump(2) + "\n");
  }

  const MachineConfig& machine_;
  std::unique_ptr<FileLock> directory_lock_;
  std::filesystem::path canonical_directory_;
  std::set<std::string> directory_ids_;  // Of all directories that have had the machine's path.
  size_t mount_count_ = 0;
  std::string daemon_config_text_;
  bool lacks_mount_ = false;
  std::chrono::steady_clock::time_point next_state_check_time_;
  Json configuration_;
  std::vector<MachineConfig> etcd_machines_;
  bool has_etcd_role_;
  bool serves_status_;
  TlsFiles tls_;
  std::unique_ptr<EtcdMember> etcd_member_;
  std::optional<MountWatcher> etcd_watcher_;
  EtcdFileWatcher etcd_file_watcher_;
  pid_t watched_etcd_pid_ = 0;
  std::chrono::steady_clock::time_point next_copy_time_;
  std::optional<bool> is_etcd_voting_;
  bool has_unpublished_state_ = false;
  std::vector<ManagedProcess> processes_;  // The etcd member, if any, is first.
  Mutex mutex_;
  ManagedProcess published_etcd_process_ PAULIMESH_GUARDED_BY(mutex_);
};

}  // namespace

void request_cluster_creation(const Deployment& deployment, const MachineConfig& machine) {
  if (!machine.roles.contains(kEtcdRole)) {
    throw InvalidInput(fmt::format("{} has no etcd role; run `machine init` on an etcd machine", machine.name));
  }
  constexpr std::chrono::seconds kReadTimeout(20);
  std::vector<MachineReport> reports =
      fetch_machine_reports(deployment.machines, get_existing_machine_files(deployment, machine), kReadTimeout);
  const std::unique_ptr<EtcdMember> member = make_etcd_member(deployment, machine);
  const ManagedProcess process = member->make_process(make_daemon_context(machine));
  reports.insert(reports.begin(), {.name = machine.name, .status = read_machine_status(machine, *member, process)});
  if (const std::string obstacle = find_bootstrap_obstacle(reports); !obstacle.empty()) throw InvalidInput(obstacle);
  write_creation_token(process.data_directory);
}

void check_forced_start(const Deployment& deployment, const MachineConfig& machine) {
  if (!machine.roles.contains(kEtcdRole)) {
    throw InvalidInput(fmt::format("--force-new-cluster: {} has no etcd role", machine.name));
  }
  const std::unique_ptr<EtcdMember> member = make_etcd_member(deployment, machine);
  const ManagedProcess process = member->make_process(make_daemon_context(machine));
  member->check_forced_start(process);
  check_etcd_program(machine);
  std::vector<MachineReport> moved_disk_reports;
  for (const std::filesystem::path& path : list_moved_disks(machine)) {
    ManagedProcess moved_process = process;
    moved_process.data_directory = path;
    moved_disk_reports.push_back({.name = fmt::format("{} (in {})", machine.name, path.filename().string()),
                                  .status = member->read_status(moved_process)});
  }
  const bool is_running = is_address_in_use(machine.listen_host, machine.ports.etcd_peer);
  EtcdDiskContents disk = read_disk_contents(process.data_directory);
  // The database of a running member changes while it is read, so its damage must repeat.
  if (disk.database.damage && is_running) disk = read_disk_contents(process.data_directory);
  const auto survey_start_time = std::chrono::steady_clock::now();
  check_other_disks(deployment, machine, disk, moved_disk_reports);
  // The other members may have formed a quorum while a slow disk was read.
  constexpr std::chrono::seconds kMaxQuorumCheckAge(5);
  if (std::chrono::steady_clock::now() > survey_start_time + kMaxQuorumCheckAge) member->check_forced_start(process);
}

void supervise_machine(const Deployment& deployment, const MachineConfig& machine, bool forces_new_cluster) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);

  std::unique_ptr<FileLock> lock = try_lock_machine(machine);
  if (!lock) throw std::runtime_error(fmt::format("{} already has a supervisor", machine.name));
  check_directory_is_unchanged(machine);
  const FileDescriptor socket = bind_supervisor_socket(machine);
  check_no_daemon_of_other_directory(machine, false);
  if (!is_address_in_use(machine.listen_host, machine.ports.etcd_status))
    check_host_has_no_supervisor(deployment, machine);
  check_copy_is_current(machine);  // Records the start, so no other directory may be in use.
  if (forces_new_cluster) check_forced_start(deployment, machine);
  MachineSupervisor supervisor(deployment, machine, std::move(lock));
  supervisor.import_writes_after_move();
  if (forces_new_cluster) supervisor.force_new_cluster();
  expire_moved_disks(machine);
  supervisor.run_until_signal(stop_signals);
}

void spawn_supervisor(const Deployment& deployment, const MachineConfig& machine,
                      const std::vector<std::string>& arguments) {
  check_directory_is_unchanged(machine);
  if (get_process_state(read_supervisor_handle(machine)) <= ProcessState::kStopped) {
    if (read_state(machine).value("configuration", Json()) == describe_configuration(deployment, machine)) return;
    throw std::runtime_error(fmt::format(
        "{} already has a supervisor with another configuration or of an earlier release; run `machine stop` first",
        machine.name));
  }
  const std::filesystem::path log_path = machine.get_directory() / "logs" / "supervisor.log";
  check_etcd_program(machine);
  const ProcessHandle supervisor = spawn_process(arguments, log_path);
  while (read_supervisor_handle(machine).pid != supervisor.pid) {
    if (get_process_state(supervisor) >= ProcessState::kExiting) {
      throw std::runtime_error(
          fmt::format("the supervisor has exited; {} ends with:\n{}", log_path.string(), read_log_tail(log_path)));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

void stop_machine(const Deployment& deployment, const MachineConfig& machine) {
  if (const auto directory = check_state_is_not_copied(machine)) {
    log_warning("data_directory_moved", {{"message", describe_moved_directory(machine, *directory)}});
  }
  const ProcessHandle supervisor = read_supervisor_handle(machine);
  const bool had_supervisor = get_process_state(supervisor) != ProcessState::kExited;
  terminate_processes({supervisor}, kWorkerStopTimeout + std::chrono::seconds(40));
  stop_processes(read_state(machine).at("processes"));
  check_no_daemon_of_other_directory(machine, true);
  check_no_hidden_supervisor(machine);
  // A supervisor whose member waits for the others may have no daemon. Without the role, the port may be another's.
  const uint16_t port = machine.ports.etcd_status;
  if (machine.roles.contains(kEtcdRole) && is_address_in_use(machine.listen_host, port) &&
      is_supervisor_responding(format_url(machine.host, port),
                               CredentialStore(deployment.credentials_directory).get_machine_files(machine.name))) {
    throw std::runtime_error(
        fmt::format("a supervisor still responds at {}; run `machine stop` with the previous data_directory and name",
                    format_address(machine.host, port)));
  }
  if (!had_supervisor) check_host_has_no_supervisor(deployment, machine);
}

}  // namespace paulimesh
