#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "forecast/cycle_timing.h"

namespace paulimesh {

// Measures the members' speeds over whole cycles, whose steps may each load them differently. Such sums show much
// smaller differences than single steps.
class SpeedMeter {
 public:
  explicit SpeedMeter(size_t member_count) : busy_seconds_(member_count) {}

  // Both vectors are by rank, and `shares` sum to 1. Returns the shares that equalize the busy times, in any unit, if
  // a move to them pays.
  std::optional<std::vector<double>> record_step(const std::vector<double>& busy_seconds,
                                                 const std::vector<double>& shares, double step_seconds,
                                                 const CycleTiming& timing);
  // After a move, or a step of another kind.
  void discard_period();

 private:
  // Returns what the period and its predecessor agree on.
  std::vector<double> update_speeds(const std::vector<double>& shares);

  // Of the present period, which consists of whole cycles.
  std::vector<double> busy_seconds_;
  double wall_seconds_ = 0;
  uint64_t step_count_ = 0;
  std::vector<double> previous_speeds_;  // In shares for each busy second; they sum to 1.
};

}  // namespace paulimesh
