#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "http/cluster_config.h"
#include "launcher/process.h"

namespace paulimesh {

inline constexpr const char* kEtcdRole = "etcd";
inline constexpr const char* kCoordinatorRole = "coordinator";
inline constexpr const char* kWorkerRole = "worker";

// A daemon that the launcher starts and restarts.
struct ManagedProcess {
  std::string name;
  std::string role;
  std::filesystem::path data_directory;
  std::filesystem::path log_path;
  std::vector<std::string> arguments{};
  Session session = Session::kNew;
  ProcessHandle handle{};
  uint32_t start_count = 0;  // By this launcher process.
  std::chrono::steady_clock::time_point next_start_time{};

  // Whether the process has exited, and the delay that limits the rate of restarts has passed.
  [[nodiscard]] bool needs_start() const;
  void start_process(const std::vector<std::string>& extra_arguments = {});
};

// Settings of the daemons on one machine. Empty values select the daemon's default.
struct DaemonSettings {
  std::string threads;
  std::string memory;
  std::string etcd_program;
  std::vector<std::string> worker_options;
  std::vector<std::string> coordinator_options;

  [[nodiscard]] std::string get_etcd_program() const { return etcd_program.empty() ? "etcd" : etcd_program; }
};

// Where a daemon keeps its files and accepts connections.
struct DaemonContext {
  std::filesystem::path directory;  // Holds NAME/ and logs/NAME.log.
  std::filesystem::path config_path;
  std::string listen_host;
  DaemonSettings settings;

  [[nodiscard]] ManagedProcess make_process(const std::string& name, const std::string& role) const;
  [[nodiscard]] ManagedProcess make_coordinator(const std::string& name, const std::string& url) const;
  [[nodiscard]] ManagedProcess make_worker(const std::string& name, const std::string& address,
                                           const std::string& machine, std::optional<uint32_t> numa_node) const;
};

std::string format_address(const std::string& host, uint16_t port);
std::string format_url(const std::string& host, uint16_t port);

// Returns the fields that read_cluster_config reads.
nlohmann::ordered_json serialize_cluster_config(const ClusterConfig& config);

// The "processes" field of cluster.json.
nlohmann::ordered_json serialize_processes(const std::vector<ManagedProcess>& processes);
ProcessHandle parse_process_handle(const nlohmann::ordered_json& entry);
void restore_process_handles(const nlohmann::ordered_json& entries, std::vector<ManagedProcess>& processes);

// Stops the workers, the coordinators and etcd in that order, so that the workers can save their runs, and the leader
// can release its lease.
void stop_processes(const nlohmann::ordered_json& entries);

}  // namespace paulimesh
