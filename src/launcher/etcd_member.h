#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "http/http_client.h"
#include "launcher/etcd_start_policy.h"
#include "launcher/managed_process.h"

namespace paulimesh {

struct EtcdMemberAddress {
  std::string name;
  std::string host;
  uint16_t client_port = 0;
  uint16_t peer_port = 0;

  [[nodiscard]] std::string get_client_url() const { return format_url(host, client_port); }
  [[nodiscard]] std::string get_peer_url() const { return format_url(host, peer_port); }
};

// Starts one etcd member so that an empty or outdated disk never decides an election. An outdated disk looks like a
// current one, so whenever the other members have a quorum, the member is removed, erased, added as a learner, and
// promoted once it has caught up; prepare_snapshot_source precedes that. Otherwise choose_etcd_start_action applies.
class EtcdMember {
 public:
  EtcdMember(std::vector<EtcdMemberAddress> members, size_t member_index, TlsFiles tls);

  [[nodiscard]] ManagedProcess make_process(const DaemonContext& context) const;

  // Takes the next step, and returns whether the process runs as a voting member.
  bool reconcile_process(ManagedProcess& process, const std::function<EtcdStatuses()>& collect_statuses);

  // Thread-safe.
  [[nodiscard]] EtcdMemberStatus read_status(const ManagedProcess& process) const;

  // Returns whether the other members count this one, which they do not after a coordinator has found it damaged.
  bool is_listed();

  // Starts the member from its disk as the only one, which recovers from the permanent loss of a majority.
  void force_new_cluster(ManagedProcess& process);

 private:
  void add_version_options(ManagedProcess& process);
  std::optional<nlohmann::json> call_peers(const std::string& path, const nlohmann::json& request);
  bool has_peer_quorum();
  bool remove_previous_members();
  void join_as_learner(ManagedProcess& process);
  bool promote_learner();
  void check_disk(const ManagedProcess& process);
  void start_without_quorum(ManagedProcess& process, const EtcdStatuses& statuses);
  [[nodiscard]] std::string get_peer_url() const { return members_[member_index_].get_peer_url(); }

  std::vector<EtcdMemberAddress> members_;
  size_t member_index_;
  TlsFiles tls_;
  std::vector<std::string> peer_urls_;       // The client URLs of the other members.
  std::unique_ptr<HttpClient> peer_client_;  // Null for the only member.
  std::optional<std::chrono::steady_clock::time_point> wait_start_time_;
  bool has_version_options_ = false;
  bool has_checked_disk_ = false;  // Since the process last ran.
  uint32_t disk_start_count_ = 0;  // Starts from the disk since the process last ran for long.
  std::atomic<bool> is_damaged_ = false;
};

}  // namespace paulimesh
