#pragma once

// A move to another file system copies a local cluster's directory and then deletes it, with the writes since the copy.
// Every copy reads the directory's sentinel file. From then on, the coordinators keep hard links to the files of etcd
// and the workers in the retention directory `DIRECTORY.retained-PORT`, so those outlast the deletion and any crash. A
// cluster that has not been copied has no such directory.

#include <chrono>
#include <filesystem>
#include <map>
#include <stop_token>
#include <string>
#include <vector>

#include "launcher/etcd_file_watcher.h"
#include "launcher/worker_file_links.h"
#include "net/file_descriptor.h"

namespace paulimesh {

// Creates the sentinel file if necessary, and marks it as unread. Call it before the coordinators start.
void reset_copy_sentinel(const std::filesystem::path& cluster_directory);

// Notices reads of the sentinel file by inotify, and by its access time, since either can be unavailable.
class CopyDetector {
 public:
  explicit CopyDetector(const std::filesystem::path& cluster_directory);

  // Returns whether the file has been read at any time. Waits for up to `timeout` for its next read.
  bool wait_for_read(const std::stop_token& stop_token, std::chrono::milliseconds timeout);

 private:
  std::filesystem::path sentinel_path_;
  FileDescriptor inotify_descriptor_;
  FileDescriptor stop_descriptor_;
  bool has_seen_read_ = false;
};

// Methods throw std::system_error.
class RetentionDirectory {
 public:
  // `etcd_url` is that of the first member. Its port tells the cluster from another one that has had its path.
  RetentionDirectory(std::filesystem::path cluster_directory, const std::string& etcd_url);

  [[nodiscard]] bool is_present() const;
  // Creates the directory if necessary. `watchers` are those of the etcd members, by name.
  void update_links(const std::map<std::string, EtcdFileWatcher*>& watchers);

  // Creates the directory if necessary, and marks its cluster directory as deleted.
  void record_deletion() const;
  // Returns whether the directory is present, and the cluster directory of its files has been deleted.
  [[nodiscard]] bool is_original_deleted() const;
  // Removes the directory if its files are in `cluster_directory`, or in another one that has lost its path to that.
  void remove_redundant_links(const std::filesystem::path& cluster_directory) const;

  // Brings the stopped cluster in `copy_directory`, whose etcd members are `names`, up to date. A copy with a job that
  // the later writes have deleted or replaced is a restored backup, and stays as it is. Returns false, and changes
  // nothing, if the later writes also have a job, result, token or revocation that such a copy lacks.
  [[nodiscard]] bool import_later_writes(const std::filesystem::path& copy_directory,
                                         const std::vector<std::string>& names) const;

  // Call it before a start in `copy_directory`, after the import. Only a copy that has the original's path replaces the
  // original, and removes the retention directory, as does one that contains it. Any other may be a backup, beside a
  // copy that needs the writes too.
  void release_imported_links(const std::filesystem::path& copy_directory) const;

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  void remove_directory() const;

  std::filesystem::path cluster_directory_;
  std::filesystem::path path_;
  WorkerFileLinks worker_links_;
};

}  // namespace paulimesh
