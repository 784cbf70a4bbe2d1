#pragma once

#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/file_reference.h"
#include "storage/file_system.h"
#include "storage/record.h"

namespace paulimesh {

// The offset of a record or of the trailer, and the file checksum of the records before it.
struct RecordBoundary {
  uint64_t offset = 0;
  uint64_t checksum = 0;
};

// Divides a file into segments of about 16 MiB whose record headers can be verified separately. It omits the boundaries
// at both ends.
using RecordIndex = std::vector<RecordBoundary>;

// Writes the format of record_file.cc to a temporary file, which the destructor passes to `remove_file` unless it was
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
  [[nodiscard]] const RecordIndex& get_index() const { return index_; }
  // Makes the file durable under its name, and returns the status that it must keep. Calls `report_progress`, if it is
  // set, whenever the disk has written a part.
  FileStatus commit_file(const std::function<void()>& report_progress = nullptr);

 private:
  FileSystem& file_system_;
  std::string name_;
  std::string temporary_name_;
  std::function<void(const std::string& name)> remove_file_;
  std::unique_ptr<File> file_;
  std::mutex mutex_;
  uint64_t size_ = 0;
  uint64_t checksum_ = 0;
  RecordIndex index_;
};

// Returns the reference that the size and the trailer of `file` state. Throws InvalidFile.
FileReference read_file_reference(File& file, const std::string& name);

// These throw InvalidFile unless `file` matches `reference`. The first reads all record headers.
RecordIndex build_record_index(File& file, const FileReference& reference);
// Passes on only verified records.
void read_record_file(File& file, const FileReference& reference, const RecordIndex& index, RecordRange range,
                      const RecordSink& sink);

}  // namespace paulimesh
