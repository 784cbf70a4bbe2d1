#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "storage/locked_directory.h"

namespace paulimesh {

std::string read_text_file(const std::filesystem::path& path);

// Replaces the file atomically and durably, with mode 0600. Creates missing parent directories.
void write_private_file(const std::filesystem::path& path, std::string_view contents);

// Writes and syncs `contents` at the start of an existing file, which keeps its inode.
void overwrite_file(const std::filesystem::path& path, std::string_view contents);

// An exclusive advisory lock that child processes do not inherit.
class FileLock {
 public:
  explicit FileLock(const std::filesystem::path& path);
  ~FileLock();
  FileLock(const FileLock&) = delete;
  FileLock& operator=(const FileLock&) = delete;

  void acquire_lock() const;
  [[nodiscard]] bool try_acquire_lock() const;

 private:
  int descriptor_;
};

}  // namespace paulimesh
