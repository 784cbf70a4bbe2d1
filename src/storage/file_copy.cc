#include "storage/file_copy.h"

#include <cerrno>
#include <system_error>

#include <fmt/format.h>

namespace paulimesh {

// The copy_file of libstdc++ 12 reports success after a short write, as on a full disk.
void copy_whole_file(const std::filesystem::path& source_path, const std::filesystem::path& destination_path) {
  const uintmax_t expected_size = std::filesystem::file_size(source_path);
  std::filesystem::copy_file(source_path, destination_path, std::filesystem::copy_options::overwrite_existing);
  if (const uintmax_t size = std::filesystem::file_size(destination_path); size < expected_size) {
    throw std::system_error(ENOSPC, std::generic_category(),
                            fmt::format("copy to {}: {} of {} bytes", destination_path.string(), size, expected_size));
  }
}

void copy_whole_directory(const std::filesystem::path& source_path, const std::filesystem::path& destination_path) {
  std::filesystem::create_directory(destination_path, source_path);
  for (const auto& entry : std::filesystem::directory_iterator(source_path)) {
    const std::filesystem::path path = destination_path / entry.path().filename();
    entry.is_directory() ? copy_whole_directory(entry, path) : copy_whole_file(entry, path);
  }
}

}  // namespace paulimesh
