#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <thread>

#include "coordinator/metadata/etcd_writer.h"

namespace paulimesh {

// A lease that a thread of its own renews, so that the holder's slow requests cannot make it expire.
class EtcdLease {
 public:
  using Clock = EtcdClient::Clock;

  // Obtains the lease through `etcd`. Throws EtcdError.
  EtcdLease(EtcdWriter& etcd, const ClusterConfig& config, std::chrono::seconds duration);
  // Ends the renewals. The lease then expires.
  ~EtcdLease();
  EtcdLease(const EtcdLease&) = delete;
  EtcdLease& operator=(const EtcdLease&) = delete;

  [[nodiscard]] int64_t get_id() const { return id_; }
  [[nodiscard]] std::chrono::seconds get_duration() const { return duration_; }
  // When the last successful renewal was sent.
  [[nodiscard]] Clock::time_point get_renewal_time() const { return renewal_time_; }
  // The holder calls it after each read of its key, with the response's Raft term. Without calls the renewals cease, so
  // that a blocked holder loses the lease.
  void confirm_holder(int64_t raft_term);

 private:
  void run_renewal_loop(const std::stop_token& stop_token);

  const std::chrono::seconds duration_;
  std::atomic<Clock::time_point> renewal_time_;
  std::atomic<Clock::time_point> confirmation_time_ = Clock::now();
  std::atomic<int64_t> raft_term_ = 0;
  const int64_t id_;
  EtcdClient renewal_client_;
  std::jthread thread_;
};

// A silent member must leave time to renew a lease through another.
inline constexpr std::chrono::milliseconds kLeaseRetryInterval{800};

}  // namespace paulimesh
