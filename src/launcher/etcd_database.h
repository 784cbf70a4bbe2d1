#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace paulimesh {

// Checks the pages of a stopped member's database, and the checksum of every revision of every record. Returns a
// description of the first damage. etcd itself would serve a damaged record, and copy it to the members that join.
std::optional<std::string> find_database_damage(const std::filesystem::path& data_directory);

// Returns the value that `key` got in `revision`, if a stopped member's database has an intact copy.
std::optional<std::string> find_stored_value(const std::filesystem::path& data_directory, const std::string& key,
                                             uint64_t revision);

}  // namespace paulimesh
