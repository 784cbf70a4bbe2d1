#include "cli/output_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "protocol/random_id.h"

namespace paulimesh {
namespace {

// Returns whether `path` is a link such as /proc/self/fd/1, which stands for an open file instead of a path.
bool is_descriptor_link(const std::filesystem::path& path) {
  struct statfs file_system {};
  return path.parent_path().filename() == "fd" && statfs(path.parent_path().c_str(), &file_system) == 0 &&
         file_system.f_type == PROC_SUPER_MAGIC;
}

// Follows symbolic links, dangling ones too, up to a descriptor's link. `path` must not be part of a cycle.
std::filesystem::path resolve_output_path(std::filesystem::path path) {
  while (true) {
    path = std::filesystem::weakly_canonical(std::filesystem::absolute(path).parent_path()) / path.filename();
    if (is_descriptor_link(path) || !std::filesystem::is_symlink(path)) return path;
    path = path.parent_path() / std::filesystem::read_symlink(path);
  }
}

// A duplicate shares the offset with the process's other output.
int open_descriptor_link(const std::filesystem::path& path) {
  if (path.parent_path() != std::filesystem::canonical("/proc/self/fd")) {
    return open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
  }
  return fcntl(std::stoi(path.filename()), F_DUPFD_CLOEXEC, 0);
}

}  // namespace

OutputFile::OutputFile(const std::filesystem::path& path) {
  const std::filesystem::file_status status = std::filesystem::status(path);  // Throws for a cycle of links.
  // A symbolic link stays, and its target is replaced.
  path_ = resolve_output_path(path);
  if (std::filesystem::exists(status)) {
    if (is_descriptor_link(path_) || !std::filesystem::is_regular_file(status)) {
      descriptor_ = is_descriptor_link(path_) ? open_descriptor_link(path_) : open(path.c_str(), O_WRONLY | O_CLOEXEC);
      if (descriptor_ < 0) throw_write_error();
      return;
    }
    if (access(path.c_str(), W_OK) != 0) throw_write_error();
  }
  temporary_path_ = path_.parent_path() / (".paulimesh-" + generate_random_id(8));
  // An invalid path is reported now, but no file is left if the process is interrupted before its first output.
  open_file();
  close(std::exchange(descriptor_, -1));
  unlink(temporary_path_.c_str());
}

OutputFile::~OutputFile() {
  if (descriptor_ < 0) return;
  close(descriptor_);
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

void OutputFile::throw_write_error() const {
  const int error = errno;
  throw std::system_error(error, std::generic_category(), "cannot write " + path_.string());
}

void OutputFile::open_file() {
  if (descriptor_ >= 0) return;
  descriptor_ = open(temporary_path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666);
  if (descriptor_ < 0) throw_write_error();
  if (struct stat previous{}; stat(path_.c_str(), &previous) == 0) fchmod(descriptor_, previous.st_mode & ACCESSPERMS);
}

void OutputFile::append_text(std::string_view text) {
  open_file();
  while (!text.empty()) {
    const ssize_t byte_count = write(descriptor_, text.data(), text.size());
    if (byte_count < 0) throw_write_error();
    text.remove_prefix(byte_count);
  }
}

void OutputFile::sync_contents() {
  if (temporary_path_.empty()) return;
  open_file();
  if (fsync(descriptor_) != 0) throw_write_error();
}

void OutputFile::commit_contents() {
  sync_contents();
  replace_target();
  sync_directory();
}

void OutputFile::replace_target() {
  if (temporary_path_.empty()) return;
  if (rename(temporary_path_.c_str(), path_.c_str()) != 0) throw_write_error();
  close(std::exchange(descriptor_, -1));
}

void OutputFile::sync_directory() const {
  if (temporary_path_.empty()) return;
  // A directory that the user may write but not read cannot be synced.
  if (const int directory = open(path_.parent_path().c_str(), O_RDONLY | O_CLOEXEC); directory >= 0) {
    fsync(directory);
    close(directory);
  }
}

}  // namespace paulimesh
