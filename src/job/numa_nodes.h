#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <vector>

namespace paulimesh {

// Returns, by NUMA node, the processors that the calling thread may use. A node without one is omitted. `root` is the
// directory that contains sys/.
std::map<uint32_t, std::vector<uint32_t>> list_numa_processors(const std::filesystem::path& root = "/");

// Restricts the calling thread, and those that it starts, to the processors of `node`. Linux then takes their memory
// from that node for as long as it has some. Throws InvalidInput.
void bind_to_numa_node(uint32_t node, const std::filesystem::path& root = "/");

}  // namespace paulimesh
