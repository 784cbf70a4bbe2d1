#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace paulimesh {

// Checks the pages of a stopped member's database, and the checksum of every revision of every record. Returns a
// description of the first damage. etcd itself would serve a damaged record, and copy it to the members that join.
std::optional<std::string> find_database_damage(const std::filesystem::path& data_directory);

}  // namespace paulimesh
