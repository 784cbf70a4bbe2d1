#include "launcher/local_cluster.h"

#include <unistd.h>

#include <algorithm>
#include <deque>
#include <map>
#include <thread>
#include <utility>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "client/cluster_client.h"
#include "client/drain_check.h"
#include "job/numa_nodes.h"
#include "job/system_resources.h"
#include "launcher/cluster_host.h"
#include "launcher/creation_token.h"
#include "launcher/credentials.h"
#include "launcher/deleted_etcd_files.h"
#include "launcher/etcd_member.h"
#include "launcher/files.h"
#include "launcher/local_layout.h"
#include "launcher/missing_mounts.h"
#include "launcher/release_check.h"
#include "launcher/retained_etcd_files.h"
#include "logging/log.h"
#include "storage/locked_directory.h"

// A repeated `cluster up` starts processes as the release of that command. It refuses to start a coordinator if all
// workers run another release, or the last workers if all coordinators do. It restarts coordinators of an earlier
// release whose last worker it has replaced, and stops a cluster that was started at the same path and then renamed.
// Omitted options keep their values, and changed ones apply to processes that start afterwards. If the directory is
// moved while the cluster runs, its workers store nothing until `cluster up` in the new path restarts it. Fewer
// `--workers` drains and stops the last ones, and is refused if their files lack two others. `cluster up` and `cluster
// down` refuse a cluster that runs on another host. The coordinators listen on free ports, or on three from `--port`,
// whose change restarts the cluster. Ports stay reserved in `$TMPDIR/paulimesh-ports-UID` while the directory exists,
// so several clusters can coexist. Workers that divide evenly among NUMA nodes are bound to them.

