#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "protocol/backup_protocol.h"
#include "storage/file_system.h"
#include "storage/record_file.h"

namespace paulimesh {

// A backup as backup_directory.cc describes, locked against other processes. Methods throw InvalidFile for damaged
// contents, InvalidInput for another version of the format, and std::system_error.
class BackupDirectory {
 public:
  // Creates `path` if necessary.
  explicit BackupDirectory(const std::filesystem::path& path);

  // Returns nothing if no backup has been completed.
  std::optional<BackupHeader> read_header();
  // Visits the jobs in the order of their submission.
  void read_jobs(const std::function<void(const BackupJob& job)>& visit_job);
  // Passes on only verified records.
  void read_file(const FileReference& reference, RecordRange range, const RecordSink& sink);
  void verify_file(const FileReference& reference);

  // Deletes what failed backups have downloaded for other jobs than `updated_job_ids`, which may fill the disk.
  void remove_abandoned_files(const std::string& store_id, const std::set<std::string>& updated_job_ids);
  // The previous backup stays complete until commit_catalog.
  void begin_catalog(const BackupHeader& header);
  // The file gets its name only when it is committed.
  std::unique_ptr<RecordFileWriter> create_file(const std::string& name);
  // The job's files must have been committed.
  void add_job(const BackupJob& job);
  // Replaces the previous backup, and then deletes the cluster's files that no added job has.
  void commit_catalog();

 private:
  // Calls `visit_line` until it returns false. Returns false if there is no catalog.
  bool read_catalog(const std::function<bool(const nlohmann::json& line)>& visit_line);
  void append_catalog_line(const nlohmann::json& line);

  std::unique_ptr<FileSystem> file_system_;
  std::unique_ptr<RecordFileWriter> catalog_;
  std::string store_id_;
  std::set<std::string> added_file_names_;
  // Of the last file that was read, so that each slice does not scan all record headers.
  FileReference indexed_file_;
  RecordIndex index_;
};

}  // namespace paulimesh
