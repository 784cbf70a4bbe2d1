#pragma once

#include <filesystem>
#include <optional>
#include <string>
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
  // In place of replace_target. Returns false, and keeps the target, unless the file that it would replace has
  // `expected_text`, or without one does not exist. It may then be called again.
  [[nodiscard]] bool replace_unchanged_target(const std::optional<std::string>& expected_text);
  void sync_directory() const;

 private:
  [[noreturn]] void throw_write_error() const;
  void open_file();
  [[nodiscard]] bool rename_to_absent_target(const std::filesystem::path& source) const;
  [[nodiscard]] bool exchange_with_target(const std::string& expected_text);
  [[nodiscard]] bool move_target_and_replace(const std::string& expected_text) const;

  std::filesystem::path path_;
  std::filesystem::path temporary_path_;  // Empty if the file is written directly.
  int descriptor_ = -1;
};

}  // namespace paulimesh