namespace paulimesh {
namespace {

using Json = nlohmann::ordered_json;
using WorkerEntries = std::map<std::string, Json>;

constexpr const char* kLoopbackHost = "127.0.0.1";
constexpr const char* kConfigName = "cluster.json";

std::filesystem::path get_cluster_directory(const Json& entry) {
  return std::filesystem::path(entry.at("data_directory").get<std::string>()).parent_path();
}

// Returns the directory that a daemon was started in, under its present path; empty if that is unknown.
// The log's descriptor follows a rename, but not a copy.
std::filesystem::path find_present_directory(pid_t pid) {
  std::error_code error;
  return std::filesystem::read_symlink(fmt::format("/proc/{}/fd/{}", pid, STDOUT_FILENO), error)
      .parent_path()
      .parent_path();
}

// The cluster.json of a copied directory names the original's processes, which must be left alone.
void forget_foreign_processes(Json& entries, const std::filesystem::path& directory) {
  for (Json& entry : entries) {
    const std::filesystem::path owner = get_cluster_directory(entry);
    std::error_code error;
    if (!entry.at("pid").is_null() &&
        std::filesystem::equivalent(find_present_directory(entry["pid"]), directory, error))
      continue;
    if (std::filesystem::exists(owner / kConfigName, error) && !std::filesystem::equivalent(owner, directory, error))
      entry["pid"] = nullptr;
  }
}

// An interrupted `cluster up` may have started processes without recording them.
void record_unlisted_processes(Json& entries, const std::filesystem::path& directory) {
  const std::string config_arguments = fmt::format("--config{}{}", '\0', (directory / kConfigName).string());
  const bool has_daemon = find_process(config_arguments).pid != 0;
  for (Json& entry : entries) {
    const bool is_etcd = entry.at("role") == kEtcdRole;
    const bool is_recorded = get_process_state(parse_process_handle(entry)) != ProcessState::kExited;
    if (is_recorded || (!is_etcd && !has_daemon)) continue;
    const std::string name = entry.at("name");
    const ProcessHandle handle =
        find_process(is_etcd ? "--data-dir=" + (directory / name).string()
                             : fmt::format("{0}{1}--name{1}{2}", config_arguments, '\0', name));
    // In a container, the same path can be another directory.
    const std::string process_directory = fmt::format("/proc/{}/root{}", handle.pid, directory.string());
    std::error_code error;
    if (handle.pid == 0 || !std::filesystem::equivalent(process_directory, directory, error)) continue;
    entry["pid"] = handle.pid;
    entry["start_token"] = handle.start_token;
  }
}

// Returns whether processes were started before `directory` got its path.
bool has_moved_processes(const Json& entries, const std::filesystem::path& directory) {
  return std::ranges::any_of(entries, [&](const Json& entry) {
    std::error_code error;
    if (entry.at("pid").is_null()) return false;
    return !std::filesystem::equivalent(get_cluster_directory(entry), directory, error) ||
           (entry.at("role") == kCoordinatorRole &&
            holds_deleted_cluster_directory(entry["pid"], get_cluster_directory(entry)));
  });
}

// It replaces the retention directory if that cannot be written.
RetentionDirectory get_inner_retention_directory(const Json& document, const std::filesystem::path& directory) {
  return {directory / "previous", document.at("etcd_endpoints").at(0)};
}

// Returns that of the directory in which the processes of `document`, which is in `directory`, were started.
RetentionDirectory get_retention_directory(const Json& document, const std::filesystem::path& directory) {
  if (get_inner_retention_directory(document, directory).is_present())
    return get_inner_retention_directory(document, directory);
  return {get_cluster_directory(document.at("processes").at(0)), document.at("etcd_endpoints").at(0)};
}

// Stores the deleted files of etcd that the coordinators keep open, which would be lost at their stop.
void retain_open_files(const Json& document, const std::filesystem::path& directory,
                       const RetentionDirectory& retention) {
  const Json& entries = document.at("processes");
  for (const Json& entry : has_moved_processes(entries, directory) ? entries : Json::array()) {
    if (get_cluster_directory(entry) == std::filesystem::canonical(directory)) continue;
    const std::string previous_path = entry.at("data_directory");
    const auto holder = std::find_if(entries.begin(), entries.end(), [&](const Json& other) {
      return entry.at("role") == kEtcdRole && other.at("role") == kCoordinatorRole &&
             get_process_state(parse_process_handle(other)) <= ProcessState::kStopped &&
             holds_deleted_etcd_files(other.at("pid"), previous_path);
    });
    if (holder == entries.end()) continue;
    terminate_processes({parse_process_handle(entry)}, {});
    retention.record_deletion();
    import_deleted_etcd_files(holder->at("pid"), previous_path,
                              retention.get_path() / entry.at("name").get<std::string>());
  }
}

// After a move to another file system, it also copies the later writes from the previous path and its retention
// directory. Without the latter, a copy that has replaced the directory at the same path was made before the cluster
// started. So it is a restored backup, which those writes would undo. Returns false if the copy and the retention
// directory each have a job that the other lacks.
bool stop_and_import_writes(const Json& document, const std::filesystem::path& directory) {
  const Json& entries = document.at("processes");
  const auto get_previous_path = [](const Json& entry) { return entry.at("data_directory").get<std::string>(); };
  try {
    retain_open_files(document, directory, get_retention_directory(document, directory));
  } catch (const std::system_error&) {
    retain_open_files(document, directory, get_inner_retention_directory(document, directory));
  }
  stop_processes(entries);
  const RetentionDirectory retention = get_retention_directory(document, directory);
  const bool has_retained_files = retention.is_original_deleted();
  for (const Json& entry : has_retained_files ? entries : Json::array()) {
    const std::filesystem::path source = std::filesystem::path(get_previous_path(entry)) / "files";
    if (std::filesystem::exists(source))
      copy_missing_files(source, directory / entry.at("name").get<std::string>() / "files");
  }
  retention.remove_redundant_links(directory);
  std::vector<std::string> member_names;
  for (const Json& entry : entries) {
    if (entry.at("role") == kEtcdRole) member_names.push_back(entry.at("name"));
  }
  return !has_retained_files || retention.import_later_writes(directory, member_names);
}

Json read_launcher_document(const std::filesystem::path& path) {
  Json document = Json::parse(read_text_file(path), nullptr, false);
  if (!document.contains("launcher")) {
    throw InvalidInput(fmt::format("{} was not written by `paulimesh cluster up`", path.string()));
  }
  return document;
}

Json read_cluster_document(const std::filesystem::path& path) {
  Json document = read_launcher_document(path);
  forget_foreign_processes(document.at("processes"), path.parent_path());
  record_unlisted_processes(document.at("processes"), std::filesystem::canonical(path.parent_path()));
  check_cluster_host(document, path.parent_path());
  return document;
}

// The daemons of a cluster that was renamed while it ran can write nothing, and would take over the directories of a
// new one at their previous path.
void stop_renamed_cluster(const std::filesystem::path& directory) {
  const ProcessHandle daemon = find_process(fmt::format("--config{}{}", '\0', (directory / kConfigName).string()));
  const std::filesystem::path present_directory = find_present_directory(daemon.pid);
  if (daemon.pid == 0 || present_directory == directory || !std::filesystem::exists(present_directory / kConfigName))
    return;
  log_warning(
      "renamed_cluster_stopped",
      {{"message", fmt::format("stopping the cluster that was started in {}; run `cluster up` in {} to continue it",
                               directory.string(), present_directory.string())}});
  stop_local_cluster(present_directory);
}

class LocalCluster {
 public:
  LocalCluster(const std::filesystem::path& directory, const LocalClusterOptions& options)
      : config_path_(directory / kConfigName), deadline_(std::chrono::steady_clock::now() + options.timeout) {
    Json document;
    Json previous_processes = Json::array();
    if (std::filesystem::exists(config_path_)) {
      document = read_cluster_document(config_path_);
      layout_ = nlohmann::json(document["launcher"]);
      previous_processes = document.at("processes");
      first_draining_index_ = layout_.worker_count;
    }
    const bool changes_api_port =
        options.api_port && !layout_.ports.empty() && layout_.get_coordinator_port(0) != options.api_port;
    layout_.apply_options(options, directory);
    // Running daemons would keep the coordinators' previous URLs, or the directory's previous path.
    const bool needs_stop = changes_api_port || has_moved_processes(previous_processes, directory) ||
                            (!document.is_null() && get_retention_directory(document, directory).is_original_deleted());
    if (needs_stop && !stop_and_import_writes(document, directory)) {
      throw InvalidInput(fmt::format(
          "--directory: {0} is an outdated copy of a cluster that was deleted while it ran, and whose later writes in "
          "{1} have jobs, results or changes of tokens that it lacks, but lack jobs that it has. To continue with "
          "those writes, delete "
          "{0}/etcd-*/member. To give them up, delete {1}",
          directory.string(), get_retention_directory(document, directory).get_path().string()));
    }
    if (needs_stop) get_retention_directory(document, directory).release_imported_links(directory);
    reset_copy_sentinel(directory);

    const CredentialStore credentials(directory / "credentials");
    credentials.create_authority();
    credentials.create_machine_credentials("local", kLoopbackHost, false);
    config_.tls = credentials.get_machine_files("local");
    config_.token = credentials.read_administrator_token();

    const size_t previous_worker_count =
        std::ranges::count_if(previous_processes, [](const Json& entry) { return entry.at("role") == kWorkerRole; });
    end_draining_index_ = previous_worker_count;
    define_processes({directory, config_path_, kLoopbackHost, layout_.get_effective_settings()},
                     std::max<size_t>(previous_worker_count, layout_.worker_count));
    restore_process_handles(previous_processes, processes_);
    client_.emplace(config_, std::chrono::milliseconds(0));
  }

