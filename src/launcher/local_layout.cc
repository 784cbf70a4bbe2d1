#include "launcher/local_layout.h"

#include <algorithm>
#include <numeric>

#include <fmt/format.h>

#include "circuit/model/job.h"
#include "job/system_resources.h"
#include "launcher/port_allocator.h"

namespace paulimesh {

void LocalLayout::apply_settings(const LocalClusterOptions& options) {
  const auto apply_setting = [&](auto member) {
    if (!(options.settings.*member).empty()) settings.*member = options.settings.*member;
  };
  apply_setting(&DaemonSettings::threads);
  apply_setting(&DaemonSettings::memory);
  apply_setting(&DaemonSettings::etcd_program);
  apply_setting(&DaemonSettings::worker_options);
  apply_setting(&DaemonSettings::coordinator_options);
  worker_count = options.worker_count.value_or(worker_count);
}

void LocalLayout::apply_options(const LocalClusterOptions& options, const std::filesystem::path& directory) {
  apply_settings(options);
  std::vector<uint16_t> api_ports(options.api_port ? kControlReplicaCount : 0);
  std::iota(api_ports.begin(), api_ports.end(), options.api_port.value_or(0));
  std::vector<uint16_t> used_ports = api_ports;
  std::ranges::copy(ports, std::back_inserter(used_ports));
  const size_t port_count = 3 * kControlReplicaCount + worker_count;
  if (ports.size() < port_count) {
    std::ranges::copy(allocate_ports(port_count - ports.size(), directory, used_ports), std::back_inserter(ports));
  }
  std::ranges::copy(api_ports, ports.begin() + 2 * kControlReplicaCount);
  for (const uint16_t port : api_ports) {
    if (std::ranges::count(ports, port) > 1) {
      throw InvalidInput(fmt::format("--port: an etcd member or a worker of this cluster has the port {}", port));
    }
  }
}

DaemonSettings LocalLayout::get_effective_settings() const {
  DaemonSettings effective = settings;
  if (effective.threads.empty()) {
    effective.threads = std::to_string(std::max(1U, get_default_thread_count() / worker_count));
  }
  if (effective.memory.empty()) effective.memory = std::to_string(get_default_memory_bytes() / worker_count);
  return effective;
}

std::vector<std::optional<uint32_t>> LocalLayout::assign_numa_nodes(
    const std::map<uint32_t, std::vector<uint32_t>>& node_processors) const {
  const size_t node_count = node_processors.size();
  if (node_count < 2 || worker_count % node_count != 0) return {std::nullopt};
  const size_t node_thread_count = worker_count / node_count * std::stoul(get_effective_settings().threads);
  std::vector<std::optional<uint32_t>> nodes;
  for (const auto& [node, processors] : node_processors) {
    if (processors.size() < node_thread_count) return {std::nullopt};
    nodes.emplace_back(node);
  }
  return nodes;
}

}  // namespace paulimesh
