#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "launcher/managed_process.h"

namespace paulimesh {

struct MachinePorts {
  uint16_t api = 7700;
  uint16_t worker = 7701;
  uint16_t etcd_client = 7702;
  uint16_t etcd_peer = 7703;
  uint16_t etcd_status = 7704;
};

struct MachineConfig {
  std::string name;
  std::string host;
  std::string listen_host;
  std::string failure_domain;  // Also in `settings.worker_options`.
  std::set<std::string> roles;
  std::filesystem::path data_directory = "/var/lib/paulimesh";
  MachinePorts ports;
  DaemonSettings settings;
  // Keeps every table access on its own NUMA node, for the price of more workers, with messages between them. It is off
  // since its gain is unmeasured (journal/installation.md); try it on machines with several sockets.
  bool has_worker_per_numa_node = false;

  [[nodiscard]] std::filesystem::path get_directory() const { return data_directory / name; }
};

// The configuration file of a cluster on several machines. See docs/operations.md.
struct Deployment {
  std::filesystem::path credentials_directory;
  std::vector<MachineConfig> machines;

  // An empty `name` selects the machine whose name or host best matches this machine's host name or addresses.
  // Throws InvalidInput.
  [[nodiscard]] const MachineConfig& find_machine(const std::string& name) const;
  [[nodiscard]] std::vector<MachineConfig> list_machines(const std::string& role) const;
  // Returns whether a daemon needs the `etcd_status` address of `machine`, which is this one and has no etcd role.
  [[nodiscard]] bool is_status_port_reserved(const MachineConfig& machine) const;
  // Sets only the URLs.
  [[nodiscard]] ClusterConfig make_cluster_config() const;
};

// Returns whether `host` resolves to an address of this machine.
bool is_local_host(const std::string& host);

// Throws InvalidInput.
Deployment read_deployment(const std::filesystem::path& path);

// Creates the credentials that are missing, and returns the path of the administrator's cluster.json.
std::filesystem::path create_deployment_credentials(const Deployment& deployment);

}  // namespace paulimesh
