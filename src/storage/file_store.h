#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "storage/record_file.h"

namespace paulimesh {

struct StoreHealth {
  std::string disk_failure;            // The error of the last probe or listing, unless it succeeded.
  uint64_t unverified_file_count = 0;  // In the inventory, but possibly damaged.
  uint64_t unreadable_file_count = 0;  // Including those that a mount hides.
};

// A worker's immutable files. A file is in the inventory from when it is durable until it is removed or proves
// invalid. Thread-safe.
class FileStore {
 public:
  using InventoryObserver = std::function<void(const std::string& name, bool is_present)>;

  // Removes the incomplete files of an earlier process, and creates the disk identity if there is none.
  explicit FileStore(FileSystem& file_system);

  // Must precede concurrent use. `observer` is called under a lock, in the order of the changes.
  void set_inventory_observer(InventoryObserver observer) { observer_ = std::move(observer); }
  [[nodiscard]] const std::string& get_disk_id() const { return disk_id_; }
  [[nodiscard]] std::vector<std::string> list_file_names() const;
  [[nodiscard]] bool has_file(const std::string& name) const;
  // Passes the file's present state to the observer again.
  void report_file(const std::string& name) const;
  // The observer has received every change that it reflects. Never waits for the disk.
  [[nodiscard]] StoreHealth get_health() const;
  [[nodiscard]] uint64_t get_free_bytes() const { return file_system_.get_free_bytes(); }

  // Throws std::invalid_argument unless `name` has at most 200 characters of [A-Za-z0-9._-] and starts with a letter
  // or digit.
  std::unique_ptr<RecordFileWriter> create_file(const std::string& name);
  // For `report_progress`, see RecordFileWriter.
  FileReference commit_file(RecordFileWriter& writer, const std::function<void()>& report_progress = nullptr);
  // Throws InvalidFile, after dropping the file from the inventory so that it is copied again.
  void read_records(const FileReference& reference, RecordRange range, const RecordSink& sink);
  // If the disk rejects the deletion, scrub_files repeats it.
  void remove_file(const std::string& name);

  // Writes, syncs and reads a small file. A full disk passes. For one thread.
  void probe_disk();

  // Drops the files that have disappeared, adds those that have appeared, and verifies those that an earlier process
  // wrote, that were modified, that are on a disk which has had an error since, or that were last verified a day ago.
  // For one thread.
  void scrub_files(const std::atomic<bool>& cancelled);

 private:
  struct Entry {
    std::chrono::steady_clock::time_point verification_due{};
    std::optional<FileStatus> status{};  // At the commit, or as scrub_files last saw it.
    FileReference indexed_file{};        // The contents that `index` describes, without the name.
    RecordIndex index{};
    bool is_synced = false;  // By this process, since the last change of `status`.
  };

  [[nodiscard]] bool is_readable(const std::string& name) const;  // Needs the lock, as does the next one.
  void mark_all_files_unverified();
  void set_disk_failure(std::string& failure, std::string message);
  void remove_entry(const std::string& name);
  void delete_from_disk(const std::string& name);
  // Adds the files that this and the previous listing have unchanged, such as those of a later mount. Needs the lock.
  void add_unknown_files(const std::map<std::string, FileStatus>& listing);
  // Syncs the entries that need it, and the unknown files, so that the next listing adds only durable ones. Returns
  // whether they may count as copies.
  bool sync_found_files();
  // Returns the files to verify, with the unverified ones first.
  std::vector<std::string> list_suspect_files();
  // An unreadable file stays on the disk, since it may be the last copy, but counts as absent until a scrub succeeds.
  // `error_message` is empty for a readable file.
  void set_readability(const std::string& name, std::string_view error_message);
  // Reads the open file with its index, which it builds if necessary.
  void read_indexed_file(File& file, FileReference reference, RecordRange range, const RecordSink& sink);
  // Calls `read_file` with the open file, and removes the file if that proves it invalid.
  void open_checked_file(const std::string& name, const std::function<void(File&)>& read_file);

  FileSystem& file_system_;
  std::string disk_id_;
  InventoryObserver observer_;
  std::atomic<uint64_t> temporary_file_count_ = 0;
  mutable std::mutex mutex_;
  std::map<std::string, Entry> inventory_;
  std::set<std::string> unverified_names_;  // These two are disjoint subsets of the keys of `inventory_`.
  std::set<std::string> unreadable_names_;
  std::set<std::string> undeleted_names_;
  std::map<std::string, FileStatus> unknown_files_;  // In the last listing, but not in the inventory.
  // A listing may have copied this many hidden files, which then still have to enter the inventory.
  uint64_t hidden_file_count_ = 0;
  std::string probe_failure_;
  std::string listing_failure_;
};

}  // namespace paulimesh
