#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <set>

namespace paulimesh {

// Keeps hard links to the files that the workers of a local cluster write; see retained_etcd_files.h.
class WorkerFileLinks {
 public:
  // Links each file `worker-*/files/NAME` of `cluster_directory` at the same path in `link_directory`, since the copy
  // that imports the links may be of any age. Removes the links of deleted files after a delay. Does nothing if the
  // scans would otherwise take over 5% of the time. Adds the directories that need a sync to `changed_directories`.
  // Throws std::system_error.
  void update_links(const std::filesystem::path& cluster_directory, const std::filesystem::path& link_directory,
                    std::set<std::filesystem::path>& changed_directories);

 private:
  using Clock = std::chrono::steady_clock;

  void remove_expired_links(const std::filesystem::path& link_directory);

  Clock::time_point next_scan_time_;
  std::map<std::filesystem::path, Clock::time_point> deletion_times_;  // By the path of the link.
};

}  // namespace paulimesh
