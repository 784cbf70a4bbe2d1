#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace paulimesh {

// Returns free loopback ports, if possible outside the ephemeral range. They stay reserved against other clusters of
// this user while `cluster_directory` exists, so that a stopped process finds its port free when it restarts.
std::vector<uint16_t> allocate_ports(size_t port_count, const std::filesystem::path& cluster_directory,
                                     const std::vector<uint16_t>& excluded_ports);

// Returns whether a server could not listen on `host` and `port` since another socket has them.
bool is_address_in_use(const std::string& host, uint16_t port);

}  // namespace paulimesh
