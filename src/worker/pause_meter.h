#pragma once

#include <atomic>
#include <optional>
#include <thread>
#include <vector>

namespace paulimesh {

// Measures for how long this process does not run at all. A step's timings miss the pauses in which a member waits.
class PauseMeter {
 public:
  PauseMeter();

  // Of the last complete period of 10 s, without its longest pause.
  [[nodiscard]] double get_paused_fraction() const { return paused_fraction_; }

 private:
  void measure_pauses(const std::stop_token& stop_token);

  std::atomic<double> paused_fraction_ = 0;
  std::jthread thread_;
};

// Returns the rank of a member that is paused for much of the time while most are not, if the run has long to go.
std::optional<size_t> find_paused_member(const std::vector<double>& paused_fractions, double remaining_seconds);

}  // namespace paulimesh
