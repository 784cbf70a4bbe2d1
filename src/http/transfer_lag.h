#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

namespace paulimesh {

// Measures how far a peer is behind a minimum rate. Only the time spent waiting for the peer counts, and an earlier
// fast phase, such as that which fills the socket buffers, gives no credit.
class TransferLag {
 public:
  using Clock = std::chrono::steady_clock;

  explicit TransferLag(double min_bytes_per_second) : min_bytes_per_second_(min_bytes_per_second) {}

  // Starts a wait that may take as long as `byte_count` bytes do at the minimum rate.
  void start_wait(size_t byte_count, Clock::time_point now) {
    lag_ -= Seconds(static_cast<double>(byte_count) / min_bytes_per_second_);
    start_time_ = now;
  }
  void finish_wait(Clock::time_point now) {
    lag_ = std::clamp<Seconds>(lag_ + (now - start_time_), Seconds(), 2 * kMaxLag);
  }
  // Call it during a wait.
  [[nodiscard]] bool is_too_slow(Clock::time_point now) const { return lag_ + (now - start_time_) > kMaxLag; }

 private:
  using Seconds = std::chrono::duration<double>;
  static constexpr Seconds kMaxLag{5};

  double min_bytes_per_second_;
  Seconds lag_{};
  Clock::time_point start_time_;
};

}  // namespace paulimesh
