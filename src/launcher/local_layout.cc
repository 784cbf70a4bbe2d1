#include "launcher/local_layout.h"

#include "job/system_resources.h"
#include "launcher/port_allocator.h"

namespace paulimesh {

void LocalLayout::apply_options(const LocalClusterOptions& options, const std::filesystem::path& directory) {
  const auto apply_setting = [&](auto member) {
    if (!(options.settings.*member).empty()) settings.*member = options.settings.*member;
  };
  apply_setting(&DaemonSettings::threads);
  apply_setting(&DaemonSettings::memory);
  apply_setting(&DaemonSettings::etcd_program);
  apply_setting(&DaemonSettings::worker_options);
  apply_setting(&DaemonSettings::coordinator_options);
  worker_count = options.worker_count.value_or(worker_count);

  const size_t port_count = 3 * kControlReplicaCount + worker_count;
  if (ports.size() < port_count) {
    std::ranges::copy(allocate_ports(port_count - ports.size(), directory), std::back_inserter(ports));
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

}  // namespace paulimesh
