#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "launcher/managed_process.h"

namespace paulimesh {

// An omitted setting keeps its value from the previous start.
struct LocalClusterOptions {
  std::filesystem::path directory;
  std::optional<uint32_t> worker_count;
  std::optional<uint16_t> api_port;  // Of the first coordinator. The others take the next ports.
  DaemonSettings settings;
  std::chrono::seconds timeout{120};
};

// Returns the settings with which the daemons of an existing cluster would start after `options` are applied.
DaemonSettings read_effective_settings(const LocalClusterOptions& options);

// Starts the processes that are not running, and returns the path of cluster.json once the cluster is ready.
// Workers beyond `worker_count` are drained and stopped.
std::filesystem::path start_local_cluster(const LocalClusterOptions& options);

void stop_local_cluster(const std::filesystem::path& directory);

}  // namespace paulimesh
