#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <system_error>

#include "protocol/messages.h"

namespace paulimesh {

// The leader's latest order for an attempt and the attempt's report, shared between the attempt's thread and the
// session's threads. Thread-safe.
class AttemptState {
 public:
  explicit AttemptState(const AttemptOrder& order);

  [[nodiscard]] std::shared_ptr<const AttemptOrder> get_order() const;
  void set_order(const AttemptOrder& order);
  // Returns the time at which AttemptOrder::closed_step_index last changed.
  [[nodiscard]] std::chrono::steady_clock::time_point get_close_time() const;
  // Returns early once the order is no longer `known_order`, or the attempt is cancelled.
  void wait_for_order(const AttemptOrder* known_order, std::chrono::milliseconds timeout);
  // `observer` receives the thread count of the present order and of each later one. It may be empty.
  void set_thread_count_observer(std::function<void(uint32_t)> observer);

  [[nodiscard]] AttemptReport get_report() const;
  void update_report(const std::function<void(AttemptReport&)>& update);
  // Sets AttemptReport::lacks_disk_space if that is the cause of `error`.
  void record_write_error(const std::system_error& error);
  // Reports StallCause::kSync, unless there is another obstacle, while `wait_for_sync` runs.
  void run_sync_wait(const std::function<void()>& wait_for_sync);

  void cancel_attempt();
  [[nodiscard]] const std::atomic<bool>& get_cancellation_flag() const { return cancelled_; }
  // Throws Interrupted if the attempt is cancelled.
  void check_cancellation() const;

 private:
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<const AttemptOrder> order_;
  std::chrono::steady_clock::time_point close_time_;
  std::function<void(uint32_t)> thread_count_observer_;
  AttemptReport report_;
  std::atomic<bool> cancelled_ = false;
};

}  // namespace paulimesh
