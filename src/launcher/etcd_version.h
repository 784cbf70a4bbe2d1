#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace paulimesh {

// Runs `program --version` with its output in `output_path`, and returns the options whose names depend on the version.
// Throws std::runtime_error, with the remedy, if the program is missing, too old or untested.
std::vector<std::string> query_etcd_options(const std::string& program, const std::filesystem::path& output_path);

}  // namespace paulimesh