  void start_processes(bool is_new) {
    // An earlier call may have failed before it created the cluster.
    is_new ? write_creation_token(processes_.front().data_directory)
           : renew_creation_token(processes_.front().data_directory);
    write_config();
    previous_workers_ = fetch_workers();
    wait_until_ready();
    replace_unusable_leader();
    restore_drained_workers();
    remove_surplus_workers();
  }

 private:
  void wait_until_ready() {
    wait_until([&] {
      return reconcile_processes() && are_coordinators_ready() && are_workers_ready() && are_etcd_members_verified();
    });
  }

  // Omits the workers that this call removes.
  [[nodiscard]] std::vector<ManagedProcess> list_kept_processes() const {
    return {processes_.begin(), processes_.begin() + 2 * kControlReplicaCount + layout_.worker_count};
  }

  // A leader of an earlier arithmetic version runs no job once its last worker has been replaced.
  void replace_unusable_leader() {
    const std::vector<ManagedProcess> coordinators = list_coordinators_without_workers(list_kept_processes());
    if (coordinators.empty()) return;
    Json cluster;
    wait_until([&] { return try_call_route("GET", "/v1/cluster", &cluster); });
    if (cluster.value("arithmetic_version", 0U) >= kArithmeticVersion) return;
    stop_processes(serialize_processes(coordinators));
    wait_until_ready();
  }

