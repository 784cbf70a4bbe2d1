#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "coordinator/metadata/etcd_lease.h"

namespace paulimesh {

struct LeaderInfo {
  std::string name;
  std::string url;
  // The leader key's creation revision, which the leader's writes are conditional on.
  int64_t revision = 0;
  bool is_self = false;
  int64_t lease_id = 0;
  // If `is_self`: the lease expires no earlier. etcd may still revoke it after a stall, so writes are fenced.
  std::chrono::steady_clock::time_point lease_deadline;
};

// The leader is the coordinator that created kLeaderKey, which vanishes with its lease.
class Election {
 public:
  Election(const ClusterConfig& config, std::string name, std::string url);

  // Confirms this coordinator's lease, or campaigns if there is no leader. Call it several times a second.
  // With `defers_campaign`, it first leaves the others several seconds to win. Throws std::runtime_error.
  LeaderInfo update_leader(bool defers_campaign = false);
  // Ends the lease of another leader to which this coordinator cannot connect, if that has ceased to renew it and can
  // no longer serve. Throws EtcdError.
  void revoke_abandoned_lease(const LeaderInfo& leader, bool is_port_closed);
  // Lets another coordinator take over without waiting for the lease to expire.
  void resign_leadership();

 private:
  using Clock = EtcdClient::Clock;

  // Attaches the key to a new lease if its last change is `mod_revision`, where 0 means that it is absent.
  void write_leader_key(int64_t mod_revision);
  std::optional<EtcdEntry> read_leader_key();
  [[nodiscard]] Clock::time_point get_deadline(const EtcdLease& lease) const;
  // Throws if this coordinator's release is too old to campaign. Deletes `leader_entry` if its owner's is too old to
  // lead, or if no member has an intact copy.
  void check_versions(std::optional<EtcdEntry>& leader_entry);
  void check_write_latency();
  void revoke_lease(int64_t lease_id);

  const ClusterConfig config_;
  EtcdClient etcd_;
  EtcdWriter writer_{etcd_};
  std::string name_;
  std::string url_;
  std::unique_ptr<EtcdLease> lease_;       // Set while the key is attached to it.
  std::unique_ptr<EtcdLease> next_lease_;  // Set until a read shows whether write_leader_key has succeeded.
  int64_t compared_revision_ = 0;          // The argument of that call.
  // In which this coordinator created the key. It is not read again: no checksum covers it, and with a damaged member's
  // value the leader's transactions would succeed on that member alone.
  int64_t own_revision_ = 0;
  std::chrono::seconds lease_duration_{};  // Of the next lease.
  Clock::time_point confirmation_time_;    // When the last successful read was sent.
  Clock::time_point long_lease_deadline_;
  Clock::time_point leader_seen_time_;  // When a read last found the key.
};

}  // namespace paulimesh
