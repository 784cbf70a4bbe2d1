#pragma once

#include <chrono>
#include <cstdint>
#include <string>

#include "coordinator/metadata/etcd_client.h"

namespace paulimesh {

struct LeaderInfo {
  std::string name;
  std::string url;
  // The leader key's creation revision, which the leader's writes are conditional on.
  int64_t revision = 0;
  bool is_self = false;
  // If `is_self`: the lease expires no earlier. etcd may still revoke it after a stall, so writes are fenced.
  std::chrono::steady_clock::time_point lease_deadline;
};

// The leader is the coordinator that created kLeaderKey, which vanishes with its lease.
class Election {
 public:
  Election(const ClusterConfig& config, std::string name, std::string url);

  // Renews this coordinator's lease, or campaigns if there is no leader. Call it several times a second.
  // Throws EtcdError.
  LeaderInfo update_leader();
  // Lets another coordinator take over without waiting for the lease to expire.
  void resign_leadership();

 private:
  std::optional<EtcdEntry> create_leader_key();

  EtcdClient etcd_;
  std::string name_;
  std::string url_;
  int64_t lease_ = 0;
  std::chrono::steady_clock::time_point lease_deadline_;
};

}  // namespace paulimesh
