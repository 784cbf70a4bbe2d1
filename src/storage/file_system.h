#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace paulimesh {

struct FileStatus {
  uint64_t size = 0;
  int64_t modification_time = 0;
  bool operator==(const FileStatus&) const = default;
};

// A disk counts as hung if an operation waits this long while no data is written.
inline constexpr std::chrono::seconds kDiskStallTimeout{12};

class File {
 public:
  virtual ~File() = default;
  // The bytes may be invisible to readers, and an error unreported, until sync_contents.
  virtual void append_bytes(std::string_view bytes) = 0;
  // Returns fewer than `size` bytes only at the end of the file.
  virtual std::string read_bytes(uint64_t offset, size_t size) = 0;
  // Writes the next slice of the appended bytes to the disk, without making it durable. Returns false instead if at
  // most one slice is left. Repeated calls before sync_contents show the progress of a slow disk.
  virtual bool write_back_slice() { return false; }
  virtual void sync_contents() = 0;
  virtual FileStatus get_status() = 0;
};

// One flat directory. Contents survive a power loss after sync_contents, and names after sync_directory.
// Thread-safe. All methods, and those of File, throw std::system_error.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual std::unique_ptr<File> create_file(const std::string& name) = 0;
  // Returns null if the file does not exist.
  virtual std::unique_ptr<File> open_file(const std::string& name) = 0;
  virtual void rename_file(const std::string& old_name, const std::string& new_name) = 0;
  // The file need not exist.
  virtual void remove_file(const std::string& name) = 0;
  virtual void sync_directory() = 0;
  // Makes the contents and names of files durable that another program may have written. They need not exist.
  virtual void sync_files(const std::vector<std::string>& names) = 0;
  virtual std::map<std::string, FileStatus> list_files() = 0;
  // Returns 0 after an error.
  virtual uint64_t get_free_bytes() = 0;
  // Counts the files that a mount has hidden and that are not yet copied to it. Never waits for the disk or throws.
  [[nodiscard]] virtual uint64_t count_hidden_files() const { return 0; }
};

// Creates `directory` if necessary, and locks it against other processes.
std::unique_ptr<FileSystem> open_posix_file_system(const std::filesystem::path& directory);

}  // namespace paulimesh
