#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>

#include "protocol/messages.h"

namespace paulimesh {

// Recent link and disk failures, for the worker's report. They expire, so that the leader tries again. Thread-safe.
class HealthTracker {
 public:
  void record_unreachable_peer(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    peer_expiry_times_[name] = Clock::now() + kFailureLifetime;
  }

  void record_disk_error(const std::string& message) {
    const std::scoped_lock lock(mutex_);
    disk_error_ = message;
    disk_expiry_time_ = Clock::now() + kFailureLifetime;
  }

  void add_failures_to_report(WorkerReport& report) {
    const std::scoped_lock lock(mutex_);
    const auto now = Clock::now();
    std::erase_if(peer_expiry_times_, [&](const auto& entry) { return entry.second < now; });
    for (const auto& [name, expiry_time] : peer_expiry_times_) report.unreachable_peers.push_back(name);
    if (now < disk_expiry_time_) report.disk_error = disk_error_;
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::seconds kFailureLifetime{5};

  std::mutex mutex_;
  std::map<std::string, Clock::time_point> peer_expiry_times_;
  std::string disk_error_;
  Clock::time_point disk_expiry_time_;
};

}  // namespace paulimesh