  void define_processes(const DaemonContext& context, size_t worker_count) {
    std::vector<EtcdMemberAddress> addresses;
    for (size_t index = 0; index < kControlReplicaCount; ++index) {
      addresses.push_back({fmt::format("etcd-{}", index), kLoopbackHost, layout_.get_etcd_client_port(index),
                           layout_.get_etcd_peer_port(index)});
      config_.etcd_endpoints.push_back(addresses.back().get_client_url());
    }
    for (size_t index = 0; index < kControlReplicaCount; ++index) {
      processes_.push_back(
          etcd_members_.emplace_back(addresses, index, config_.tls, kLoopbackHost).make_process(context));
    }
    for (size_t index = 0; index < kControlReplicaCount; ++index) {
      config_.coordinators.push_back(format_url(kLoopbackHost, layout_.get_coordinator_port(index)));
      processes_.push_back(context.make_coordinator(fmt::format("coordinator-{}", index), config_.coordinators.back()));
    }
    // With a session each, many busy workers would leave etcd and the leader too little time to keep their leases.
    constexpr size_t kMaxSessionsPerProcessor = 4;
    const Session worker_session =
        worker_count > kMaxSessionsPerProcessor * get_default_thread_count() ? Session::kInherited : Session::kNew;
    const std::vector<std::optional<uint32_t>> numa_nodes = layout_.assign_numa_nodes(list_numa_processors());
    for (size_t index = 0; index < worker_count; ++index) {
      const std::string name = fmt::format("worker-{}", index);
      const std::string address = format_address(kLoopbackHost, layout_.get_worker_port(index));
      processes_.push_back(context.make_worker(name, address, name, numa_nodes[index % numa_nodes.size()]));
      processes_.back().session = worker_session;
    }
  }

  void write_config() {
    Json document = serialize_cluster_config(config_);
    document["processes"] = serialize_processes(processes_);
    document["launcher"] = nlohmann::json(layout_);
    std::string text = document.dump(2) + "\n";
    if (text != written_config_) write_private_file(config_path_, text);
    written_config_ = std::move(text);
  }

