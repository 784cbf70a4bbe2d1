#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include <nlohmann/json.hpp>

#include "launcher/local_cluster.h"

namespace paulimesh {

inline constexpr size_t kControlReplicaCount = 3;

// The settings and ports of a cluster on one machine: the "launcher" field of its cluster.json.
struct LocalLayout {
  uint32_t worker_count = 3;
  DaemonSettings settings;
  std::vector<uint16_t> ports;  // For etcd clients, etcd peers, coordinators and workers, in that order.

  // Applies the given daemon settings and worker count.
  void apply_settings(const LocalClusterOptions& options);
  // Applies the given options, and allocates the ports of additional workers.
  void apply_options(const LocalClusterOptions& options, const std::filesystem::path& directory);

  // Returns `settings` with the machine's threads and memory divided among the workers by default.
  [[nodiscard]] DaemonSettings get_effective_settings() const;

  // Returns the nodes that the workers take in turn. They take none unless all nodes get equally many workers, and have
  // the processors for their threads.
  [[nodiscard]] std::vector<std::optional<uint32_t>> assign_numa_nodes(
      const std::map<uint32_t, std::vector<uint32_t>>& node_processors) const;

  [[nodiscard]] uint16_t get_etcd_client_port(size_t index) const { return ports[index]; }
  [[nodiscard]] uint16_t get_etcd_peer_port(size_t index) const { return ports[kControlReplicaCount + index]; }
  [[nodiscard]] uint16_t get_coordinator_port(size_t index) const { return ports[2 * kControlReplicaCount + index]; }
  [[nodiscard]] uint16_t get_worker_port(size_t index) const { return ports[3 * kControlReplicaCount + index]; }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DaemonSettings, threads, memory, etcd_program, worker_options, coordinator_options)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalLayout, worker_count, settings, ports)

}  // namespace paulimesh
