#include "job/numa_nodes.h"

#include <sched.h>

#include <cstdio>
#include <system_error>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "circuit/model/job.h"

namespace paulimesh {

std::map<uint32_t, std::vector<uint32_t>> list_numa_processors(const std::filesystem::path& root) {
  std::map<uint32_t, std::vector<uint32_t>> processors;
  cpu_set_t affinity;
  if (sched_getaffinity(0, sizeof(affinity), &affinity) != 0) return processors;
  std::error_code missing_directory;
  for (const auto& entry : std::filesystem::directory_iterator(root / "sys/devices/system/node", missing_directory)) {
    uint32_t node = 0;
    if (std::sscanf(entry.path().filename().c_str(), "node%u", &node) != 1) continue;
    for (uint32_t processor = 0; processor < CPU_SETSIZE; ++processor) {
      if (CPU_ISSET(processor, &affinity) && std::filesystem::exists(entry.path() / fmt::format("cpu{}", processor))) {
        processors[node].push_back(processor);
      }
    }
  }
  return processors;
}

void bind_to_numa_node(uint32_t node, const std::filesystem::path& root) {
  const std::map<uint32_t, std::vector<uint32_t>> processors = list_numa_processors(root);
  if (!processors.contains(node)) {
    std::vector<uint32_t> nodes;
    nodes.reserve(processors.size());
    for (const auto& entry : processors) nodes.push_back(entry.first);
    throw InvalidInput(fmt::format("--numa-node: expected one of [{}], got {}", fmt::join(nodes, ", "), node));
  }
  cpu_set_t affinity;
  CPU_ZERO(&affinity);
  for (const uint32_t processor : processors.at(node)) CPU_SET(processor, &affinity);
  if (sched_setaffinity(0, sizeof(affinity), &affinity) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_setaffinity failed");
  }
}

}  // namespace paulimesh
