#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "http/http_client.h"

namespace paulimesh {

// Returns whether an etcd runs on the log in `data_directory`, which tells its own file from a copy. Returns no value
// if the file system cannot tell.
std::optional<bool> is_etcd_log_locked(const std::filesystem::path& data_directory);

// etcd acknowledges writes into files that have been deleted or moved. A majority has synced a committed write, so if
// the files of a majority are at their paths afterwards, one of its copies is.
class EtcdLinkCheck {
 public:
  explicit EtcdLinkCheck(const ClusterConfig& config);

  // Throws EtcdError if too many members' files are not at their paths. A supervisor that does not respond counts as
  // one whose files are, since etcd must stay available without it. One thread calls it.
  void check_majority();
  // Thread-safe.
  void shut_down();

 private:
  using Clock = std::chrono::steady_clock;

  struct Member {
    std::filesystem::path directory{};         // Of a local cluster.
    std::shared_ptr<HttpClient> supervisor{};  // Of any other.
    Clock::time_point next_request_time{};
  };

  // Returns no value if it is unknown.
  static std::optional<bool> are_files_linked(Member& member);

  std::vector<std::shared_ptr<HttpClient>> supervisors_;
  std::vector<Member> members_;  // In the order in which they are asked.
};

}  // namespace paulimesh
