#pragma once

#include <mutex>
#include <string>
#include <string_view>

#include "protocol/file_reference.h"
#include "storage/file_system.h"
#include "storage/record.h"

namespace paulimesh {

// Writes the format of docs/formats.md to a temporary file, which the destructor passes to `remove_file` unless it was
// committed.
// Methods throw std::system_error.
class RecordFileWriter {
 public:
  RecordFileWriter(FileSystem& file_system, std::string name, std::string temporary_name,
                   std::function<void(const std::string& name)> remove_file);
  ~RecordFileWriter();
  RecordFileWriter(const RecordFileWriter&) = delete;
  RecordFileWriter& operator=(const RecordFileWriter&) = delete;

  // Thread-safe.
  void append_record(std::string_view record);
  // Identifies the file that commit_file would make now.
  [[nodiscard]] FileReference get_reference() const;
  // Makes the file durable under its name, and returns the status that it must keep.
  FileStatus commit_file();

 private:
  FileSystem& file_system_;
  std::string name_;
  std::string temporary_name_;
  std::function<void(const std::string& name)> remove_file_;
  std::unique_ptr<File> file_;
  std::mutex mutex_;
  uint64_t size_ = 0;
  uint64_t checksum_ = 0;
};

// Returns the reference that the size and the trailer of `file` state. Throws InvalidFile.
FileReference read_file_reference(File& file, const std::string& name);

// Passes on only verified records. Throws InvalidFile.
void read_record_file(File& file, const FileReference& reference, RecordRange range, const RecordSink& sink);

}  // namespace paulimesh
