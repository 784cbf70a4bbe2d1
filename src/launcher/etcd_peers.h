#pragma once

#include <atomic>
#include <chrono>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "launcher/etcd_connection.h"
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

// The members of one cluster that have answered a linearizable read; at least one.
struct EtcdQuorum {
  std::vector<std::string> client_urls;
  std::vector<EtcdConnection*> connections;
  std::vector<QuorumState> states;

  [[nodiscard]] uint64_t get_cluster_id() const { return states.front().cluster_id; }
  [[nodiscard]] EtcdConnection& get_connection() const { return *connections.front(); }
};

struct MemberHealth {
  std::optional<uint64_t> cluster_id{};  // Set while the member votes.
  std::string stop_reason{};             // If not empty, the process must not go on.
  // Members that are not configured and do not respond. Empty unless all configured ones vote.
  std::vector<uint64_t> surplus_ids{};
};

// The requests of one member's supervisor to that member and to the other configured ones. Thread-safe.
class EtcdPeers {
 public:
  static constexpr std::chrono::milliseconds kShortTimeout{1000};

  EtcdPeers(const std::vector<EtcdMemberAddress>& members, size_t member_index, const TlsFiles& tls);

  // Asks the other members. If they belong to several clusters, it returns the one that was forced last.
  std::optional<EtcdQuorum> find_quorum(std::chrono::milliseconds timeout);

  // Checks the running member, which does not vote yet as far as the caller knows, and promotes it if it is a learner
  // with the voters' records. With `is_overdue` it also checks that a member which does not respond is still listed.
  MemberHealth confirm_vote(bool is_overdue);

  // Checks that the running voter of `cluster_id` has not been superseded by a forced start on another machine, and
  // that its history has not diverged from the quorum's.
  MemberHealth check_voter(uint64_t cluster_id);

  // Returns whether the removal was committed.
  bool remove_member(uint64_t member_id);

  // Returns no value unless the member serves clients.
  std::optional<nlohmann::json> read_own_status();

  void shut_down();

 private:
  bool complete_membership(uint64_t member_id);
  bool has_diverged_from(const EtcdQuorum& quorum);
  std::vector<uint64_t> list_surplus_members();

  std::string peer_url_;
  std::vector<std::string> configured_peer_urls_;
  TlsFiles tls_;
  EtcdConnection own_connection_;
  std::vector<std::string> client_urls_;  // Of the other members.
  std::deque<EtcdConnection> connections_;
  std::atomic<bool> has_truncated_log_ = false;
};

}  // namespace paulimesh
