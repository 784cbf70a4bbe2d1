#pragma once

// A follower's evidence that the leader is gone or unreachable.

#include <atomic>
#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>

#include "coordinator/metadata/election.h"
#include "logging/mutex.h"
#include "net/port_probe.h"

namespace paulimesh {

// A follower that keeps failing to connect to the leader holds an etcd lease with this id. Unlike a key, that changes
// no revision, so the leader's transactions stay the only writes.
int64_t get_complaint_lease_id(const std::string& follower_url, const std::string& leader_url);

// Probes the leader's port from a thread of its own.
class LeaderProbe {
 public:
  // `url` is this coordinator's.
  LeaderProbe(const ClusterConfig& config, std::string url);
  ~LeaderProbe();
  LeaderProbe(const LeaderProbe&) = delete;
  LeaderProbe& operator=(const LeaderProbe&) = delete;

  // Makes `leader` the target of the probes, and returns the result of the last one within its term.
  PortState follow_leader(const LeaderInfo& leader);

 private:
  void run_probe_loop(const std::stop_token& stop_token);
  void renew_complaint(const std::string& leader_url);

  const std::string url_;
  EtcdClient etcd_;
  Mutex mutex_;
  LeaderInfo leader_ PAULIMESH_GUARDED_BY(mutex_);
  PortState port_state_ PAULIMESH_GUARDED_BY(mutex_) = PortState::kUnknown;
  std::jthread thread_;
};

}  // namespace paulimesh