  void wait_until(const std::function<bool()>& is_complete) {
    while (!is_complete()) {
      if (std::chrono::steady_clock::now() >= deadline_) {
        throw std::runtime_error(fmt::format("timeout: {}; the logs are in {}", pending_reason_,
                                             processes_.front().log_path.parent_path().string()));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }

  bool report_pending(std::string reason) {
    pending_reason_ = std::move(reason);
    return false;
  }

  // A process that was paused with SIGSTOP is neither restarted nor waited for.
  static bool is_paused(const ManagedProcess& process) {
    return get_process_state(process.handle) == ProcessState::kStopped;
  }

  EtcdStatuses collect_etcd_statuses() const {
    EtcdStatuses statuses;
    for (size_t index = 0; index < kControlReplicaCount; ++index) {
      statuses.emplace_back(etcd_members_[index].read_status(processes_[index]));
    }
    return statuses;
  }

  bool reconcile_process(size_t index) {
    constexpr uint32_t kMaxStartCount = 4;
    ManagedProcess& process = processes_[index];
    if (process.start_count >= kMaxStartCount && get_process_state(process.handle) == ProcessState::kExited) {
      throw std::runtime_error(fmt::format("{} exited {} times; {} ends with:\n{}", process.name, kMaxStartCount,
                                           process.log_path.string(), read_log_tail(process.log_path)));
    }
    if (process.role == kEtcdRole) {
      if (etcd_members_[index].reconcile_process(process, [&] { return collect_etcd_statuses(); })) return true;
      const std::string& obstacle = etcd_members_[index].get_obstacle();
      return is_paused(process) ||
             report_pending(process.name + (obstacle.empty() ? " cannot vote until it has caught up with a quorum"
                                                             : " cannot vote: " + obstacle));
    }
    if (process.needs_start()) {
      if (!std::exchange(has_checked_releases_, true)) check_daemon_releases(list_kept_processes());
      process.start_process();
    }
    return get_process_state(process.handle) <= ProcessState::kStopped || report_pending(process.name + " has exited");
  }

  bool reconcile_processes() {
    bool are_all_running = true;
    try {
      for (size_t index = 0; index < processes_.size(); ++index) are_all_running &= reconcile_process(index);
    } catch (const std::exception&) {
      write_config();
      throw;
    }
    write_config();
    return are_all_running;
  }

  bool are_coordinators_ready() {
    for (size_t index = 0; index < kControlReplicaCount; ++index) {
      const ManagedProcess& process = processes_[kControlReplicaCount + index];
      if (is_paused(process)) continue;
      ClusterConfig config = config_;
      config.coordinators = {config_.coordinators[index]};
      try {
        const Json health = ClusterClient(config, std::chrono::milliseconds(0)).call_route("GET", "/v1/health");
        if (health.at("leader").is_null()) return report_pending(process.name + ": " + health.value("message", ""));
      } catch (const ApiError& error) {
        return report_pending(process.name + ": " + error.what());
      }
    }
    return true;
  }

  WorkerEntries fetch_workers() {
    WorkerEntries workers;
    try {
      const Json cluster = client_->call_route("GET", "/v1/cluster");
      for (const Json& worker : cluster.at("workers")) workers[worker.at("name")] = worker;
    } catch (const ApiError& error) {
      report_pending(error.what());
    }
    return workers;
  }

  bool are_workers_ready() {
    const WorkerEntries workers = fetch_workers();
    return !workers.empty() && std::ranges::all_of(processes_, [&](const ManagedProcess& process) {
      if (process.role != kWorkerRole || is_paused(process)) return true;
      const auto current = workers.find(process.name);
      const auto previous = previous_workers_.find(process.name);
      // The leader lists a killed worker as up until its heartbeat times out.
      const bool is_registered = current != workers.end() && current->second.at("state") != "down" &&
                                 (process.start_count == 0 || previous == previous_workers_.end() ||
                                  previous->second.at("incarnation") != current->second.at("incarnation"));
      return is_registered || report_pending(process.name + " has not registered with the leader");
    });
  }

  // The leader compares the members while it loads the jobs, which a listing waits for.
  bool are_etcd_members_verified() {
    if (!try_call_route("GET", "/v1/jobs?limit=1")) return false;
    for (size_t index = 0; index < kControlReplicaCount; ++index) {
      if (!etcd_members_[index].is_listed()) return report_pending(processes_[index].name + " is being replaced");
    }
    return true;
  }

  bool try_call_route(const std::string& method, const std::string& target, Json* response = nullptr) {
    try {
      Json body = client_->call_route(method, target);
      if (response != nullptr) *response = std::move(body);
      return true;
    } catch (const ApiError& error) {
      return error.code == "not_found" || report_pending(error.what());
    }
  }

  // Undoes the drains of an earlier call that did not complete, for the workers that are now needed.
  void restore_drained_workers() {
    for (size_t index = first_draining_index_; index < std::min<size_t>(end_draining_index_, layout_.worker_count);
         ++index) {
      wait_until([&] { return try_call_route("POST", fmt::format("/v1/workers/worker-{}/undrain", index)); });
    }
  }

  // If `surplus` cannot be drained, it keeps all workers in service and throws InvalidInput.
  void check_worker_removal(const WorkerEntries& workers, const std::vector<ManagedProcess>& surplus) {
    Json entries = Json::array();
    for (const auto& [name, worker] : workers) entries.push_back(worker);
    std::set<std::string> names;
    for (const ManagedProcess& process : surplus) names.insert(process.name);
    try {
      check_drain_is_possible(entries, names);
    } catch (const InvalidInput& error) {
      layout_.worker_count += surplus.size();
      restore_drained_workers();
      write_config();
      throw InvalidInput(fmt::format("--workers: {}", error.what()));
    }
  }

  void remove_surplus_workers() {
    const auto first_surplus = processes_.begin() + 2 * kControlReplicaCount + layout_.worker_count;
    const std::vector<ManagedProcess> surplus(first_surplus, processes_.end());
    if (surplus.empty()) return;
    WorkerEntries workers;
    wait_until([&] { return !(workers = fetch_workers()).empty(); });
    check_worker_removal(workers, surplus);
    first_draining_index_ = layout_.worker_count;
    for (const ManagedProcess& process : surplus) {
      wait_until([&] { return try_call_route("POST", "/v1/workers/" + process.name + "/drain"); });
    }
    for (const ManagedProcess& process : surplus) {
      wait_until([&] {
        workers = fetch_workers();
        check_worker_removal(workers, surplus);
        return workers[process.name]["state"] == "drained" || report_pending(process.name + " is not drained");
      });
    }
    stop_processes(serialize_processes(surplus));
    for (const ManagedProcess& process : surplus) {
      wait_until([&] { return try_call_route("DELETE", "/v1/workers/" + process.name); });
    }
    processes_.erase(first_surplus, processes_.end());
    write_config();
  }

  std::filesystem::path config_path_;
  std::chrono::steady_clock::time_point deadline_;
  LocalLayout layout_;
  ClusterConfig config_;
  std::deque<EtcdMember> etcd_members_;
  std::vector<ManagedProcess> processes_;  // The etcd members, the coordinators and the workers, in that order.
  std::optional<ClusterClient> client_;
  WorkerEntries previous_workers_;
  // The workers that a call with fewer --workers may have left draining.
  size_t first_draining_index_ = 0;
  size_t end_draining_index_ = 0;
  bool has_checked_releases_ = false;
  std::string written_config_;
  std::string pending_reason_;
};

}  // namespace

DaemonSettings read_effective_settings(const LocalClusterOptions& options) {
  LocalLayout layout = nlohmann::json(read_launcher_document(options.directory / kConfigName)["launcher"]);
  layout.apply_settings(options);
  return layout.get_effective_settings();
}

std::filesystem::path start_local_cluster(const LocalClusterOptions& options) {
  const std::filesystem::path path = std::filesystem::weakly_canonical(std::filesystem::absolute(options.directory));
  if (!std::filesystem::exists(path / kConfigName)) check_mounts_are_present(path);
  stop_renamed_cluster(path);
  create_synced_directory(options.directory);
  const std::filesystem::path directory = std::filesystem::canonical(options.directory);
  const FileLock lock(directory / kClusterLockName);
  lock.acquire_lock();
  const bool is_new = !std::filesystem::exists(directory / kConfigName);
  LocalCluster cluster(directory, options);
  record_cluster_host(directory);
  record_mount_point(directory);
  try {
    cluster.start_processes(is_new);
  } catch (const std::exception&) {
    if (is_new) stop_processes(read_cluster_document(directory / kConfigName).at("processes"));
    throw;
  }
  return directory / kConfigName;
}

void stop_local_cluster(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory / kConfigName)) {
    throw InvalidInput(fmt::format("--directory: {} contains no {}", directory.string(), kConfigName));
  }
  const FileLock lock(directory / kClusterLockName);
  lock.acquire_lock();
  // The next start reports conflicting writes.
  stop_and_import_writes(read_cluster_document(directory / kConfigName), directory);
  clear_cluster_host(directory);
}

}  // namespace paulimesh
