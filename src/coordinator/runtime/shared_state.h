#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "coordinator/state/cluster_state.h"

namespace paulimesh {

using EventSink = std::function<void(const ControlEvent& event)>;

// The ClusterState of one leader term, with its mutex and clock, and the threads that wait for it to change.
class SharedState {
 public:
  using Clock = std::chrono::steady_clock;

  // Exclusive access. On release it wakes the threads whose condition may have changed, and passes on the events.
  class Lock {
   public:
    explicit Lock(SharedState& shared);
    ~Lock();
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ClusterState& operator*() const { return shared_.state_; }
    ClusterState* operator->() const { return &shared_.state_; }

    // Each returns false after `seconds` or once the term has ended.
    bool wait_for_write(double seconds);
    bool wait_for_update_request(double seconds);
    // `is_done` is evaluated after each commit and each call of notify_commit.
    bool wait_for_commit(double seconds, const std::function<bool()>& is_done);
    // `is_done` is evaluated when the worker's desired state changes.
    bool wait_for_worker(const std::string& name, double seconds, const std::function<bool()>& is_done);
    // Throws RequestError if the first `write_count` writes do not become durable within a few seconds.
    void wait_until_durable(uint64_t write_count);

    void request_update();
    void notify_commit();

   private:
    void notify_changes();
    bool wait_until(std::condition_variable& condition, double seconds, const std::function<bool()>& is_done);

    SharedState& shared_;
    std::unique_lock<std::mutex> lock_;
  };

  SharedState(const ControlOptions& options, EventSink event_sink);

  // For requests: throws RequestError unless this coordinator is certain to be the leader.
  void check_lease() const;
  Lock lock_as_leader();
  Lock lock_state() { return Lock(*this); }

  // Call it directly after each read from etcd's quorum that confirms the lease.
  void set_lease_deadline(Clock::time_point deadline);
  // On the clock of ClusterState::now.
  [[nodiscard]] double get_lease_confirmation_seconds() const { return lease_confirmed_at_; }
  [[nodiscard]] bool has_lease() const { return !has_ended_ && Clock::now() < lease_deadline_.load(); }
  void end_term();
  [[nodiscard]] bool has_ended() const { return has_ended_; }
  // Returns false, at once, if the term has ended.
  bool sleep_for(double seconds);

 private:
  const EventSink event_sink_;
  const double clock_offset_seconds_;  // Unix time minus the steady clock's time.
  std::atomic<Clock::time_point> lease_deadline_;
  std::atomic<double> lease_confirmed_at_ = 0;
  std::atomic<bool> has_ended_ = false;
  std::mutex mutex_;
  ClusterState state_;
  bool is_update_requested_ = false;
  std::condition_variable write_queued_;
  std::condition_variable update_requested_;
  std::condition_variable committed_;
  std::condition_variable ended_;
  std::map<std::string, std::condition_variable> worker_changed_;
};

}  // namespace paulimesh
