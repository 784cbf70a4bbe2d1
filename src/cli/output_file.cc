#include "cli/output_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <exception>
#include <system_error>
#include <tuple>
#include <utility>

#include "launcher/files.h"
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

int rename_with_flags(const std::filesystem::path& source, const std::filesystem::path& target, unsigned flags) {
  return renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags);
}

// NFS has no flags for renameat2, and a container may filter the call.
bool is_unsupported_call(int error) {
  return error == EINVAL || error == ENOSYS || error == EOPNOTSUPP || error == EPERM;
}

bool has_file_text(const std::filesystem::path& path, const std::string& text) {
  try {
    return std::filesystem::is_regular_file(path) && read_text_file(path) == text;
  } catch (const std::exception&) {
    return false;
  }
}

[[noreturn]] void throw_concurrent_write_error(const std::filesystem::path& path,
                                               const std::filesystem::path& kept_path) {
  throw std::system_error(std::make_error_code(std::errc::device_or_resource_busy),
                          "another program is writing " + path.string() + ", and one version is " + kept_path.string());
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

bool OutputFile::rename_to_absent_target(const std::filesystem::path& source) const {
  if (rename_with_flags(source, path_, RENAME_NOREPLACE) == 0) return true;
  if (is_unsupported_call(errno) && link(source.c_str(), path_.c_str()) == 0) {
    unlink(source.c_str());
    return true;
  }
  if (errno == EEXIST) return false;
  if (!is_unsupported_call(errno)) throw_write_error();
  // The file system has no hard links either.
  if (std::filesystem::exists(path_)) return false;
  if (rename(source.c_str(), path_.c_str()) != 0) throw_write_error();
  return true;
}

// The replaced file is compared once it has left the path, so no write can follow the comparison there.
bool OutputFile::exchange_with_target(const std::string& expected_text) {
  if (rename_with_flags(temporary_path_, path_, RENAME_EXCHANGE) != 0) {
    if (is_unsupported_call(errno)) return move_target_and_replace(expected_text);
    if (errno != ENOENT) throw_write_error();
    return false;
  }
  if (has_file_text(temporary_path_, expected_text)) {
    unlink(temporary_path_.c_str());
    return true;
  }
  struct stat own {};
  struct stat returned {};
  if (rename_with_flags(temporary_path_, path_, RENAME_EXCHANGE) == 0 && fstat(descriptor_, &own) == 0 &&
      lstat(temporary_path_.c_str(), &returned) == 0 && own.st_ino == returned.st_ino &&
      returned.st_size == lseek(descriptor_, 0, SEEK_CUR))
    return false;
  close(std::exchange(descriptor_, -1));  // The destructor must not remove the other program's file.
  throw_concurrent_write_error(path_, temporary_path_);
}

bool OutputFile::move_target_and_replace(const std::string& expected_text) const {
  const std::filesystem::path previous_path = temporary_path_.native() + "-previous";
  if (rename(path_.c_str(), previous_path.c_str()) != 0) {
    if (errno != ENOENT) throw_write_error();
    return false;
  }
  if (!has_file_text(previous_path, expected_text)) {
    if (!rename_to_absent_target(previous_path)) throw_concurrent_write_error(path_, previous_path);
    return false;
  }
  try {
    const bool is_replaced = rename_to_absent_target(temporary_path_);
    unlink(previous_path.c_str());
    return is_replaced;
  } catch (const std::system_error&) {
    std::ignore = rename_to_absent_target(previous_path);
    throw;
  }
}

bool OutputFile::replace_unchanged_target(const std::optional<std::string>& expected_text) {
  if (temporary_path_.empty()) return true;
  if (!(expected_text ? exchange_with_target(*expected_text) : rename_to_absent_target(temporary_path_))) return false;
  close(std::exchange(descriptor_, -1));
  return true;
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
