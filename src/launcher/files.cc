#include "launcher/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <system_error>

#include <fmt/format.h>

#include "storage/locked_directory.h"

namespace paulimesh {
namespace {

[[noreturn]] void throw_file_error(std::string_view operation, const std::filesystem::path& path) {
  throw std::system_error(errno, std::generic_category(), fmt::format("cannot {} {}", operation, path.string()));
}

int open_file(const std::filesystem::path& path, int flags) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor < 0) throw_file_error("open", path);
  return descriptor;
}

void write_and_sync(const std::filesystem::path& path, int flags, std::string_view contents) {
  const int descriptor = open_file(path, flags);
  while (!contents.empty()) {
    const ssize_t byte_count = write(descriptor, contents.data(), contents.size());
    if (byte_count < 0) break;
    contents.remove_prefix(byte_count);
  }
  const bool is_durable = contents.empty() && fsync(descriptor) == 0;
  close(descriptor);
  if (!is_durable) throw_file_error("write", path);
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw_file_error("read", path);
  return {std::istreambuf_iterator<char>(file), {}};
}

void write_private_file(const std::filesystem::path& path, std::string_view contents) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  create_synced_directory(directory);
  std::filesystem::remove(temporary_path);
  write_and_sync(temporary_path, O_WRONLY | O_CREAT | O_EXCL, contents);
  std::filesystem::rename(temporary_path, path);
  sync_path(directory);
}

void overwrite_file(const std::filesystem::path& path, std::string_view contents) {
  write_and_sync(path, O_WRONLY, contents);
}

FileLock::FileLock(const std::filesystem::path& path) : descriptor_(open_file(path, O_RDWR | O_CREAT)) {}

FileLock::~FileLock() { close(descriptor_); }

void FileLock::acquire_lock() const {
  if (flock(descriptor_, LOCK_EX) != 0) throw std::system_error(errno, std::generic_category(), "flock failed");
}

bool FileLock::try_acquire_lock() const { return flock(descriptor_, LOCK_EX | LOCK_NB) == 0; }

}  // namespace paulimesh
