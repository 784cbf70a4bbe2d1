#pragma once

#include <filesystem>
#include <string>

#include <nlohmann/json.hpp>

namespace paulimesh {

std::string get_host_name();

// The host on which the local cluster in `directory` has been started, until it is stopped.
void record_cluster_host(const std::filesystem::path& directory);
void clear_cluster_host(const std::filesystem::path& directory);

// Throws InvalidInput if the local cluster in `directory`, whose cluster.json is `document`, runs on another host that
// shares the directory, where its process ids mean nothing to this host.
void check_cluster_host(const nlohmann::ordered_json& document, const std::filesystem::path& directory);

}  // namespace paulimesh
