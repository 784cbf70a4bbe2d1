#pragma once

#include <filesystem>
#include <string_view>

namespace paulimesh {

// A file that the user named. Its previous contents stay until commit_contents replaces them atomically and durably.
// A device, a pipe or an open descriptor, such as /dev/stdout, is written directly.
// Methods throw std::system_error.
class OutputFile {
 public:
  explicit OutputFile(const std::filesystem::path& path);
  ~OutputFile();
  OutputFile(const OutputFile&) = delete;
  OutputFile& operator=(const OutputFile&) = delete;

  void append_text(std::string_view text);
  // Does the slow part of commit_contents in advance.
  void sync_contents();
  void commit_contents();
  // The steps of commit_contents that follow sync_contents.
  void replace_target();
  void sync_directory() const;

 private:
  [[noreturn]] void throw_write_error() const;
  void open_file();

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;  // Empty if the file is written directly.
  int descriptor_ = -1;
};

}  // namespace paulimesh
