#pragma once

#include <filesystem>

namespace paulimesh {

// Both follow symbolic links, and throw std::system_error unless every byte has been copied. Neither syncs.
void copy_whole_file(const std::filesystem::path& source_path, const std::filesystem::path& destination_path);
void copy_whole_directory(const std::filesystem::path& source_path, const std::filesystem::path& destination_path);

}  // namespace paulimesh
