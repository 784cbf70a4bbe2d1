#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <utility>

namespace paulimesh {

// A worker's wait for messages that were already sent.
struct TransitSummary {
  uint64_t slowest_peer = 0;
  double slowest_seconds = 0;
  double other_seconds = 0;  // For all other peers together.
};

// Measures how long a receiver waits for messages that were already sent. The two clocks have an unknown offset, so
// the transit time of a message is taken relative to the fastest one of this interval and the previous one.
// Times are in nanoseconds.
class TransitMeter {
 public:
  // `send_time` is on the sender's clock. Returns the wait that it counts.
  double record_message(uint64_t send_time, uint64_t wait_start_time, uint64_t arrival_time) {
    const auto difference = static_cast<double>(static_cast<int64_t>(arrival_time - send_time));
    min_difference_ = std::min(min_difference_, difference);
    const double transit_time = difference - std::min(min_difference_, previous_min_difference_);
    const double wait_time = std::min(transit_time, static_cast<double>(arrival_time - wait_start_time));
    total_time_ += wait_time;
    return wait_time;
  }

  // Returns the total of the interval, and starts the next one.
  double take_seconds() {
    previous_min_difference_ = std::exchange(min_difference_, kUnknown);
    return std::exchange(total_time_, 0) * 1e-9;
  }

 private:
  static constexpr double kUnknown = std::numeric_limits<double>::infinity();

  double min_difference_ = kUnknown;
  double previous_min_difference_ = kUnknown;
  double total_time_ = 0;
};

}  // namespace paulimesh
