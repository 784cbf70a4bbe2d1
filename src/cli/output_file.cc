#include "cli/output_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>
#include <utility>

#include "protocol/random_id.h"

namespace paulimesh {

OutputFile::OutputFile(const std::filesystem::path& path) : path_(path) {
  const std::filesystem::file_status status = std::filesystem::status(path);
  if (std::filesystem::exists(status)) {
    if (access(path.c_str(), W_OK) != 0) throw_write_error();
    if (!std::filesystem::is_regular_file(status)) {
      descriptor_ = open(path.c_str(), O_WRONLY | O_CLOEXEC);
      if (descriptor_ < 0) throw_write_error();
      return;
    }
  }
  // A symbolic link stays, and its target is replaced.
  path_ = std::filesystem::weakly_canonical(std::filesystem::absolute(path));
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

void OutputFile::commit_contents() {
  if (temporary_path_.empty()) return;
  open_file();
  if (fsync(descriptor_) != 0 || rename(temporary_path_.c_str(), path_.c_str()) != 0) throw_write_error();
  close(std::exchange(descriptor_, -1));
  // A directory that the user may write but not read cannot be synced.
  if (const int directory = open(path_.parent_path().c_str(), O_RDONLY | O_CLOEXEC); directory >= 0) {
    fsync(directory);
    close(directory);
  }
}

}  // namespace paulimesh
